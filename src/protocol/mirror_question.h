// A reader's question to a mirror, and its answer. Either may be lost or late. They bring no grant,
// and belong to no epoch.
#pragma once

#include "base/format.h"
#include "protocol/quorum.h"

namespace poolkv::protocol {

// Never reused by its reader.
enum class QuestionId : uint64_t {};

inline constexpr size_t kMaxQuestionKeys = 1024;

// The keys may be of any shards that the reader takes the receiver to mirror.
struct AskMirror {
  Incarnation sender{};
  QuestionId id{};
  bool tells_holders = false;  // It reports these uses. A reader asks that of one mirror.
  // The values are to be fetched into a pool, without a place in the leader's tree of relays. So
  // the mirror abstains for all but the first few such readers of a value.
  bool is_for_pool = false;
  std::vector<Digest> keys;
};

// The version of the lineup that a mirror's table of a shard was last told of.
struct TableVersion {
  GroupId shard{};
  LogIndex lineup{};
};

// Present was true at some moment between the question and this answer. Absent says only that this
// mirror's table lacks the key, and counts only if `tables` has its shard.
struct MirrorAnswer {
  static constexpr Format kSince = Format::k13;

  Incarnation sender{};
  QuestionId id{};
  std::vector<Vote> votes;  // By position. It abstains for those that are missing.
  std::vector<TableVersion> tables;
};

}  // namespace poolkv::protocol
