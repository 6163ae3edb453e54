#pragma once

#include <poolkv/result.h>

#include <concepts>
#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "bench/common/histogram.h"

namespace poolkv::bench {

// A run's figures, in the order in which they were set. A path such as "restore_us.p99" names a
// field of a nested object.
class Report {
 public:
  Report();
  Report(Report&&) noexcept;
  Report& operator=(Report&&) noexcept;
  ~Report();

  void set(const std::string& path, double value);
  template <std::integral T>
  void set(const std::string& path, T value) {
    std::same_as<T, bool> ? set_flag(path, value) : set_integer(path, value);
  }
  void set(const std::string& path, const std::string& value);
  // Sets `path`.{count, mean, p50, p90, p99, p999, max}, in microseconds.
  void set(const std::string& path, const Histogram& waits);
  void set(const std::string& path, const Report& part);
  // Appends to the table at `path`, whose rows should have the same fields.
  void add_row(const std::string& path, const Report& row);

  // Zero or empty if there is nothing at `path`.
  double number(const std::string& path) const;
  std::string word(const std::string& path) const;
  std::vector<Report> rows(const std::string& path) const;

  std::string json() const;
  static Report from_json(std::string_view text);  // Only for what `json` has given.
  // A line for each figure, and tables in columns.
  std::string text() const;

 private:
  void set_integer(const std::string& path, int64_t value);
  void set_flag(const std::string& path, bool value);

  std::unique_ptr<nlohmann::ordered_json> root_;
};

// 0 rather than a division by zero.
constexpr double ratio(auto part, auto whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

// Such as "256 KiB".
std::string size_text(uint64_t bytes);
// Aligns the cells in columns, the first to the left and the others to the right.
std::string table_text(const std::vector<std::vector<std::string>>& rows);

Result<> write_file(const std::string& path, const std::string& content);

}  // namespace poolkv::bench
