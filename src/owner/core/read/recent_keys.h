#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/clock.h"
#include "protocol/value.h"

namespace poolkv::owner {

// Enough to ask for a value's bytes, and to believe them.
struct Whereabouts {
  protocol::Value value;
  protocol::Holders holders{};
  bool is_hint = false;  // It is from before the read began, so the value may have ended.
};

// What this host's workers have lately asked about. Any of it may be forgotten or out of date.
class RecentKeys {
 public:
  // A key is hot if direct reads have it more than about once a second, or just had it.
  bool is_hot(const Digest& key, Time now) const;
  void note_direct_read(const Digest& key, Time now);

  void prefetch(const Digest& key) const {
    newer_.prefetch(key);
    older_.prefetch(key);
  }
  void keep_hint(const protocol::Record& record, Time now);
  std::optional<Whereabouts> take_hint(const Digest& key, Time now);

 private:
  struct Entry {
    double heat = 0;  // A count of reads that fades.
    Time read_at;
    Whereabouts hint;
    Time hint_until;
  };

  const Entry* find(const Digest& key) const;
  Entry& refresh(const Digest& key, Time now);
  static double heat_of(const Entry& entry, Time now);

  // The older table is dropped whole, so no entry needs a timer.
  absl::flat_hash_map<Digest, Entry> newer_;
  absl::flat_hash_map<Digest, Entry> older_;
  Time newer_since_;
};

}  // namespace poolkv::owner
