#include "service/units.h"

#include <fmt/core.h>

#include <charconv>
#include <span>

namespace poolkv::service {
namespace {

struct Unit {
  std::string_view suffix;
  double factor;
};

constexpr Unit kBinarySizes[] = {
    {"TiB", 0x1p40}, {"GiB", 0x1p30}, {"MiB", 0x1p20}, {"KiB", 0x1p10}, {"B", 1}};
constexpr Unit kKubernetesSizes[] = {
    {"Ti", 0x1p40}, {"Gi", 0x1p30}, {"Mi", 0x1p20}, {"Ki", 0x1p10}};
constexpr Unit kDecimalSizes[] = {{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}, {"", 1}};
constexpr Unit kNoUnit[] = {{"", 1}};
constexpr Unit kDurations[] = {{"h", 3600e9}, {"m", 60e9}, {"s", 1e9}, {"ms", 1e6}, {"", 1e9}};

// Whoever writes less has MiB or GiB in mind.
constexpr uint64_t kLeastBareSize = 1000;

std::optional<uint64_t> parse_in(std::span<const Unit> units, std::string_view text) {
  double number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  std::string_view suffix(rest, text.end());
  suffix.remove_prefix(suffix.size() > 1 && suffix.starts_with(' ') ? 1 : 0);
  for (const Unit& unit : units) {
    const double scaled = number * unit.factor;
    if (error == std::errc() && suffix == unit.suffix && scaled >= 0 && scaled < 0x1p61) {
      return static_cast<uint64_t>(scaled);
    }
  }
  return std::nullopt;
}

std::string format_in(std::span<const Unit> units, double number) {
  while (units.size() > 1 && number < units.front().factor) {
    units = units.subspan(1);
  }
  return fmt::format("{:.4g}{}", number / units.front().factor, units.front().suffix);
}

}  // namespace

std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t number = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && rest == text.end() ? std::optional(number) : std::nullopt;
}

Result<uint64_t> parse_size(std::string_view text) {
  if (const std::optional<uint64_t> bare = parse_in(kNoUnit, text);
      bare > 0U && bare < kLeastBareSize) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("'{0}' has no unit; write one like {0}MiB, or {0}B for bytes", text)};
  }
  using Units = std::span<const Unit>;
  for (const Units units : {Units(kBinarySizes), Units(kKubernetesSizes), Units(kDecimalSizes)}) {
    if (const auto bytes = parse_in(units, text)) {
      return *bytes;
    }
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("'{}' is not a size; write one like 256MiB or 64GB", text)};
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto nanoseconds = parse_in(kDurations, text)) {
    return Duration(*nanoseconds);
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("'{}' is not a length of time; write one like 500ms or 30s", text)};
}

std::string format_size(uint64_t bytes) {
  return format_in(kBinarySizes, static_cast<double>(bytes));
}

std::string format_duration(Duration span) {
  return format_in(kDurations, static_cast<double>(span.count()));
}

}  // namespace poolkv::service
