#include "master/core/shard_state/unapplied.h"

#include "base/codec.h"
#include "master/core/prefetch.h"

namespace poolkv::master {

void Unapplied::append(LogIndex index, ByteSpan entry) {
  const auto note = [&](const ShardCommand& command) {
    if (const Digest* key = key_of(command)) {
      changes_.push_back({index, *key});
    } else if (const auto* roster = std::get_if<Roster>(&command)) {
      roster_ = newest_roster(*roster);
    }
  };
  // An entry that cannot be read stops the replica only if it commits.
  std::ignore = decode_each<ShardCommand>(entry, note);
}

void Unapplied::drop_from(LogIndex index) {
  while (!changes_.empty() && changes_.back().index >= index) {
    changes_.pop_back();
  }
}

void Unapplied::drop_through(LogIndex index) {
  while (!changes_.empty() && changes_.front().index <= index) {
    changes_.pop_front();
  }
}

bool Unapplied::names(const Digest& key) const {
  return std::ranges::find(changes_, key, &Change::key) != changes_.end();
}

const Roster& Unapplied::newest_roster(const Roster& applied) const {
  return roster_.version > applied.version ? roster_ : applied;
}

}  // namespace poolkv::master
