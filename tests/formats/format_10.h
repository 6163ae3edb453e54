// All that release 0.1 sends or stores. Later types are listed in record.cc.
#pragma once

#include "consensus/messages.h"
#include "consensus/snapshot/snapshot.h"
#include "consensus/storage/log.h"
#include "consensus/storage/manifest.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/shard_state/shard_state.h"
#include "master/daemon/cluster_id.h"
#include "net/links/frame.h"
#include "net/links/links.h"
#include "pool/handover.h"
#include "pool/index.h"
#include "pool/lease_table.h"
#include "pool/mailboxes.h"
#include "pool/segments.h"
#include "protocol/control.h"
#include "protocol/peer.h"
#include "recorder.h"
#include "transfer/tcp/introduction.h"
#include "transfer/tcp/wire.h"

namespace poolkv::formats {

// What is not written by the codec alone.
inline void record_envelopes() {
  Bytes frame;
  net::append_frame(as_bytes("payload"), frame);
  print_line("a control link's frame", frame);
  Bytes record;
  consensus::append_record(7, as_bytes("payload"), record);
  print_line("a file's record", record);
  const Digest digest = digest_of("key", {1, 2});
  print_line("a key's digest", encode(digest));
  print_line("its shard", encode(shard_of(digest, 48)));
  const uint32_t slots = pool::slot_limit(kGiB);
  print_line("sizes in shared memory",
             encode(std::array<uint64_t, 5>{slots, pool::Index::bytes_for(slots),
                                            pool::LeaseTable::bytes_for(slots),
                                            pool::Mailboxes::bytes(), pool::kSegmentBytes}));
}

// That release kept the first three types in its .cc files, and had other names for the rest.
template <class Label, class Piece, class MastersIntroduction, class RelayedRoster, class Handshake>
void record_format_10(auto& recorder) {
  record_envelopes();

  recorder.template record<net::Role>("Role");
  recorder.template record<protocol::ToMaster>("ToMaster");
  recorder.template record<protocol::FromMaster>("FromMaster");
  recorder.template record<MastersIntroduction>("Introduction");
  recorder.template record<consensus::FrameHeader>("FrameHeader");
  recorder.template record<consensus::Message>("Message");
  recorder.template record<RelayedRoster>("RelayedRoster");

  recorder.template record<transfer::Introduction>("Introduction");
  recorder.template record<transfer::Request>("Request");
  recorder.template record<transfer::Reply>("Reply");
  recorder.template record<protocol::PeerNote>("PeerNote");

  recorder.template record<Handshake>("Handshake");
  recorder.template record<protocol::WorkerRequest>("WorkerRequest");
  recorder.template record<protocol::WorkerReply>("WorkerReply");

  recorder.template record<Label>("Label");
  recorder.template record<master::ClusterId>("ClusterId");
  recorder.template record<consensus::Manifest>("Manifest");
  recorder.template record<consensus::LogItem>("LogItem");
  recorder.template record<consensus::MemberChange>("MemberChange");
  recorder.template record<master::RootCommand>("RootCommand");
  recorder.template record<master::ShardCommand>("ShardCommand");
  recorder.template record<consensus::SnapshotHeader>("SnapshotHeader");
  recorder.template record<master::FleetState::Facts>("Facts");
  recorder.template record<Piece>("Piece");
}

}  // namespace poolkv::formats
