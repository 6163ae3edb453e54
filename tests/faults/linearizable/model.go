package main

import (
	"cmp"
	"slices"

	"github.com/anishathalye/porcupine"
)

// history is all that is known of one key. check/registers.py prepares it.
type history struct {
	Key        string
	Operations []*operation
	// Writes with an unknown outcome that nobody saw may take effect at any time after their call.
	// As open-ended operations they would make the search exponential, so they are tokens that a
	// step spends when it needs one, oldest first. These are their calls, in order.
	Erasers []int64 // can leave the key with no value
	Fillers []int64 // can give it one
}

type operation struct {
	Kind         string // put, put_if_absent, delete, read, absent or present
	Call, Return int64
	Value        string
	Pin          bool
	// From when on the value that this put wrote may have ended: by an eviction for its room, by one
	// for an if_absent put, or with too many machines.
	EvictedFrom   int64 `json:"evicted_from"`
	DisplacedFrom int64 `json:"displaced_from"`
	LostFrom      int64 `json:"lost_from"`
	MayDisplace   bool  `json:"may_displace"` // a holder of the value that is there may have failed
	Turn          int   // for absent and present: its place among the operations of its kind
}

// world is one way in which the operations so far can be explained.
type world struct {
	writer           *operation // nil: no value
	pinned           bool
	erasers, fillers int // tokens spent
}

type state struct {
	worlds          []world
	absent, present int // whose turn it is
}

const never = 1 << 62

var unseenPut = &operation{Value: "unseen", EvictedFrom: never, DisplacedFrom: never, LostFrom: never}

func (w world) holding(writer *operation, pinned bool) world {
	w.writer, w.pinned = writer, pinned
	return w
}

// mayHaveEnded says whether a committed event accounts for the value's end before op returned.
func (w world) mayHaveEnded(op *operation) bool {
	evicted := w.writer.EvictedFrom <= op.Return
	displaced := op.Kind == "put_if_absent" && op.MayDisplace && w.writer.DisplacedFrom <= op.Return
	return w.writer.LostFrom <= op.Return || (!w.pinned && (evicted || displaced))
}

// emptied explains how the key came to have no value by the time that op returned, if anything can.
func (h *history) emptied(w world, op *operation) (world, bool) {
	if w.writer == nil || w.mayHaveEnded(op) {
		return w.holding(nil, false), true
	}
	if w.erasers < len(h.Erasers) && h.Erasers[w.erasers] <= op.Return {
		w.erasers++
		return w.holding(nil, false), true
	}
	return w, false
}

func (h *history) successors(w world, op *operation) (next []world) {
	switch op.Kind {
	case "put":
		next = append(next, w.holding(op, op.Pin))
	case "delete":
		next = append(next, w.holding(nil, false))
	case "put_if_absent":
		if empty, ok := h.emptied(w, op); ok {
			next = append(next, empty.holding(op, op.Pin))
		}
		if w.writer != nil {
			next = append(next, w.holding(w.writer, w.pinned || op.Pin))
		}
	case "read":
		if w.writer != nil && w.writer.Value == op.Value {
			next = append(next, w)
		}
	case "absent":
		if empty, ok := h.emptied(w, op); ok {
			next = append(next, empty)
		}
	case "present":
		if w.writer != nil {
			next = append(next, w)
		} else if w.fillers < len(h.Fillers) && h.Fillers[w.fillers] <= op.Return {
			w.fillers++
			next = append(next, w.holding(unseenPut, false))
		}
	default:
		panic("unknown kind of operation: " + op.Kind)
	}
	return next
}

func (w world) value() string {
	if w.writer == nil {
		return ""
	}
	return w.writer.Value
}

// cheapest drops each world that another matches with no more tokens spent.
func cheapest(worlds []world) (kept []world) {
	slices.SortStableFunc(worlds, func(a, b world) int {
		return cmp.Or(cmp.Compare(a.value(), b.value()), a.erasers-b.erasers, a.fillers-b.fillers)
	})
	for _, w := range worlds {
		covers := func(k world) bool {
			return k.writer == w.writer && k.pinned == w.pinned && k.fillers <= w.fillers
		}
		if !slices.ContainsFunc(kept, covers) {
			kept = append(kept, w)
		}
	}
	return kept
}

func (h *history) step(s state, op *operation) (bool, state) {
	// Answers that are alike can swap places, so only one order of them is tried.
	if turn := map[string]*int{"absent": &s.absent, "present": &s.present}[op.Kind]; turn != nil {
		if *turn != op.Turn {
			return false, s
		}
		*turn++
	}
	var next []world
	for _, w := range s.worlds {
		next = append(next, h.successors(w, op)...)
	}
	s.worlds = cheapest(next)
	return len(s.worlds) > 0, s
}

func (h *history) model() porcupine.Model {
	return porcupine.Model{
		Init: func() any { return state{worlds: []world{{}}} },
		Step: func(s, op, _ any) (bool, any) { return h.step(s.(state), op.(*operation)) },
		Equal: func(a, b any) bool {
			return slices.Equal(a.(state).worlds, b.(state).worlds)
		},
	}
}
