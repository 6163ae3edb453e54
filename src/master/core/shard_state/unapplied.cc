#include "master/core/shard_state/unapplied.h"

#include "base/format_mark.h"
#include "master/core/prefetch.h"

namespace poolkv::master {
namespace {

char short_tag_of(const Digest& key) {
  return static_cast<char>(key.low);
}

}  // namespace

void Unapplied::append(LogIndex index, ByteSpan entry) {
  const auto note_single = [&]<class Command>(const Command& command) {
    if constexpr (std::is_same_v<Command, Roster>) {
      roster_ = newest_roster(command);
    } else if (const Digest* key = key_in(command)) {
      changes_.push_back({index, *key});
      tags_.push_back(short_tag_of(*key));
    }
  };
  const auto note = [&](const ShardCommand& command) { visit_blocks(note_single, command); };
  // An entry that cannot be read stops the replica only if it commits.
  std::ignore = decode_each_marked<ShardCommand>(entry, note);
}

void Unapplied::drop_from(LogIndex index) {
  while (!changes_.empty() && changes_.back().index >= index) {
    changes_.pop_back();
  }
  tags_.resize(changes_.size());
}

void Unapplied::drop_through(LogIndex index) {
  while (!changes_.empty() && changes_.front().index <= index) {
    changes_.pop_front();
  }
  tags_.erase(0, tags_.size() - changes_.size());
}

bool Unapplied::names(const Digest& key) const {
  size_t at = tags_.find(short_tag_of(key));
  while (at != std::string::npos && changes_[at].key != key) {
    at = tags_.find(short_tag_of(key), at + 1);
  }
  return at != std::string::npos;
}

const Roster& Unapplied::newest_roster(const Roster& applied) const {
  return roster_.rank() > applied.rank() ? roster_ : applied;
}

}  // namespace poolkv::master
