package main

import (
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The commands of ../raft.cc.
const (
	commandStep = iota
	commandPropose
	commandCampaign
	commandHeartbeat
	commandStepDown
	commandHandOver
	commandForget
	commandSnapshotEnded
	commandCompact
)

// No master has this id, since its high half stands for no name.
const ghost = 1

// quiet formats nothing that it will not print. Panics still carry their text.
type quiet struct{ *raft.DefaultLogger }

func (quiet) Debugf(string, ...any) {}
func (quiet) Infof(string, ...any)  {}

type replica struct {
	node    *raft.RawNode
	storage *raft.MemoryStorage
	members *pb.ConfState
	output  writer

	// Gathered during one run.
	appended     []*pb.Entry
	messages     []*pb.Message
	onceAppended []*pb.Message
}

func newReplica(start *reader) *replica {
	self, term, applied := start.u64(), start.u64(), &pb.SnapshotMetadata{}
	applied.Term, applied.Index = new(start.u64()), new(start.u64())
	applied.ConfState = confStateOf(start.masters(), start.masters())

	storage := raft.NewMemoryStorage()
	if applied.GetIndex() > 0 {
		check(storage.ApplySnapshot(&pb.Snapshot{Metadata: applied}))
	}
	check(storage.Append(start.entries()))
	// Whatever vote an earlier run cast in this term, it counts as spent.
	check(storage.SetHardState(&pb.HardState{Term: &term, Vote: &self, Commit: applied.Index}))

	return &replica{storage: storage, members: applied.ConfState, node: must(raft.NewRawNode(&raft.Config{
		ID:                 self,
		Storage:            storage,
		AsyncStorageWrites: true,
		PreVote:            true,
		// Only leaders are ticked, and only to send heartbeats. The host times all else.
		HeartbeatTick:             1,
		ElectionTick:              math.MaxInt32,
		MaxSizePerMsg:             256 << 10,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          1 << 20,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    quiet{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
		// Raft would not see that a demotion ends a joint configuration. The host proposes one change
		// at a time, and none until it has applied an entry of its own term.
		DisableConfChangeValidation: true,
	}))}
}

func (r *replica) run(commands *reader) {
	for len(commands.rest) > 0 {
		r.obey(commands)
	}
	for r.node.HasReady() {
		for _, m := range r.node.Ready().Messages {
			r.route(m)
		}
	}
	r.writeOutput()
}

// Raft's errors all mean that it ignored the command, which the host sees from the output.
func (r *replica) obey(command *reader) {
	switch command.u8() {
	case commandStep:
		_ = r.node.Step(command.message())
	case commandPropose:
		_ = r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), Entries: command.entries()})
	case commandCampaign:
		_ = r.node.Campaign()
	case commandHeartbeat:
		if r.leads() {
			r.node.Tick()
		}
	case commandStepDown:
		r.stepDown()
	case commandHandOver:
		if successor := command.u64(); r.leads() {
			r.node.TransferLeader(successor)
		}
	case commandForget:
		if follower := command.u64(); r.leads() {
			r.forget(follower)
		}
	case commandSnapshotEnded:
		r.node.ReportSnapshot(command.u64(), raft.SnapshotFailure)
	case commandCompact:
		_ = r.storage.Compact(command.u64())
	}
}

func (r *replica) leads() bool {
	return r.node.BasicStatus().RaftState == raft.StateLeader
}

func (r *replica) stepDown() {
	// The first check marks every follower as silent, so the second finds no quorum.
	for range 2 {
		_ = r.node.Step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// forget drops what the leader believes of a follower's log. Raft does that only for a member that
// is new, so the follower is taken out and put back. A voter that never answers stands in for it
// meanwhile, which keeps the quorum from shrinking. A joint configuration takes no such changes, so
// there the leader steps down, unless the follower has acknowledged nothing yet.
func (r *replica) forget(follower uint64) {
	isMember, isVoter, hasAcknowledged := false, false, false
	r.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if id == follower {
			isMember, isVoter, hasAcknowledged = true, kind == raft.ProgressTypePeer, progress.Match > 0
		}
	})
	change := func(kind pb.ConfChangeType, id uint64) {
		r.node.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
	switch {
	case r.isJoint() && hasAcknowledged:
		r.stepDown()
	case r.isJoint():
		r.node.ReportSnapshot(follower, raft.SnapshotFailure)
	case isVoter:
		change(pb.ConfChangeAddNode, ghost)
		change(pb.ConfChangeRemoveNode, follower)
		change(pb.ConfChangeAddNode, follower)
		change(pb.ConfChangeRemoveNode, ghost)
	case isMember:
		change(pb.ConfChangeRemoveNode, follower)
		change(pb.ConfChangeAddLearnerNode, follower)
	}
}

func (r *replica) route(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		// Raft may read the entries back at once. Only the promises about them wait for the disk,
		// so a leader whose disk has stalled goes on committing with its followers.
		check(r.storage.Append(m.Entries))
		r.appended = append(r.appended, m.Entries...)
		for _, response := range m.Responses {
			if response.GetType() == pb.MsgStorageAppendResp {
				check(r.node.Step(response))
			} else {
				r.onceAppended = append(r.onceAppended, response)
			}
		}
	case raft.LocalApplyThread:
		for _, entry := range m.Entries {
			if change := changeIn(entry); change != nil {
				r.members = r.node.ApplyConfChange(r.inRaftsTerms(change))
			}
		}
		check(r.node.Step(m.Responses[0]))
	case ghost:
	default:
		r.messages = append(r.messages, m)
	}
}

func (r *replica) writeOutput() {
	out, status := &r.output, r.node.BasicStatus()
	out.bytes = out.bytes[:0]
	out.u64(status.GetTerm())
	out.u64(status.Lead)
	out.u64(status.Applied)
	if len(r.appended) > 0 {
		out.u64(must(r.storage.Term(r.appended[0].GetIndex() - 1)))
	} else {
		out.u64(0)
	}
	out.entries(r.appended)
	out.messages(r.messages)
	out.messages(r.onceAppended)
	r.appended, r.messages, r.onceAppended = emptied(r.appended), emptied(r.messages), emptied(r.onceAppended)
}

// emptied keeps a slice's memory, but not what it pointed to.
func emptied[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}
