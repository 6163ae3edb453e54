#include "bench/common/report.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/system.h"

namespace poolkv::bench {
namespace {

using Json = nlohmann::ordered_json;
using Cells = std::vector<std::string>;

Json::json_pointer pointer(std::string path) {
  std::ranges::replace(path, '.', '/');
  return Json::json_pointer("/" + path);
}

std::string cell(const Json& value) {
  if (value.is_string()) {
    return value.get<std::string>();
  }
  if (!value.is_number_float()) {
    return value.dump();
  }
  const double number = value.get<double>();
  return std::abs(number) >= 1000 ? fmt::format("{:.0f}", number) : fmt::format("{:.4g}", number);
}

// A row shows only the main figures of a histogram, to stay narrow.
void flatten(const Json& row, const std::string& prefix, Cells& names, Cells& cells) {
  for (const auto& [name, value] : row.items()) {
    if (value.is_object()) {
      flatten(value, prefix + name + ".", names, cells);
    } else if (!value.is_array() && (!row.contains("p999") || name == "p50" || name == "p99")) {
      names.push_back(prefix + name);
      cells.push_back(cell(value));
    }
  }
}

std::string rows_text(const Json& rows) {
  std::vector<Cells> table(1);
  for (const Json& row : rows) {
    Cells names;
    flatten(row, "", names, table.emplace_back());
    table.front() = names;
  }
  return table_text(table);
}

std::string object_text(const Json& object, const std::string& prefix) {
  std::string text;
  for (const auto& [name, value] : object.items()) {
    if (value.is_array()) {
      text += fmt::format("\n{}{}\n{}\n", prefix, name, rows_text(value));
    } else if (value.contains("p999")) {
      text += fmt::format("{:<36} p50 {}  p99 {}  p999 {}  max {}  ({} samples)\n", prefix + name,
                          cell(value["p50"]), cell(value["p99"]), cell(value["p999"]),
                          cell(value["max"]), cell(value["count"]));
    } else if (value.is_object()) {
      text += object_text(value, prefix + name + ".");
    } else {
      text += fmt::format("{:<36} {}\n", prefix + name, cell(value));
    }
  }
  return text;
}

// Characters, not bytes: units such as µs take more than one.
size_t width_of(const std::string& text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

Report::Report() : root_(std::make_unique<Json>(Json::object())) {}
Report::Report(Report&&) noexcept = default;
Report& Report::operator=(Report&&) noexcept = default;
Report::~Report() = default;

void Report::set(const std::string& path, double value) {
  (*root_)[pointer(path)] = value;
}

void Report::set_integer(const std::string& path, int64_t value) {
  (*root_)[pointer(path)] = value;
}

void Report::set_flag(const std::string& path, bool value) {
  (*root_)[pointer(path)] = value;
}

void Report::set(const std::string& path, const std::string& value) {
  (*root_)[pointer(path)] = value;
}

void Report::set(const std::string& path, const Histogram& waits) {
  set(path + ".count", waits.count());
  set(path + ".mean", waits.mean_us());
  set(path + ".p50", waits.percentile_us(0.5));
  set(path + ".p90", waits.percentile_us(0.9));
  set(path + ".p99", waits.percentile_us(0.99));
  set(path + ".p999", waits.percentile_us(0.999));
  set(path + ".max", waits.max_us());
}

void Report::set(const std::string& path, const Report& part) {
  (*root_)[pointer(path)] = *part.root_;
}

void Report::add_row(const std::string& path, const Report& row) {
  (*root_)[pointer(path)].push_back(*row.root_);
}

double Report::number(const std::string& path) const {
  const Json value = root_->value(pointer(path), Json(0));
  return value.is_boolean() ? value.get<bool>() : value.get<double>();
}

std::string Report::word(const std::string& path) const {
  return root_->value(pointer(path), std::string());
}

std::vector<Report> Report::rows(const std::string& path) const {
  std::vector<Report> rows;
  for (const Json& row : root_->value(pointer(path), Json::array())) {
    *rows.emplace_back().root_ = row;
  }
  return rows;
}

Report Report::from_json(std::string_view text) {
  Report report;
  *report.root_ = nlohmann::ordered_json::parse(text);
  return report;
}

std::string Report::json() const {
  return root_->dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string Report::text() const {
  return object_text(*root_, "");
}

std::string size_text(uint64_t bytes) {
  auto amount = static_cast<double>(bytes);
  for (const char* unit : {"B", "KiB", "MiB", "GiB"}) {
    if (amount < 1024) {
      return fmt::format("{:.4g} {}", amount, unit);
    }
    amount /= 1024;
  }
  return fmt::format("{:.4g} TiB", amount);
}

std::string table_text(const std::vector<Cells>& rows) {
  std::vector<size_t> widths;
  for (const Cells& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], width_of(row[column]));
    }
  }
  std::string text;
  for (const Cells& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const std::string padding(widths[column] - width_of(row[column]), ' ');
      text += "  " + (column == 0 ? row[column] + padding : padding + row[column]);
    }
    text += "\n";
  }
  return text;
}

Result<> write_file(const std::string& path, const std::string& content) {
  std::ofstream file(path);
  file << content << std::flush;
  if (!file) {
    return errno_error("cannot write " + path);
  }
  return {};
}

}  // namespace poolkv::bench
