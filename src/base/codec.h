// The one encoding of messages, log entries and snapshots. A plain struct is its fields in order,
// numbers are little-endian at full width, and a variant is its index and then its value. A
// format leaves out what came after it: see format.h.
//
// Decoding trusts nothing, and allocates in proportion to its input. An enum may come out with any
// value of its underlying type, but for those that are known to be of a later format.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/clock.h"
#include "base/format.h"

namespace poolkv {

static_assert(std::endian::native == std::endian::little);

namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool kIsA = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIsA<Template<Arguments...>, Template> = true;

template <class T>
concept Number = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Time> ||
                 std::is_same_v<T, Duration>;
template <class T>
concept List = kIsA<T, std::vector> || std::is_same_v<T, std::string>;
template <class T>
concept Blob = std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>;
template <class T>
concept Array = std::is_same_v<T, std::array<typename T::value_type, std::tuple_size<T>::value>>;

// Its bytes in memory are its encoding, and any bytes are a valid one.
template <class T>
concept PlainArray =
    Array<T> && Number<typename T::value_type> && !std::is_same_v<typename T::value_type, bool>;

template <class T>
concept LaterField = requires { T::kIsHint; };
template <class T>
concept GrownEnum = std::is_enum_v<T> && requires(T value) { later_values(value); };

template <class T>
constexpr Format first_format() {
  if constexpr (requires { T::kSince; }) {
    return T::kSince;
  } else {
    return Format::k10;
  }
}

// The format that brought each alternative, by its tag.
template <class... Alternatives>
constexpr Format first_format(const std::variant<Alternatives...>& variant) {
  constexpr std::array kFormats{first_format<Alternatives>()...};
  static_assert(std::ranges::is_sorted(kFormats), "a variant grows only at its end");
  return kFormats[variant.index()];
}

// What `format` has for this value: itself, a stand-in, or nothing.
template <GrownEnum T>
constexpr std::optional<T> value_in(Format format, T value) {
  for (const LaterValue<T>& later : later_values(value)) {
    if (later.value == value && format < later.since) {
      return later.stand_in ? value_in(format, *later.stand_in) : std::nullopt;
    }
  }
  return value;
}

template <class T>
constexpr bool is_versioned() {
  if constexpr (first_format<T>() != Format::k10 || GrownEnum<T>) {
    return true;
  } else if constexpr (Number<T>) {
    return false;
  } else if constexpr (List<T> || Array<T>) {
    return is_versioned<typename T::value_type>();
  } else if constexpr (kIsA<T, std::variant>) {
    return []<size_t... kIndex>(std::index_sequence<kIndex...>) {
      return (is_versioned<std::variant_alternative_t<kIndex, T>>() || ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else {
    return []<size_t... kIndex>(std::index_sequence<kIndex...>) {
      return (is_versioned<boost::pfr::tuple_element_t<kIndex, T>>() || ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

// Every format encodes it alike.
template <class T>
concept Unversioned = !is_versioned<T>();

// A later field that names a format is the fleet's, in which its reader would go on to write.
template <class T>
bool is_usable(const T& later_field) {
  if constexpr (std::is_same_v<T, Format>) {
    return is_spoken(later_field);
  } else {
    return true;
  }
}

// Calls `emit(data, size)` for each piece of a value's encoding, in order.
template <class Emit>
struct Walker {
  template <class T>
  void walk(const T& value) {
    if constexpr (LaterField<T>) {
      if (format >= T::kSince) {
        walk(*value);
      } else if constexpr (!T::kIsHint) {
        fits = fits && value == T();
      }
    } else if constexpr (GrownEnum<T>) {
      const std::optional<T> known = value_in(format, value);
      const T written = known.value_or(value);
      fits = fits && known;
      emit(&written, sizeof written);
    } else if constexpr (Number<T> || PlainArray<T>) {
      emit(&value, sizeof value);
    } else if constexpr (Blob<T>) {
      walk(static_cast<uint32_t>(value.size()));
      if (!value.empty()) {
        emit(value.data(), value.size());
      }
    } else if constexpr (List<T> || Array<T>) {
      walk_elements(value);
    } else if constexpr (kIsA<T, std::variant>) {
      fits = fits && format >= first_format(value);
      walk(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& alternative) { this->walk(alternative); }, value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->walk(field); });
    }
  }

  template <class T>
  void walk_elements(const T& elements) {
    if constexpr (List<T>) {
      walk(static_cast<uint32_t>(elements.size()));
    }
    for (const auto& element : elements) {
      walk(element);
    }
  }

  Format format;
  Emit emit;
  bool fits = true;  // The format has all that was walked.
};

// Empty if the format lacks some part of the value.
template <class T>
std::optional<size_t> measure(const T& value, Format format) {
  size_t total = 0;
  const auto count = [&](const void* /*data*/, size_t size) { total += size; };
  Walker<decltype(count)> walker{format, count};
  walker.walk(value);
  return walker.fits ? std::optional(total) : std::nullopt;
}

}  // namespace codec

// In the newest format, which is the longest.
template <class T>
size_t encoded_size(const T& value) {
  return codec::measure(value, kNewestFormat).value_or(0);
}

// Appends `value` to `out`. If the format lacks some part of it, this appends nothing and is false.
template <class T>
[[nodiscard]] bool try_encode(const T& value, Format format, Bytes& out) {
  POOLKV_CHECK(is_spoken(format));
  const std::optional<size_t> total = codec::measure(value, format);
  if (!total) {
    return false;
  }
  out.resize(out.size() + *total);
  auto copy = [next = out.data() + out.size() - *total](const void* data, size_t size) mutable {
    std::memcpy(std::exchange(next, next + size), data, size);
  };
  codec::Walker<decltype(copy)>{format, copy}.walk(value);
  return true;
}

// For a value that the format must have: a new feature waits until the fleet's format has it.
template <class T>
void encode(const T& value, Format format, Bytes& out) {
  const bool format_has_the_value = try_encode(value, format, out);
  POOLKV_CHECK(format_has_the_value);
}

template <class T>
Bytes encode(const T& value, Format format) {
  Bytes out;
  encode(value, format, out);
  return out;
}

// Reads values one after another. After a failure the rest of the input means nothing.
class Decoder {
 public:
  Decoder(ByteSpan input, Format format) : rest_(input), format_(format) {}

  bool done() const { return rest_.empty(); }

  template <class T>
  [[nodiscard]] bool read(T& value) {
    return is_spoken(format_) && read_part(value);
  }

 private:
  template <class T>
  bool read_part(T& value) {
    if constexpr (codec::LaterField<T>) {
      value = T();
      return format_ < T::kSince || (read_part(*value) && codec::is_usable(*value));
    } else if constexpr (codec::GrownEnum<T>) {
      return take(&value, sizeof value) && codec::value_in(format_, value) == value;
    } else if constexpr (std::is_same_v<T, bool>) {
      uint8_t byte = 0;
      const bool ok = read_part(byte) && byte <= 1;
      value = byte == 1;
      return ok;
    } else if constexpr (codec::Number<T> || codec::PlainArray<T>) {
      return take(&value, sizeof value);
    } else if constexpr (codec::List<T>) {
      return read_list(value);
    } else if constexpr (codec::Array<T>) {
      return std::ranges::all_of(value, [&](auto& element) { return read_part(element); });
    } else if constexpr (codec::kIsA<T, std::variant>) {
      uint8_t index = 0;
      return read_part(index) &&
             read_variant(value, index, std::make_index_sequence<std::variant_size_v<T>>()) &&
             format_ >= codec::first_format(value);
    } else {
      bool ok = true;
      boost::pfr::for_each_field(value, [&](auto& field) { ok = ok && read_part(field); });
      return ok;
    }
  }

  bool take(void* into, size_t size) {
    if (size > rest_.size()) {
      return false;
    }
    std::memcpy(into, rest_.data(), size);
    rest_ = rest_.subspan(size);
    return true;
  }

  template <class T>
  bool read_list(T& list) {
    uint32_t count = 0;
    if (!read_part(count) || count > rest_.size()) {
      return false;
    }
    list.clear();
    if constexpr (codec::Blob<T>) {
      list.resize(count);
      return count == 0 || take(list.data(), count);
    } else {
      while (list.size() < count) {
        if (!read_part(list.emplace_back())) {
          return false;
        }
      }
      return true;
    }
  }

  template <class T, size_t... kIndex>
  bool read_variant(T& variant, size_t index, std::index_sequence<kIndex...> /*all*/) {
    return ((index == kIndex && read_part(variant.template emplace<kIndex>())) || ...);
  }

  ByteSpan rest_;
  Format format_;
};

// Empty unless `input` is exactly one T.
template <class T>
std::optional<T> decode(ByteSpan input, Format format) {
  Decoder decoder(input, format);
  T value{};
  if (!decoder.read(value) || !decoder.done()) {
    return std::nullopt;
  }
  return value;
}

// Calls `handle` with each T of a batch. False if the batch ends in something else.
template <class T, class Handler>
[[nodiscard]] bool decode_each(ByteSpan batch, Format format, Handler&& handle) {
  Decoder decoder(batch, format);
  T value{};
  while (!decoder.done()) {
    if (!decoder.read(value)) {
      return false;
    }
    handle(value);
  }
  return true;
}

// No format is ever assumed. The rest stop compiling for a type once any part of it has a later
// one.

template <codec::Unversioned T>
void encode(const T& value, Bytes& out) {
  encode(value, kOldestFormat, out);
}

template <codec::Unversioned T>
Bytes encode(const T& value) {
  return encode(value, kOldestFormat);
}

template <codec::Unversioned T>
std::optional<T> decode(ByteSpan input) {
  return decode<T>(input, kOldestFormat);
}

template <codec::Unversioned T, class Handler>
[[nodiscard]] bool decode_each(ByteSpan batch, Handler&& handle) {
  return decode_each<T>(batch, kOldestFormat, handle);
}

// The T that `input` begins with.
template <codec::Unversioned T>
std::optional<T> decode_first(ByteSpan input) {
  T value{};
  return Decoder(input, kOldestFormat).read(value) ? std::optional(value) : std::nullopt;
}

}  // namespace poolkv
