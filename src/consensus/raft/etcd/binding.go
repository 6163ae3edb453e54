// Package main is a C archive around etcd's raft. It does no I/O and reads no clock: commands go
// in, and what raft wants done comes out. ../raft.h is its other half.
package main

// #include <stddef.h>
// #include <stdint.h>
import "C"

import (
	"runtime"
	"runtime/cgo"
	"sync"
	"unsafe"
)

func goBytes(data unsafe.Pointer, size C.size_t) []byte {
	return unsafe.Slice((*byte)(data), size)
}

//export poolkv_raft_new
func poolkv_raft_new(start unsafe.Pointer, size C.size_t) C.uintptr_t {
	return C.uintptr_t(cgo.NewHandle(newReplica(&reader{goBytes(start, size)})))
}

//export poolkv_raft_delete
func poolkv_raft_delete(handle C.uintptr_t) {
	cgo.Handle(handle).Delete()
}

// Returns the size of the output. If that is above `room`, fetch it with poolkv_raft_output.
//
//export poolkv_raft_run
func poolkv_raft_run(handle C.uintptr_t, commands unsafe.Pointer, size C.size_t,
	output unsafe.Pointer, room C.size_t) C.size_t {
	r := cgo.Handle(handle).Value().(*replica)
	r.run(&reader{goBytes(commands, size)})
	copy(goBytes(output, room), r.output.bytes)
	return C.size_t(len(r.output.bytes))
}

//export poolkv_raft_output
func poolkv_raft_output(handle C.uintptr_t, output unsafe.Pointer, room C.size_t) {
	copy(goBytes(output, room), cgo.Handle(handle).Value().(*replica).output.bytes)
}

//export poolkv_raft_use_few_threads
func poolkv_raft_use_few_threads() {
	runtime.GOMAXPROCS(3)
	// With a small heap the collector would run many times a second.
	ballast = make([]byte, 32<<20)
	stockThreads(5)
}

// The runtime aborts if it cannot start a thread. It keeps idle ones, so it will need no more.
func stockThreads(count int) {
	var locked sync.WaitGroup
	locked.Add(count)
	for range count {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		}()
	}
	locked.Wait()
}

// Never touched, so it takes no memory itself.
var ballast []byte

func main() {}
