#pragma once

#include <map>

#include "binding/arguments.h"
#include "client/deadline.h"

namespace poolkv::python {

// Memory of a call's own, to work on in place of its caller's. Pieces that overlap there do so
// here. Only the pages that are written take room.
class SpareBuffers {
 public:
  // Throws std::bad_alloc.
  template <class Span>
  explicit SpareBuffers(const BufferList<Span>& lent);

  MutableByteSpan in_place_of(ByteSpan piece) const;
  // False if the time ran out first.
  bool copy_from_lent(client::Deadline& deadline);

 private:
  struct Run {
    size_t bytes = 0;
    size_t offset = 0;
  };

  std::map<const std::byte*, Run> runs_;  // By where each begins in the caller's memory.
  std::unique_ptr<std::byte[]> memory_;
};

// As `borrow_values`, but nothing that the caller does afterwards can change them. It takes its
// time from `timeout`, and gives nothing if that is too short.
std::optional<BufferList<ByteSpan>> copy_values(nb::handle values, const KeyList& keys,
                                                const char* argument, Loans& loans,
                                                Timeout& timeout);

}  // namespace poolkv::python
