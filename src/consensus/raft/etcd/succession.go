package main

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Two voters of one name are a joint configuration, as ../quorum.h explains. It begins when the
// successor is promoted, and the next change, which demotes the predecessor, ends it.

func haveSameName(one, other uint64) bool { return one>>32 == other>>32 }

// A predecessor comes before its successor among the voters.
func confStateOf(voters, learners []uint64) *pb.ConfState {
	for later, successor := range voters {
		for earlier, predecessor := range voters[:later] {
			if haveSameName(predecessor, successor) {
				return &pb.ConfState{
					Voters:         slices.Concat(voters[:earlier], voters[earlier+1:]),
					VotersOutgoing: slices.Concat(voters[:later], voters[later+1:]),
					Learners:       learners,
					LearnersNext:   []uint64{predecessor},
				}
			}
		}
	}
	return &pb.ConfState{Voters: voters, Learners: learners}
}

func (r *replica) isJoint() bool { return len(r.members.VotersOutgoing) > 0 }

// inRaftsTerms gives the change that raft must apply for one in the log.
func (r *replica) inRaftsTerms(change *pb.ConfChange) pb.ConfChangeI {
	if r.isJoint() {
		return &pb.ConfChangeV2{}
	}
	for _, voter := range r.members.Voters {
		if change.GetType() == pb.ConfChangeAddNode && haveSameName(voter, change.GetNodeId()) {
			return &pb.ConfChangeV2{
				Transition: pb.ConfChangeTransitionJointExplicit.Enum(),
				Changes: []*pb.ConfChangeSingle{
					{Type: change.Type, NodeId: change.NodeId},
					{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: &voter},
				},
			}
		}
	}
	return change
}
