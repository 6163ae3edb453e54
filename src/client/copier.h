#pragma once

#include <map>

#include "client/lookup.h"

namespace poolkv::client {

// Copies values to the caller's buffers. It need not wait for the owner's answer about them all:
// each is in the index from the moment that it has arrived, and is as good as any local hit.
//
// Each key's buffers are written once, from one view, and that decides the key's result. A second
// look could find another put's value.
class Copier {
 public:
  Copier(Keys keys, std::span<const Scatter> buffers, Want want, Deadline& deadline)
      : keys_(keys), buffers_(buffers), want_(want), deadline_(deadline), results_(keys.size()) {}

  // Copies values as they arrive. Empty if they are too small to be worth the looks.
  Meanwhile meanwhile();
  // The value's size, or why it is not in its buffers. Empty unless the key has had a view, now or
  // before. Takes the view, so that it ends here.
  const std::optional<Result<size_t>>& offer(size_t index, std::optional<View> view);
  // The key's result is settled without a value, so its buffers stay as they are.
  void skip(size_t index) { results_[index] = size_t{0}; }

 private:
  bool copy_any(Attachment& owner);
  bool copy_if_local(Attachment& owner, size_t index);
  Result<size_t> copy(ByteSpan value, const Scatter& buffers);
  bool claim(const Scatter& pieces);

  const Keys keys_;
  const std::span<const Scatter> buffers_;
  const Want want_;
  Deadline& deadline_;
  std::vector<std::optional<Result<size_t>>> results_;
  std::map<const std::byte*, size_t> written_;  // Starts and lengths, in the caller's memory.
  size_t awaited_ = 0;                          // The key that should arrive next.
  size_t swept_ = 0;                            // The keys before this have had one look.
};

}  // namespace poolkv::client
