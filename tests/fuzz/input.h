// Turns a fuzzer's bytes into messages. Most numbers come out small, so that they name owners,
// keys and slots that exist, and the search gets past the first lookup.
#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "newest_format.h"

namespace poolkv::fuzz {

class Input {
 public:
  explicit Input(ByteSpan bytes) : rest_(bytes) {}

  // Most times come out within some seconds of this one.
  void set_now(Time now) { earliest_ = now - 1s; }

  bool done() const { return rest_.empty(); }
  uint8_t byte() { return done() ? 0 : static_cast<uint8_t>(take(1).front()); }

  ByteSpan take(size_t most) {
    const ByteSpan taken = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }

  template <class T>
  T make() {
    T value{};
    fill(value);
    return value;
  }

  // Mostly a T's encoding, sometimes damaged, and sometimes any bytes at all.
  template <class T>
  Bytes message() {
    const uint8_t choice = byte();
    if (choice == 255) {
      const ByteSpan bytes = take(byte());
      return {bytes.begin(), bytes.end()};
    }
    Bytes bytes = encode(make<T>());
    if (choice == 254) {
      damage(bytes);
    }
    return bytes;
  }

  void damage(MutableByteSpan bytes) {
    const size_t high = byte();
    const size_t place = high << 8 | byte();
    if (!bytes.empty()) {
      bytes[place % bytes.size()] = std::byte{byte()};
    }
  }

 private:
  template <class T>
  void fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = byte() % 2 == 1;
    } else if constexpr (codec::LaterField<T>) {
      fill(*value);
    } else if constexpr (codec::Number<T>) {
      fill_number(value);
    } else if constexpr (codec::List<T> || codec::Array<T>) {
      if constexpr (codec::List<T>) {
        value.resize(byte() % 6);
      }
      for (auto& element : value) {
        fill(element);
      }
      if constexpr (codec::List<T>) {
        lengthen(value);
      }
    } else if constexpr (codec::kIsA<T, std::variant>) {
      fill_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else {
      boost::pfr::for_each_field(value, [&](auto& field) { fill(field); });
    }
  }

  // Now and then, with copies of its elements, so that a few bytes make a list of thousands.
  template <class T>
  void lengthen(T& list) {
    const size_t length = list.size();
    if (length > 0 && byte() >= 240 && !std::exchange(has_long_list_, true)) {
      for (size_t more = size_t{1} << (byte() % 12); more > 0; --more) {
        list.push_back(typename T::value_type(list[list.size() - length]));
      }
    }
  }

  template <class T>
  void fill_number(T& value) {
    const uint8_t choice = byte();
    const Time soon = earliest_ + choice * 50ms;
    uint64_t bits = std::is_same_v<T, Time> ? soon.time_since_epoch().count() : choice % 8;
    if (choice >= 248) {
      const ByteSpan exact = take(sizeof value);
      std::ranges::copy(exact, reinterpret_cast<std::byte*>(&bits));
    } else if (choice >= 224) {
      bits = (uint64_t{1} << (byte() % 64)) - choice % 2;
    }
    std::memcpy(static_cast<void*>(&value), &bits, sizeof value);
  }

  template <class T, size_t... kIndex>
  void fill_variant(T& variant, std::index_sequence<kIndex...> /*all*/) {
    const size_t index = byte() % sizeof...(kIndex);
    ((index == kIndex ? fill(variant.template emplace<kIndex>()) : void()), ...);
  }

  ByteSpan rest_;
  bool has_long_list_ = false;  // Only one, since nested ones would multiply.
  Time earliest_;
};

// Each fuzzer defines this.
void run(Input& input);

}  // namespace poolkv::fuzz
