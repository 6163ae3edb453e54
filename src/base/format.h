// One number covers every message and file. CONTRIBUTING.md says how to change any of them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

namespace poolkv {

enum class Format : uint16_t {
  k10 = 10,  // Release 0.1.
  k11 = 11,  // Release 0.2.
  k12 = 12,  // Release 0.3.
  k13 = 13,  // Releases 0.4 and 0.5.
};

// A release reads its own format and every earlier one, so whatever users stored still opens.
inline constexpr Format kOldestFormat = Format::k10;
inline constexpr Format kNewestFormat = Format::k13;
// A worker, a daemon or a tool that speaks only earlier ones is refused.
inline constexpr Format kOldestPeerFormat = Format::k13;
inline constexpr const char* kWayUpFromOlderFormat =
    "A fleet that still runs in an older format must first be upgraded to release 0.4, up to "
    "`poolkv upgrade finish`. Or else stop all its daemons, and then start them all as this "
    "release. See docs/operating/upgrades.md";

constexpr bool is_spoken(Format format) {
  return format >= kOldestFormat && format <= kNewestFormat;
}

inline std::string to_string(Format format) {
  return std::to_string(static_cast<unsigned>(format));
}

// What one side of a handshake offers.
struct FormatRange {
  Format oldest = kOldestPeerFormat;
  Format newest = kNewestFormat;
};

// The newest that both speak.
constexpr std::optional<Format> common_format(FormatRange ours, FormatRange theirs) {
  const Format common = std::min(ours.newest, theirs.newest);
  return common >= std::max(ours.oldest, theirs.oldest) ? std::optional(common) : std::nullopt;
}

// What a format that lacks a field reads for it.
template <class T>
T absent_value() {
  if constexpr (std::is_same_v<T, Format>) {
    return Format::k10;  // The only one that never names a format.
  } else {
    return T{};
  }
}

// A field that formats before `kFirst` lack. They cannot encode it unless it is T{}, so nothing is
// lost unnoticed.
//
// A later alternative of a variant needs no wrapper. It declares a `kSince` of its own.
template <Format kFirst, class T, bool kMayBeDropped = false>
class Since {
 public:
  static constexpr Format kSince = kFirst;
  static constexpr bool kIsHint = kMayBeDropped;
  using Value = T;

  Since() = default;
  Since(T value) : value_(std::move(value)) {}  // NOLINT(google-explicit-constructor)

  T& operator*() { return value_; }
  const T& operator*() const { return value_; }
  T* operator->() { return &value_; }
  const T* operator->() const { return &value_; }

  bool operator==(const Since& other) const { return value_ == other.value_; }

 private:
  T value_ = absent_value<T>();
};

// A later field that its reader can do without, such as a counter. Older formats leave it out.
template <Format kFirst, class T>
using HintSince = Since<kFirst, T, true>;

// A value that formats before `since` lack. They get the stand-in, or else cannot encode it. An
// enum lists these in a function beside it: `constexpr auto later_values(Enum)`.
template <class Enum>
struct LaterValue {
  Enum value;
  Format since;
  std::optional<Enum> stand_in = std::nullopt;
};

}  // namespace poolkv
