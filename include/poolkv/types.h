#pragma once

#include <poolkv/result.h>

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#define POOLKV_API __attribute__((visibility("default")))

namespace poolkv {

using Key = std::string_view;  // 1 to kMaxKeyBytes arbitrary bytes.
using Keys = std::span<const Key>;
using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;
using Timeout = std::chrono::nanoseconds;

// One value, as pieces of the caller's memory in order.
using Gather = std::vector<ByteSpan>;
using Scatter = std::vector<MutableByteSpan>;
// Gives the buffers for the value of key `index` once its size is known, on the call's own thread.
// It may be asked again, and must then give the same for the same size. All must outlast the call.
using BuffersFor = std::function<Result<Scatter>(size_t index, size_t size)>;

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr size_t kMaxNameBytes = 1000;  // For a key that is to be tagged.
inline constexpr Timeout kDefaultTimeout = std::chrono::seconds(5);

// Which block of a chain gives its name as the tag of block `index`. Longer runs would ask fewer
// masters, but put more of what follows a common prompt in one shard. See journal/tags.md.
constexpr size_t tag_index(size_t index) {
  if (index >= 64) {
    return index - index % 64;
  }
  return index >= 16 ? 16 : std::min<size_t>(index, 1);
}

struct ConnectOptions {
  // Each namespace has keys of its own. The name is up to 255 printable ASCII characters, and the
  // default one's is empty. The first client to name one makes it, and a fleet may have 1,024.
  std::string namespace_name;
};

struct PutOptions {
  // Never evict the value; the gain in hits was not measured. Off, since pins take room from the
  // cache until they are deleted. Set it for a value that cannot be computed again. See
  // journal/scattered-pins.md.
  bool pin = false;
  // Leave a value that is there, once its holders have verified their copies. One that is short of
  // copies is evicted for the new one, unless it is pinned: then the put waits for its repair.
  // It spares the transfer: a `save` of 64 blocks of 1 MiB took 5 ms where they were there, and 17
  // where they were new. Off, since a put is expected to replace. Set it where a key can have only
  // one value. See journal/bugs/04-save-on-dead-holders.md.
  bool if_absent = false;
};

struct SaveOptions {
  // A save is refused at once, and costs nothing, if it would have to stand in line behind its
  // host's other writes for longer than this. If empty, that is its timeout, or a sixteenth of it
  // if a restore of this client has asked the owner within that time.
  std::optional<Timeout> patience;
};

struct ReserveOptions {
  // The slot's buffer is its room in the pool, so nothing is copied: a slot of 1 MiB cost its
  // writer 270 µs instead of 900. Off, since no process can take back pages that a device has
  // pinned. Set it if every device's write to the slot ends before its commit or abort. See
  // journal/writing-in-place.md.
  bool in_place = false;
};

struct LookupOptions {
  // If not, a value that is being evicted or replaced, or has no live holder, may count as not
  // there, as it may for a restore. An exact answer waits for the eviction, which a failed owner
  // can make last a second, and counts a value whose holders may yet come back.
  bool exact = true;
};

// Where a value is saved.
struct Placement {
  std::string digest;  // The key's name in events, as hex.
  size_t size = 0;
  bool pinned = false;
  std::vector<std::string> owners;
};

// By the owner's name.
using BlockCounts = std::map<std::string, size_t>;

struct Limits {
  size_t max_value_bytes = 0;
  size_t pool_bytes = 0;
  size_t budget_bytes = 0;  // What one Client may hold in views, and again in slots.
};

}  // namespace poolkv
