// Prints one format: a line for each struct, each alternative of a variant and each value of an
// enum, as `what it is = the bytes of a sample`. It is also compiled with the last release's
// sources.
#pragma once

#include <fmt/format.h>

#include <set>

#include "base/check.h"
#include "base/codec.h"

namespace poolkv::formats {

// The compiler spells out a template's argument in a function's name.
template <auto kValue>
const char* spelling() {
  return __PRETTY_FUNCTION__;
}

template <class T>
const char* spelling() {
  return __PRETTY_FUNCTION__;
}

inline std::string argument_in(std::string_view spelling) {
  const size_t start = spelling.find("= ") + 2;
  std::string text(spelling.substr(start, spelling.rfind(']') - start));
  for (const std::string_view noise : {"poolkv::", "{anonymous}::"}) {
    for (size_t at = 0; (at = text.find(noise)) != std::string::npos;) {
      text.erase(at, noise.size());
    }
  }
  return text;
}

template <class T>
struct AddressOf {
  const T* field;
};

template <class T>
inline const T kSpecimen{};

template <class T, size_t kIndex>
std::string field_name() {
  using Field = boost::pfr::tuple_element_t<kIndex, T>;
  std::string text =
      argument_in(spelling<AddressOf<Field>{&boost::pfr::get<kIndex>(kSpecimen<T>)}>());
  text.erase(text.find_last_not_of(")}") + 1);
  return text.substr(text.find_last_of(":.") + 1);
}

template <size_t kCount>
void for_each_index(auto visit) {
  [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
    (visit(std::integral_constant<size_t, kIndex>()), ...);
  }(std::make_index_sequence<kCount>());
}

inline void print_line(std::string_view what, ByteSpan bytes) {
  const std::span numbers(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  fmt::print("{} ={}{:02x}\n", what, bytes.empty() ? "" : " ", fmt::join(numbers, ""));
}

// `Codec` stands for one format. `has<T>()` is whether it has that field or alternative, and
// `bytes_of(value)` is empty for an enum's value that it lacks.
template <class Codec>
class Recorder {
 public:
  explicit Recorder(Codec codec) : codec_(codec) {}

  // With all its parts. A variant has no name but `place`.
  template <class T>
  void record(const std::string& place) {
    if (!codec_.template has<T>() || !seen_.insert(spelling<T>()).second) {
      return;
    }
    if constexpr (requires { T::kIsHint; }) {
      record<typename T::Value>(place);
    } else if constexpr (std::is_enum_v<T>) {
      record_enum<T>();
    } else if constexpr (codec::List<T> || codec::Array<T>) {
      record<typename T::value_type>(place);
    } else if constexpr (codec::kIsA<T, std::variant>) {
      record_variant<T>(place);
    } else if constexpr (!codec::Number<T>) {
      record_struct<T>();
    }
  }

 private:
  static constexpr size_t kMostValuesOfAnEnum = 48;

  template <class T>
  void record_enum() {
    const auto spellings = []<size_t... kValue>(std::index_sequence<kValue...>) {
      return std::array{spelling<static_cast<T>(kValue)>()...};
    }(std::make_index_sequence<kMostValuesOfAnEnum + 1>());
    for (size_t value = 0; value < spellings.size(); ++value) {
      const std::string name = argument_in(spellings.at(value));
      const std::optional<Bytes> bytes = codec_.bytes_of(static_cast<T>(value));
      if (name.find("::k") != std::string::npos && bytes) {
        POOLKV_CHECK(value < kMostValuesOfAnEnum);
        print_line(name, *bytes);
      }
    }
  }

  template <class T>
  void record_variant(const std::string& place) {
    for_each_index<std::variant_size_v<T>>([&](auto tag) {
      using Alternative = std::variant_alternative_t<tag(), T>;
      if (codec_.template has<Alternative>()) {
        const Bytes bytes = codec_.bytes_of(T(std::in_place_index<tag()>)).value();
        print_line("tag of " + argument_in(spelling<Alternative>()) + " in " + place,
                   ByteSpan(bytes).first(1));
        this->template record<Alternative>(place);
      }
    });
  }

  template <class T>
  void record_struct() {
    if constexpr (requires { &T::ieee; }) {
      if (!codec_.template has<decltype(T::ieee)>()) {
        return;  // A checksum was a number then, and a number has no line of its own.
      }
    }
    const std::string name = argument_in(spelling<T>());
    std::vector<std::string> fields;
    for_each_index<boost::pfr::tuple_size_v<T>>([&](auto index) {
      using Field = boost::pfr::tuple_element_t<index(), T>;
      if (codec_.template has<Field>()) {
        fields.push_back(field_name<T, index()>());
        this->template record<Field>(name + "." + fields.back());
      }
    });
    T sample{};
    uint8_t count = 0;
    fill(sample, count);
    print_line(fmt::format("{} {{{}}}", name, fmt::join(fields, ", ")),
               codec_.bytes_of(sample).value());
  }

  // Numbers count up, each list has one element, and each variant its first alternative.
  template <class T>
  void fill(T& value, uint8_t& count) {
    if constexpr (requires { T::kIsHint; }) {
      if (codec_.template has<T>()) {
        fill(*value, count);
      }
    } else if constexpr (std::is_same_v<T, bool>) {
      value = ++count % 2 == 1;
    } else if constexpr (std::is_enum_v<T>) {
      const bool is_an_id = sizeof(T) > 1;
      value = static_cast<T>(is_an_id ? kMostValuesOfAnEnum + ++count : 0);
    } else if constexpr (std::is_arithmetic_v<T>) {
      value = static_cast<T>(++count);
    } else if constexpr (codec::Number<T>) {
      value = T(Duration(++count));
    } else if constexpr (codec::List<T> || codec::Array<T>) {
      if constexpr (codec::List<T>) {
        value.resize(1);
      }
      fill(value.front(), count);
    } else if constexpr (codec::kIsA<T, std::variant>) {
      fill(std::get<0>(value), count);
    } else {
      boost::pfr::for_each_field(value, [&](auto& field) { this->fill(field, count); });
    }
  }

  Codec codec_;
  std::set<std::string> seen_;
};

}  // namespace poolkv::formats
