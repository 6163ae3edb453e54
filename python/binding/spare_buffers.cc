#include "binding/spare_buffers.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "binding/waiting.h"

namespace poolkv::python {

template <class Span>
SpareBuffers::SpareBuffers(const BufferList<Span>& lent) {
  std::vector<ByteSpan> pieces;
  for (const std::vector<Span>& buffer : lent) {
    pieces.insert(pieces.end(), buffer.begin(), buffer.end());
  }
  std::ranges::sort(pieces, {}, &ByteSpan::data);
  size_t total = 0;
  auto last = runs_.end();
  for (const ByteSpan piece : pieces) {
    if (last == runs_.end() || piece.data() > last->first + last->second.bytes) {
      last = runs_.emplace_hint(runs_.end(), piece.data(), Run{.offset = total});
    }
    auto& [start, run] = *last;
    run.bytes = std::max<size_t>(run.bytes, piece.data() - start + piece.size());
    total = run.offset + run.bytes;
  }
  memory_ = std::make_unique_for_overwrite<std::byte[]>(total);
  constexpr size_t kHugePage = 2 * kMiB;  // Faults on small ones would take longer than the copy.
  void* begin = memory_.get();
  if (std::align(kHugePage, kHugePage, begin, total) != nullptr) {
    madvise(begin, total - total % kHugePage, MADV_HUGEPAGE);
  }
}

template SpareBuffers::SpareBuffers(const BufferList<MutableByteSpan>&);

MutableByteSpan SpareBuffers::in_place_of(ByteSpan piece) const {
  const auto& [start, run] = *std::prev(runs_.upper_bound(piece.data()));
  return {memory_.get() + run.offset + (piece.data() - start), piece.size()};
}

bool SpareBuffers::copy_from_lent(client::Deadline& deadline) {
  return std::ranges::all_of(runs_, [&](const auto& run) {
    return deadline.copy_in_steps(run.second.bytes, [&](size_t offset, size_t length) {
      std::memcpy(memory_.get() + run.second.offset + offset, run.first + offset, length);
    });
  });
}

std::optional<BufferList<ByteSpan>> copy_values(nb::handle values, const KeyList& keys,
                                                const char* argument, Loans& loans,
                                                Timeout& timeout) {
  const nb::tuple items(values);
  auto lent = borrow_values<ByteSpan>(items, keys, argument, loans);
  bool can_change = false;
  for (const nb::handle item : items) {
    can_change = can_change || !PyBytes_CheckExact(item.ptr());
  }
  if (!can_change) {
    return lent;
  }
  const auto spare = std::make_shared<SpareBuffers>(lent);
  client::Deadline deadline(timeout);
  bool is_copied = false;
  wait_without_gil([&] { is_copied = spare->copy_from_lent(deadline); });
  if (!is_copied) {
    return std::nullopt;
  }
  timeout = deadline.left();
  for (Gather& value : lent) {
    for (ByteSpan& piece : value) {
      piece = spare->in_place_of(piece);
    }
  }
  loans = {spare};
  return lent;
}

}  // namespace poolkv::python
