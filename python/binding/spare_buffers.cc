#include "binding/spare_buffers.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "binding/recycling.h"
#include "binding/waiting.h"
#include "client/deadline.h"

namespace poolkv::python {
namespace {

// Memory of a call's own, to work on in place of its caller's. Pieces that overlap there do so
// here.
class SpareBuffers {
 public:
  // Throws std::bad_alloc.
  explicit SpareBuffers(const BufferList<ByteSpan>& lent);

  MutableByteSpan in_place_of(ByteSpan piece) const;
  // False if the time ran out first.
  bool copy_from_lent(client::Deadline& deadline);

 private:
  struct Run {
    size_t bytes = 0;
    size_t offset = 0;
  };

  std::map<const std::byte*, Run> runs_;  // By where each begins in the caller's memory.
  std::shared_ptr<std::byte> memory_;
};

SpareBuffers::SpareBuffers(const BufferList<ByteSpan>& lent) {
  std::vector<ByteSpan> pieces;
  for (const std::vector<ByteSpan>& buffer : lent) {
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
  memory_ = take_memory(total);
  if (!memory_) {
    throw std::bad_alloc();
  }
}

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

}  // namespace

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
  wait_without_gil(
      [&] { is_copied = deadline.run([&] { return spare->copy_from_lent(deadline); }); });
  loans = {spare};
  if (!is_copied) {
    return std::nullopt;
  }
  timeout = deadline.left();
  for (Gather& value : lent) {
    for (ByteSpan& piece : value) {
      piece = spare->in_place_of(piece);
    }
  }
  return lent;
}

}  // namespace poolkv::python
