// The poolkv client. A worker talks only to the owner on its own host, and reads and writes that
// owner's pool in place.
#pragma once

#include <poolkv/result.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#define POOLKV_API __attribute__((visibility("default")))

namespace poolkv {

namespace client {
class Attachment;
class Connection;
}  // namespace client

using Key = std::string_view;  // 1 to kMaxKeyBytes arbitrary bytes.
using Keys = std::span<const Key>;
using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;
using Timeout = std::chrono::nanoseconds;

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr Timeout kDefaultTimeout = std::chrono::seconds(5);

struct PutOptions {
  bool pin = false;        // Never evict the value.
  bool if_absent = false;  // Leave a value that is there, if it has all its copies.
};

// A read lease. Its bytes do not change until it is released, whatever happens to the key, the
// owner or the Client.
class POOLKV_API View {
 public:
  View(View&&) noexcept;
  View& operator=(View&&) noexcept;
  ~View();

  ByteSpan bytes() const { return bytes_; }
  bool was_local() const { return was_local_; }  // No byte crossed the network for this read.

 private:
  ByteSpan bytes_;
  bool was_local_ = false;
};

// Room in the pool for one value. Destroying it without a commit aborts the put.
class POOLKV_API Slot {
 public:
  Slot(Slot&&) noexcept;
  Slot& operator=(Slot&&) noexcept;
  ~Slot();

  MutableByteSpan buffer() const { return buffer_; }

  // Returns once the value is saved. Whatever the result, the buffer is no longer the caller's.
  Result<> commit(PutOptions options = {}, Timeout timeout = kDefaultTimeout);

 private:
  MutableByteSpan buffer_;
};

// Where a value is saved.
struct Placement {
  std::string digest;  // The key's name in events, as hex.
  size_t size = 0;
  bool pinned = false;
  std::vector<std::string> owners;
};

// Thread-safe, and survives a restart of its owner. Batches give a result for each key, in order.
class POOLKV_API Client {
 public:
  static Result<Client> connect(const std::string& socket_path, Timeout timeout = kDefaultTimeout);

  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  ~Client();

  // Returns once the bytes are on R machines and their placement is committed.
  Result<> put(Key key, ByteSpan data, PutOptions options = {}, Timeout timeout = kDefaultTimeout);
  Result<Slot> reserve(Key key, size_t size, Timeout timeout = kDefaultTimeout);
  // Empty when the key has no value.
  Result<std::optional<View>> get(Key key, Timeout timeout = kDefaultTimeout);
  Result<> delete_(Key key, Timeout timeout = kDefaultTimeout);

  // The length of the longest saved prefix. Moves no bytes.
  Result<size_t> match(Keys keys, Timeout timeout = kDefaultTimeout);
  // That prefix, or as much of it as came in time.
  Result<std::vector<View>> restore(Keys keys, Timeout timeout = kDefaultTimeout);
  // Puts a chain, each block if absent.
  std::vector<Result<>> save(Keys keys, std::span<const ByteSpan> blocks,
                             Timeout timeout = kDefaultTimeout);

  std::vector<Result<std::optional<View>>> get_many(Keys keys, Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> put_many(Keys keys, std::span<const ByteSpan> values,
                                 PutOptions options = {}, Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> delete_many(Keys keys, Timeout timeout = kDefaultTimeout);

  // A chain written in place: reserve its blocks, fill them, and commit them in order.
  std::vector<Result<Slot>> reserve_many(Keys keys, std::span<const size_t> sizes,
                                         Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> commit_many(std::span<Slot> slots, PutOptions options = {},
                                    Timeout timeout = kDefaultTimeout);

  Result<std::optional<Placement>> where(Key key, Timeout timeout = kDefaultTimeout);
  // The name that `poolkv events` gives this key.
  Result<std::string> digest(Key key, Timeout timeout = kDefaultTimeout);

 private:
  explicit Client(std::shared_ptr<client::Connection> connection);

  std::shared_ptr<client::Connection> connection_;
};

}  // namespace poolkv
