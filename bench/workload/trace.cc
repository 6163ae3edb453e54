#include "bench/workload/trace.h"

#include <poolkv/types.h>

#include <algorithm>

namespace poolkv::bench {
namespace {

void for_each_line(auto& trace, const auto& visit) {
  std::ranges::for_each(trace.requests, visit);
  std::ranges::for_each(trace.faults, visit);
}

}  // namespace

uint64_t bytes_of(std::span<const Block> blocks) {
  uint64_t bytes = 0;
  for (const Block& block : blocks) {
    bytes += block.size;
  }
  return bytes;
}

Duration Trace::length() const {
  return std::max(requests.empty() ? Duration() : requests.back().due,
                  faults.empty() ? Duration() : faults.back().due);
}

Duration Trace::warm_up() const {
  return requests.empty() ? Duration() : requests.back().due / 4;
}

Layout Trace::layout() const {
  Layout needed{1, 1};
  for_each_line(*this, [&](const auto& line) {
    needed.hosts = std::max(needed.hosts, line.host + 1);
    needed.workers = std::max(needed.workers, line.worker + 1);
  });
  return needed;
}

std::vector<uint32_t> Trace::largest_sizes() const {
  std::vector<uint32_t> sizes(keys);
  for (const Request& request : requests) {
    for (const Block& block : request.blocks) {
      sizes[block.key] = std::max(sizes[block.key], block.size);
    }
  }
  return sizes;
}

void Trace::tag_chains() {
  tags.assign(keys, kNoTag);
  for (const Request& request : requests) {
    for (size_t index = 0; request.op == Op::kRestore && index < request.blocks.size(); ++index) {
      KeyNumber& tag = tags[request.blocks[index].key];
      tag = tag == kNoTag ? request.blocks[tag_index(index)].key : tag;
    }
  }
}

void Trace::speed_up(double factor) {
  for_each_line(*this, [&](auto& line) { line.due = duration_cast<Duration>(line.due / factor); });
}

void Trace::shrink_blocks(uint32_t divisor) {
  for (Request& request : requests) {
    for (Block& block : request.blocks) {
      block.size /= divisor;
    }
  }
}

void Trace::cut_at(Duration end) {
  const auto is_later = [&](const auto& line) { return line.due > end; };
  std::erase_if(requests, is_later);
  std::erase_if(faults, is_later);
}

void Trace::fold_into(Layout target) {
  const uint64_t workers = layout().workers;
  for_each_line(*this, [&](auto& line) {
    line.worker = (line.host / target.hosts * workers + line.worker) % target.workers;
    line.host %= target.hosts;
  });
}

}  // namespace poolkv::bench
