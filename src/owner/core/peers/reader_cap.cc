#include "owner/core/peers/reader_cap.h"

#include <algorithm>

namespace poolkv::owner {
namespace {

// The values are named by peers. Far more than an owner can send in a window.
constexpr size_t kMostValues = 1 << 18;

}  // namespace

bool ReaderCap::admits(WriteId value, Incarnation reader, Time now) {
  while (!windows_.empty() && (now >= windows_.front().first || windows_.size() > kMostValues)) {
    readers_.erase(windows_.front().second);
    windows_.pop_front();
  }
  auto& readers = readers_[value];
  if (readers.empty()) {
    windows_.emplace_back(now + kWindow, value);
  }
  if (std::ranges::count(readers, reader) > 0) {
    return true;
  }
  if (readers.size() == kMostReaders) {
    return false;
  }
  readers.push_back(reader);
  return true;
}

}  // namespace poolkv::owner
