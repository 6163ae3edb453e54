#pragma once

#include "client/lookup.h"

namespace poolkv::client {

// Copies values to the caller's buffers. It need not wait for the owner's answer about them all:
// each is in the index from the moment that it has arrived, and is as good as any local hit.
class Copier {
 public:
  Copier(Keys keys, std::span<const Scatter> buffers) : keys_(keys), buffers_(buffers) {}

  // Copies the leading values as they arrive. Empty if they are too small to be worth the looks.
  Meanwhile meanwhile();
  bool has_copied(size_t index) const { return index < sizes_.size(); }
  // The value's size. It needs a view unless it has been copied.
  Result<size_t> copy(size_t index, const std::optional<View>& view);

 private:
  bool copy_next(Attachment& owner);

  const Keys keys_;
  const std::span<const Scatter> buffers_;
  std::vector<size_t> sizes_;  // Of the leading values that are copied.
};

}  // namespace poolkv::client
