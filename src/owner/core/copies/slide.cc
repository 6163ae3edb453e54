#include "owner/core/copies/slide.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "pool/shared_index_writer.h"

namespace poolkv::owner {

namespace {

// No piece is longer than the way, so none overwrites itself, and each can be copied again.
void slide_the_rest(SlideProgress& progress, const PoolBytes& pool, uint32_t size) {
  const ByteSpan from = pool({progress.from, size});
  const MutableByteSpan to = pool({progress.to, size});
  const uint64_t way = progress.from - progress.to;
  for (uint32_t done = progress.done; done < size;) {
    const auto piece = static_cast<uint32_t>(std::min<uint64_t>(way, size - done));
    std::memcpy(&to[done], &from[done], piece);
    done += piece;
    progress.done = done;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
}

}  // namespace

void slide_down(SlideProgress& progress, const PoolBytes& pool, Extent from, uint64_t to) {
  progress.done = 0;
  progress.from = from.offset;
  progress.to = to;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  slide_the_rest(progress, pool, from.size);
}

void finish_slide(SlideProgress& progress, const PoolBytes& pool, CopyTable& table) {
  const uint64_t from = progress.from;
  const uint64_t to = progress.to;
  const uint32_t done = progress.done;
  const std::vector<CopyTable::Entry>& rows = table.found();
  const auto first = std::ranges::find_if(rows, [&](const CopyTable::Entry& entry) {
    return entry.row.offset + std::max(entry.row.size, 1U) > to;
  });
  if (first == rows.end() || first->row.offset != from || to >= from || done > first->row.size ||
      to / pool::kSegmentBytes != from / pool::kSegmentBytes) {
    return;
  }
  const Row& row = first->row;
  const bool is_torn = crc32c(pool({from, row.size})) != row.checksum;
  if (is_torn &&
      crc32c(pool({from, row.size}).subspan(done), crc32c(pool({to, done}))) == row.checksum) {
    slide_the_rest(progress, pool, row.size);
    table.move_found(first - rows.begin(), to);
  }
}

}  // namespace poolkv::owner
