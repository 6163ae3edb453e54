#include "owner/core/disk/page_allocator.h"

#include "base/check.h"
#include "owner/core/disk/tuning.h"

namespace poolkv::owner {

PageAllocator::PageAllocator(uint32_t pages) {
  if (pages > 0) {
    release(PageRun{0, pages});
  }
}

std::optional<PageRuns> PageAllocator::allocate(uint32_t pages) {
  if (pages > free_pages_) {
    return std::nullopt;
  }
  PageRuns runs;
  auto free = begin_by_end_.upper_bound(next_page_);
  for (size_t left = std::min(begin_by_end_.size(), kMostDiskRowsPerStep); pages > 0 && left > 0;
       --left, ++free) {
    free = free == begin_by_end_.end() ? begin_by_end_.begin() : free;
    const auto [end, begin] = *free;
    // A shorter run would leave too much for the others.
    if (uint64_t{end - begin} * (kMostRunsPerValue - runs.size()) >= pages) {
      runs.push_back({begin, std::min(pages, end - begin)});
      pages -= runs.back().count;
    }
    next_page_ = pages > 0 ? end : begin + runs.back().count;
  }
  if (pages > 0) {
    return std::nullopt;
  }
  POOLKV_CHECK(take(runs));
  return runs;
}

std::optional<PageRuns> PageAllocator::allocate_outside(PageRun stretch, uint32_t pages) {
  const uint32_t end = stretch.first + stretch.count;
  PageRuns within;
  for (auto free = begin_by_end_.upper_bound(stretch.first);
       stretch.count > 0 && free != begin_by_end_.end() && free->second < end; ++free) {
    const uint32_t first = std::max(free->second, stretch.first);
    within.push_back({first, std::min(free->first, end) - first});
  }
  POOLKV_CHECK(take(within));
  std::optional<PageRuns> runs = allocate(pages);
  release(within);
  return runs;
}

bool PageAllocator::take(const PageRuns& runs) {
  const auto* missing = std::ranges::find_if(runs, [&](PageRun run) { return !take(run); });
  if (missing != runs.end()) {
    release(PageRuns(runs.begin(), missing));
  }
  return missing == runs.end();
}

void PageAllocator::release(const PageRuns& runs) {
  for (const PageRun run : runs) {
    release(run);
  }
}

bool PageAllocator::take(PageRun run) {
  const auto free = begin_by_end_.upper_bound(run.first);
  if (run.count == 0 || free == begin_by_end_.end() || free->second > run.first ||
      free->first - run.first < run.count) {
    return false;
  }
  const uint32_t begin = std::exchange(free->second, run.first + run.count);
  if (free->second == free->first) {
    begin_by_end_.erase(free);
  }
  if (begin < run.first) {
    begin_by_end_[run.first] = begin;
  }
  free_pages_ -= run.count;
  return true;
}

void PageAllocator::release(PageRun run) {
  uint32_t begin = run.first;
  if (const auto before = begin_by_end_.extract(begin)) {
    begin = before.mapped();
  }
  const uint32_t end = run.first + run.count;
  const auto after = begin_by_end_.upper_bound(end);
  if (after != begin_by_end_.end() && after->second == end) {
    after->second = begin;
  } else {
    begin_by_end_[end] = begin;
  }
  free_pages_ += run.count;
}

}  // namespace poolkv::owner
