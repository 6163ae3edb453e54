#pragma once

#include "owner/core/copies/copy.h"

namespace poolkv::owner {

// To a stopping owner each counts as a value's last copy.
struct KeptCopy {
  Digest key;
  Hold copy;
  Offer offer;
  bool is_urgent = false;
};

// A predecessor's copies that are still to be checked: the pinned ones first, and shard by shard,
// so that claims fill their batches. Workers wait while it is filled, so it is neither sorted nor
// indexed. Buckets do both jobs, since they are ranges of keys as shards are.
class KeptLine {
 public:
  explicit KeptLine(size_t expected = 0);

  void add(const Hold& copy);
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(const Digest& key) const { return place_of(key).has_value(); }
  std::optional<KeptCopy> take(const Digest& key);
  KeptCopy take_next();  // Unless it is empty.

 private:
  struct Place {
    size_t bucket = 0;
    size_t index = 0;
  };

  size_t bucket_of(const Digest& key, bool is_pinned) const;
  std::optional<Place> place_of(const Digest& key) const;
  KeptCopy take_at(Place place);

  uint64_t ranges_;
  std::vector<std::vector<KeptCopy>> buckets_;  // The last is next, and never empty.
  size_t size_ = 0;
};

}  // namespace poolkv::owner
