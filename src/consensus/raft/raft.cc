#include "consensus/raft/raft.h"

#include "base/check.h"
#include "base/codec.h"

// etcd/binding.go
extern "C" {
uintptr_t poolkv_raft_new(const void* start, size_t size);
void poolkv_raft_use_few_threads();
void poolkv_raft_delete(uintptr_t handle);
size_t poolkv_raft_run(uintptr_t handle, const void* commands, size_t size, void* output,
                       size_t room);
void poolkv_raft_output(uintptr_t handle, void* output, size_t room);
}

namespace poolkv::consensus {
namespace {

enum class Command : uint8_t {
  kStep,
  kPropose,
  kCampaign,
  kHeartbeat,
  kStepDown,
  kHandOver,
  kForget,
  kSnapshotEnded,
  kCompact,
};

template <class... Arguments>
void add(Bytes& commands, Command command, const Arguments&... arguments) {
  encode(command, commands);
  (encode(arguments, commands), ...);
}

}  // namespace

void tune_go_for_one_node() {
  poolkv_raft_use_few_threads();
}

Raft::Raft(const RaftStart& start) {
  const Bytes bytes = encode(start);
  handle_ = poolkv_raft_new(bytes.data(), bytes.size());
}

Raft::~Raft() {
  poolkv_raft_delete(handle_);
}

void Raft::step(const RaftMessage& message) {
  add(commands_, Command::kStep, message);
}

void Raft::campaign() {
  add(commands_, Command::kCampaign);
}

void Raft::heartbeat() {
  add(commands_, Command::kHeartbeat);
}

void Raft::step_down() {
  add(commands_, Command::kStepDown);
}

void Raft::hand_over(MasterId successor) {
  add(commands_, Command::kHandOver, successor);
}

void Raft::forget(MasterId follower) {
  add(commands_, Command::kForget, follower);
}

void Raft::snapshot_ended(MasterId follower) {
  add(commands_, Command::kSnapshotEnded, follower);
}

void Raft::compact(LogIndex through) {
  add(commands_, Command::kCompact, through);
}

RaftOutput Raft::run() {
  // Together, so that they cost one message to each follower.
  if (!proposals_.empty()) {
    add(commands_, Command::kPropose, proposals_);
    proposals_.clear();
  }
  const size_t size =
      poolkv_raft_run(handle_, commands_.data(), commands_.size(), output_.data(), output_.size());
  commands_.clear();
  if (size > output_.size()) {
    output_.resize(size);
    poolkv_raft_output(handle_, output_.data(), size);
  }
  auto output = decode<RaftOutput>(ByteSpan(output_).first(size));
  POOLKV_CHECK(output.has_value());
  return *std::move(output);
}

}  // namespace poolkv::consensus
