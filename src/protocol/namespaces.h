// A namespace has keys of its own, which can all be ended at once. Reads need not name it, since
// its digests are like no other's.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/format.h"

namespace poolkv::protocol {

// The root gives a new namespace the lowest that is free.
enum class NamespaceId : uint16_t {};

// Its name is empty.
inline constexpr NamespaceId kDefaultNamespace{0};
inline constexpr size_t kMaxNamespaces = 1024;  // With the default one.
inline constexpr size_t kMaxNamespaceName = 255;

// Empty if there is none.
inline std::string fault_of_namespace_name(std::string_view name) {
  const auto is_printable = [](char letter) { return letter >= ' ' && letter <= '~'; };
  return name.size() <= kMaxNamespaceName && std::ranges::all_of(name, is_printable)
             ? ""
             : "a namespace's name must be at most " + std::to_string(kMaxNamespaceName) +
                   " printable ASCII characters";
}

inline std::string too_many_namespaces() {
  return "a fleet may have " + std::to_string(kMaxNamespaces) +
         " namespaces, and this one has that many; free one with `poolkv namespace remove`";
}

// The name is padded to more than any key's length, or else some key's digest would be this secret.
inline DigestSecret secret_of_namespace(std::string name, const DigestSecret& of_fleet) {
  constexpr size_t kPaddedBytes = 2048;
  if (name.empty()) {
    return of_fleet;
  }
  name.resize(kPaddedBytes);
  const Digest digest = digest_of(name, of_fleet);
  return {digest.high, digest.low};
}

// One namespace in one shard, from one clear to the next: its id, and a count of its clears. They
// fit the three bytes that a record had to spare, so the count comes round again.
struct NamespaceGeneration {
  static constexpr uint32_t kCounts = (1 << 24) / kMaxNamespaces;

  static constexpr NamespaceGeneration of(NamespaceId id, uint32_t count) {
    const auto number = static_cast<uint32_t>(count * kMaxNamespaces + raw(id) % kMaxNamespaces);
    return {{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8),
             static_cast<uint8_t>(number >> 16)}};
  }

  constexpr uint32_t number() const { return bytes[0] | bytes[1] << 8 | bytes[2] << 16; }
  constexpr uint32_t count() const { return number() / kMaxNamespaces; }
  // Twice in each round, all that is left of earlier generations must go at once. So nothing lasts
  // until its number is the current one again.
  constexpr bool begins_half_round() const { return count() % (kCounts / 2) == kCounts / 2 - 1; }

  constexpr bool operator==(const NamespaceGeneration& other) const {
    return number() == other.number();
  }

  std::array<uint8_t, 3> bytes{};
};

constexpr NamespaceId namespace_of(NamespaceGeneration generation) {
  return static_cast<NamespaceId>(generation.number() % kMaxNamespaces);
}

// One shard's current generation of each namespace. A value of any other has been cleared.
class Generations {
 public:
  NamespaceGeneration of(NamespaceId id) const { return NamespaceGeneration::of(id, count_of(id)); }
  // It is never the first again.
  NamespaceGeneration next(NamespaceId id) const {
    return NamespaceGeneration::of(id, count_of(id) % (NamespaceGeneration::kCounts - 1) + 1);
  }
  bool is_over(NamespaceGeneration generation) const {
    return generation.count() != count_of(namespace_of(generation));
  }

  void begin(NamespaceGeneration generation) {
    const size_t id = raw(namespace_of(generation));
    counts_.resize(std::max(counts_.size(), id + 1));
    counts_[id] = generation.count();
  }

  // Those that a clear has begun.
  std::vector<NamespaceGeneration> begun() const {
    std::vector<NamespaceGeneration> begun;
    for (NamespaceId id{}; raw(id) < counts_.size(); id = successor(id)) {
      if (count_of(id) > 0) {
        begun.push_back(of(id));
      }
    }
    return begun;
  }

 private:
  uint32_t count_of(NamespaceId id) const {
    return raw(id) < counts_.size() ? counts_[raw(id)] : 0;
  }

  std::vector<uint32_t> counts_;  // By id.
};

inline constexpr uint64_t kNoQuota = UINT64_MAX;

// What the root keeps for a namespace. The indexes are of its log.
struct Namespace {
  std::string name;
  NamespaceId id{};
  LogIndex changed_at{};
  LogIndex cleared_at{};
  uint32_t removals = 0;  // So many namespaces have had this id, and been removed.
  uint64_t quota = kNoQuota;
  uint64_t pin_quota = kNoQuota;
  HintSince<Format::k12, LogIndex> made_at;  // It was empty then, as after a clear.

  bool is_free() const { return name.empty() && id != kDefaultNamespace; }
  bool operator==(const Namespace&) const = default;
};

enum class NamespaceRequestId : uint64_t {};

// From an owner to the root's leader, again and again until it is answered: see to it that this
// namespace exists and, unless `cleared_after` is zero, that it is cleared after that version. So a
// copy that comes late does nothing, and many hosts that clear at once share one clear.
struct NamespaceRequest {
  static constexpr Format kSince = Format::k11;

  NamespaceRequestId id{};
  Incarnation owner{};
  std::string name;
  LogIndex cleared_after{};
};

struct NamespaceReply {
  static constexpr Format kSince = Format::k11;

  NamespaceRequestId id{};
  bool exists = false;  // If not, the fleet has too many.
  Namespace space;
  LogIndex version{};  // The root's latest, at a moment after the request came.
};

}  // namespace poolkv::protocol
