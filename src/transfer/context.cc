#include "transfer/context.h"

#include <sched.h>

#include <algorithm>

#include "base/check.h"
#include "base/scheduling.h"

namespace poolkv::transfer {
namespace {

unsigned crew_size(const TcpOptions& options, int cores_for_each) {
  if (options.threads != 0) {
    return options.threads;
  }
  cpu_set_t cores;
  CPU_ZERO(&cores);
  sched_getaffinity(0, sizeof cores, &cores);
  return std::max(std::min(CPU_COUNT(&cores), 32) / cores_for_each, 2);
}

}  // namespace

Context::Context(std::vector<Segment> pool, TransportEvents& events, const TcpOptions& options)
    : events(events),
      options(options),
      pool_(std::move(pool)),
      small_reads_("small-reads", crew_size(options, 8), {2 * kBriefSlice, options.spin}),
      large_reads_("large-reads", crew_size(options, 2) * (getenv("CREW") ? 2 : 1), {1ms}),
      background_("saves-repair", crew_size(options, 4), {3ms}) {}

PoolRange Context::locate(Extent extent) const {
  if (extent.size == 0) {
    return {};
  }
  const uint64_t segment_bytes = pool_.front().mapping.size();
  const Segment& segment = pool_.at(extent.offset / segment_bytes);
  const uint64_t offset = extent.offset % segment_bytes;
  POOLKV_CHECK(offset + extent.size <= segment.mapping.size());
  return {segment.memfd, offset, segment.mapping.subspan(offset, extent.size)};
}

Crew& Context::crew(Urgency lane) {
  switch (lane) {
    case Urgency::kSmallRead:
      return small_reads_;
    case Urgency::kLargeRead:
      return large_reads_;
    default:
      return background_;
  }
}

void Context::stop_crews() {
  small_reads_.stop();
  large_reads_.stop();
  background_.stop();
}

}  // namespace poolkv::transfer
