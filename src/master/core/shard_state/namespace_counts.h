#pragma once

#include <vector>

#include "protocol/usage.h"
#include "protocol/value.h"

namespace poolkv::master {

// What each namespace has in one shard. It follows from the records, and is not saved.
class NamespaceCounts {
 public:
  using Usage = protocol::NamespaceUsage;

  const std::vector<Usage>& usage() const { return usage_; }  // By id.
  uint64_t cleared_records() const { return cleared_records_; }

  // `change` is 1 or -1.
  void count(const protocol::Record& record, bool is_cleared, int64_t change) {
    if (is_cleared) {
      cleared_records_ += change;
      return;
    }
    Usage& usage = usage_of(protocol::namespace_of(*record.generation));
    usage.values += change;
    usage.bytes += change * record.value.size;
    const uint64_t charge = change * protocol::quota_charge(record.value.size);
    usage.charged_bytes += charge;
    usage.pinned_bytes += record.pinned ? charge : 0;
  }

  void clear(protocol::NamespaceId id) {
    cleared_records_ += std::exchange(usage_of(id), {}).values;
  }

 private:
  Usage& usage_of(protocol::NamespaceId id) {
    if (raw(id) >= usage_.size()) {
      usage_.resize(raw(id) + 1);
    }
    return usage_[raw(id)];
  }

  std::vector<Usage> usage_;
  uint64_t cleared_records_ = 0;
};

}  // namespace poolkv::master
