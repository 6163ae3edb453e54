#include "owner/core/reclaim/lineage.h"

namespace poolkv::owner {

using protocol::DiskMark;

namespace {

// A run that is left out counts as one that wrote another disk, which only prolongs a wait.
constexpr size_t kMostRunsInLineage = 256;

}  // namespace

Lineage::Lineage(const DiskLabel& label, uint64_t syncs) : marks_(*label.unconfirmed) {
  if (marks_.size() >= kMostRunsInLineage) {
    marks_.erase(marks_.begin() + 1, marks_.end() - (kMostRunsInLineage - 2));
  }
  marks_.push_back(label.mark(syncs));
}

bool Lineage::covers(DiskMark mark) const {
  const auto run = std::ranges::find(marks_, mark.writer, &DiskMark::writer);
  return run != marks_.end() ? run->syncs >= mark.syncs : mark.writer < marks_.front().writer;
}

void Lineage::merge(const Lineage& other) {
  const Incarnation first = std::max(marks_.front().writer, other.marks_.front().writer);
  marks_.insert(marks_.end(), other.marks_.begin(), other.marks_.end());
  std::erase_if(marks_, [&](DiskMark mark) { return mark.writer < first; });
  // Of each run, the furthest mark stays.
  std::ranges::sort(marks_, std::greater());
  marks_.erase(std::ranges::unique(marks_, {}, &DiskMark::writer).begin(), marks_.end());
  std::ranges::reverse(marks_);
}

}  // namespace poolkv::owner
