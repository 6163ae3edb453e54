package main

import (
	"bytes"
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The layouts are those that base/codec.h gives to the structs of ../entry.h and ../raft.h. The
// input was written by the C++ half, so it is well formed.

// The context with which raft marks the election that ends a handover.
const handoverContext = "CampaignTransfer"

type reader struct{ rest []byte }

func (r *reader) take(size int) []byte {
	taken := r.rest[:size]
	r.rest = r.rest[size:]
	return taken
}

func (r *reader) u8() byte    { return r.take(1)[0] }
func (r *reader) u32() uint64 { return uint64(binary.LittleEndian.Uint32(r.take(4))) }
func (r *reader) u64() uint64 { return binary.LittleEndian.Uint64(r.take(8)) }

func (r *reader) masters() []uint64 {
	masters := make([]uint64, r.u32())
	for i := range masters {
		masters[i] = r.u64()
	}
	return masters
}

func (r *reader) entries() []*pb.Entry {
	entries := make([]*pb.Entry, r.u32())
	for i := range entries {
		// One allocation for the entry and the numbers that it points to.
		box := &struct {
			pb.Entry
			term, index uint64
		}{term: r.u64(), index: r.u64()}
		box.Term, box.Index = &box.term, &box.index
		isChange := r.u8() != 0
		data := r.take(int(r.u32()))
		if isChange {
			fields := reader{data}
			change := &pb.ConfChange{Type: pb.ConfChangeType(fields.u8()).Enum(), NodeId: new(fields.u64())}
			change.Context = fields.rest // The change id.
			box.Type, box.Data = pb.EntryConfChange.Enum(), must(proto.Marshal(change))
		} else {
			box.Data = bytes.Clone(data)
		}
		entries[i] = &box.Entry
	}
	return entries
}

func (r *reader) message() *pb.Message {
	box := &struct {
		pb.Message
		kind                                         pb.MessageType
		from, to, term, logTerm, index, commit, hint uint64
		reject                                       bool
	}{
		kind: pb.MessageType(r.u8()), from: r.u64(), to: r.u64(), term: r.u64(),
		logTerm: r.u64(), index: r.u64(), commit: r.u64(), hint: r.u64(), reject: r.u8() != 0,
	}
	m := &box.Message
	m.Type, m.From, m.To, m.Term = &box.kind, &box.from, &box.to, &box.term
	m.LogTerm, m.Index, m.Commit = &box.logTerm, &box.index, &box.commit
	m.RejectHint, m.Reject = &box.hint, &box.reject
	if r.u8() != 0 {
		m.Context = []byte(handoverContext)
	}
	m.Entries = r.entries()
	return m
}

type writer struct{ bytes []byte }

func (w *writer) u8(n byte)    { w.bytes = append(w.bytes, n) }
func (w *writer) u32(n uint64) { w.bytes = binary.LittleEndian.AppendUint32(w.bytes, uint32(n)) }
func (w *writer) u64(n uint64) { w.bytes = binary.LittleEndian.AppendUint64(w.bytes, n) }

func (w *writer) flag(set bool) {
	if set {
		w.u8(1)
	} else {
		w.u8(0)
	}
}

func (w *writer) entries(entries []*pb.Entry) {
	w.u32(uint64(len(entries)))
	for _, entry := range entries {
		w.u64(entry.GetTerm())
		w.u64(entry.GetIndex())
		change := changeIn(entry)
		w.flag(change != nil)
		if change != nil {
			w.u32(uint64(1 + 8 + len(change.Context)))
			w.u8(byte(change.GetType()))
			w.u64(change.GetNodeId())
			w.bytes = append(w.bytes, change.Context...)
		} else {
			w.u32(uint64(len(entry.Data)))
			w.bytes = append(w.bytes, entry.Data...)
		}
	}
}

func (w *writer) messages(messages []*pb.Message) {
	w.u32(uint64(len(messages)))
	for _, m := range messages {
		w.u8(byte(m.GetType()))
		w.u64(m.GetFrom())
		w.u64(m.GetTo())
		w.u64(m.GetTerm())
		w.u64(m.GetLogTerm())
		w.u64(m.GetIndex())
		w.u64(m.GetCommit())
		w.u64(m.GetRejectHint())
		w.flag(m.GetReject())
		w.flag(string(m.Context) == handoverContext)
		w.entries(m.Entries)
	}
}

// changeIn returns nil unless the entry changes the members.
func changeIn(entry *pb.Entry) *pb.ConfChange {
	if entry.GetType() != pb.EntryConfChange {
		return nil
	}
	change := &pb.ConfChange{}
	check(proto.Unmarshal(entry.Data, change))
	return change
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
