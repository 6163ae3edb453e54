// The one encoding of messages, log entries and snapshots. A plain struct is its fields in order,
// numbers are little-endian at full width, and a variant is its index and then its value.
//
// Decoding trusts nothing, and allocates in proportion to its input. An enum may come out with any
// value of its underlying type.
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
#include "base/clock.h"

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

// Calls `emit(data, size)` for each piece of the value's encoding, in order.
template <class T>
void walk(const T& value, auto& emit) {
  if constexpr (Number<T> || PlainArray<T>) {
    emit(&value, sizeof value);
  } else if constexpr (Blob<T>) {
    walk(static_cast<uint32_t>(value.size()), emit);
    if (!value.empty()) {
      emit(value.data(), value.size());
    }
  } else if constexpr (List<T> || Array<T>) {
    if constexpr (List<T>) {
      walk(static_cast<uint32_t>(value.size()), emit);
    }
    for (const auto& element : value) {
      walk(element, emit);
    }
  } else if constexpr (kIsA<T, std::variant>) {
    walk(static_cast<uint8_t>(value.index()), emit);
    std::visit([&](const auto& alternative) { walk(alternative, emit); }, value);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { walk(field, emit); });
  }
}

}  // namespace codec

template <class T>
size_t encoded_size(const T& value) {
  size_t total = 0;
  auto measure = [&](const void* /*data*/, size_t size) { total += size; };
  codec::walk(value, measure);
  return total;
}

// Appends `value` to `out`.
template <class T>
void encode(const T& value, Bytes& out) {
  const size_t total = encoded_size(value);
  out.resize(out.size() + total);
  auto copy = [next = out.data() + out.size() - total](const void* data, size_t size) mutable {
    std::memcpy(std::exchange(next, next + size), data, size);
  };
  codec::walk(value, copy);
}

template <class T>
Bytes encode(const T& value) {
  Bytes out;
  encode(value, out);
  return out;
}

// Reads values one after another. After a failure the rest of the input means nothing.
class Decoder {
 public:
  explicit Decoder(ByteSpan input) : rest_(input) {}

  bool done() const { return rest_.empty(); }

  template <class T>
  [[nodiscard]] bool read(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      uint8_t byte = 0;
      const bool ok = read(byte) && byte <= 1;
      value = byte == 1;
      return ok;
    } else if constexpr (codec::Number<T> || codec::PlainArray<T>) {
      return take(&value, sizeof value);
    } else if constexpr (codec::List<T>) {
      return read_list(value);
    } else if constexpr (codec::Array<T>) {
      return std::ranges::all_of(value, [&](auto& element) { return read(element); });
    } else if constexpr (codec::kIsA<T, std::variant>) {
      uint8_t index = 0;
      return read(index) &&
             read_variant(value, index, std::make_index_sequence<std::variant_size_v<T>>());
    } else {
      bool ok = true;
      boost::pfr::for_each_field(value, [&](auto& field) { ok = ok && read(field); });
      return ok;
    }
  }

 private:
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
    if (!read(count) || count > rest_.size()) {
      return false;
    }
    list.clear();
    if constexpr (codec::Blob<T>) {
      list.resize(count);
      return count == 0 || take(list.data(), count);
    } else {
      while (list.size() < count) {
        if (!read(list.emplace_back())) {
          return false;
        }
      }
      return true;
    }
  }

  template <class T, size_t... kIndex>
  bool read_variant(T& variant, size_t index, std::index_sequence<kIndex...> /*all*/) {
    return ((index == kIndex && read(variant.template emplace<kIndex>())) || ...);
  }

  ByteSpan rest_;
};

// Empty unless `input` is exactly one T.
template <class T>
std::optional<T> decode(ByteSpan input) {
  Decoder decoder(input);
  T value{};
  if (!decoder.read(value) || !decoder.done()) {
    return std::nullopt;
  }
  return value;
}

// Calls `handle` with each T of a batch. False if the batch ends in something else.
template <class T, class Handler>
[[nodiscard]] bool decode_each(ByteSpan batch, Handler&& handle) {
  Decoder decoder(batch);
  T value{};
  while (!decoder.done()) {
    if (!decoder.read(value)) {
      return false;
    }
    handle(value);
  }
  return true;
}

}  // namespace poolkv
