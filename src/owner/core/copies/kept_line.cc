#include "owner/core/copies/kept_line.h"

#include <algorithm>

namespace poolkv::owner {

namespace {

constexpr size_t kKeptInBucket = 48;

}  // namespace

KeptLine::KeptLine(size_t expected) : ranges_(1 + expected / kKeptInBucket) {}

void KeptLine::add(const Hold& copy) {
  const size_t bucket = bucket_of(copy->value.key, copy->pinned);
  buckets_.resize(std::max(buckets_.size(), bucket + 1));
  buckets_[bucket].push_back({copy->value.key, copy, Offer(copy), copy->pinned});
  ++size_;
}

std::optional<KeptCopy> KeptLine::take(const Digest& key) {
  const std::optional<Place> place = place_of(key);
  return place ? std::optional(take_at(*place)) : std::nullopt;
}

KeptCopy KeptLine::take_next() {
  return take_at({buckets_.size() - 1, buckets_.back().size() - 1});
}

size_t KeptLine::bucket_of(const Digest& key, bool is_pinned) const {
  return (is_pinned ? ranges_ : 0) + (((key.high >> 32) * ranges_) >> 32);
}

std::optional<KeptLine::Place> KeptLine::place_of(const Digest& key) const {
  for (const bool is_pinned : {false, true}) {
    const size_t bucket = bucket_of(key, is_pinned);
    for (size_t index = 0; bucket < buckets_.size() && index < buckets_[bucket].size(); ++index) {
      if (buckets_[bucket][index].key == key) {
        return Place{bucket, index};
      }
    }
  }
  return std::nullopt;
}

KeptCopy KeptLine::take_at(Place place) {
  std::vector<KeptCopy>& bucket = buckets_[place.bucket];
  std::swap(bucket[place.index], bucket.back());
  KeptCopy kept = std::move(bucket.back());
  bucket.pop_back();
  --size_;
  while (!buckets_.empty() && buckets_.back().empty()) {
    buckets_.pop_back();
  }
  return kept;
}

}  // namespace poolkv::owner
