// Reads one key's history a line, as JSON, and writes a line for each key that Porcupine cannot
// show to be linearizable.
package main

import (
	"encoding/json"
	"log"
	"math"
	"os"
	"time"

	"github.com/anishathalye/porcupine"
)

const searchLimit = 2 * time.Minute

type verdict struct {
	Key     string                `json:"key"`
	Result  porcupine.CheckResult `json:"result"`
	StuckAt int64                 `json:"stuck_at"`
}

// stuckAt is the first return that the longest linearization does not reach.
func stuckAt(operations []porcupine.Operation, info porcupine.LinearizationInfo) int64 {
	var longest []int
	for _, partial := range info.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	placed := make([]bool, len(operations))
	for _, index := range longest {
		placed[index] = true
	}
	first := int64(math.MaxInt64)
	for index, op := range operations {
		if !placed[index] {
			first = min(first, op.Return)
		}
	}
	return first
}

func check(h *history) verdict {
	var operations []porcupine.Operation
	for _, op := range h.Operations {
		operations = append(operations, porcupine.Operation{Input: op, Call: op.Call, Return: op.Return})
	}
	v := verdict{Key: h.Key, Result: porcupine.CheckOperationsTimeout(h.model(), operations, searchLimit)}
	if v.Result == porcupine.Illegal {
		_, info := porcupine.CheckOperationsVerbose(h.model(), operations, searchLimit)
		v.StuckAt = stuckAt(operations, info)
	}
	return v
}

func main() {
	input, output := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	input.DisallowUnknownFields()
	for input.More() {
		var h history
		if err := input.Decode(&h); err != nil {
			log.Fatal(err)
		}
		if v := check(&h); v.Result != porcupine.Ok {
			if err := output.Encode(v); err != nil {
				log.Fatal(err)
			}
		}
	}
}
