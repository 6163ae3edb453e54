// A restore that hands over each block as it arrives.
//
//   auto stream = client.restore_stream(keys, 50ms);
//   while (stream) {
//     auto block = stream->next();
//     if (!block || !*block) {
//       break;
//     }
//     load_into_engine((*block)->bytes());
//   }
#pragma once

#include <poolkv/lease.h>

#include <memory>
#include <optional>

namespace poolkv {

namespace client {
class PrefixReader;
}

// The blocks of the longest saved prefix, in order. Each is what a get would have found at some
// moment since the stream was opened. It fetches ahead as far as the budget allows, so the prefix
// may be of any size, as long as its views are released.
//
// For one thread at a time. It may outlive its Client, and destroying it never waits.
class POOLKV_API Stream {
 public:
  Stream(Stream&&) noexcept = default;
  Stream& operator=(Stream&&) noexcept = default;

  // Empty at the end of the prefix, or once the time has run out and the next block is not at hand.
  // Fails where `restore` would, and so only in place of the first block. After either, it is
  // empty. While views fill the budget, it waits for one to be released.
  Result<std::optional<View>> next();

 private:
  friend class Client;
  explicit Stream(std::shared_ptr<client::PrefixReader> reader) : reader_(std::move(reader)) {}

  std::shared_ptr<client::PrefixReader> reader_;  // Null once it has ended.
};

}  // namespace poolkv
