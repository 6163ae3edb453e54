#include "bench/workload/trace_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <unordered_map>

#include "base/random.h"
#include "base/system.h"

namespace poolkv::bench {
namespace {

using Json = nlohmann::json;

constexpr double kLargestNumber = INT32_MAX;

template <class Enum, size_t kCount>
Enum named(const Json& line, const char* field, const char* const (&names)[kCount]) {
  const auto* found = std::ranges::find(names, line.at(field).get<std::string>());
  if (found == std::end(names)) {
    throw std::invalid_argument(
        fmt::format("\"{}\" must be one of {}", field, fmt::join(names, ", ")));
  }
  return static_cast<Enum>(found - names);
}

uint32_t number_in(const Json& value, const char* field) {
  if (!value.is_number() || value < 0 || value > kLargestNumber) {
    throw std::invalid_argument(fmt::format("\"{}\" must be from 0 to {}", field, kLargestNumber));
  }
  return value.get<uint32_t>();
}

uint32_t number_or(const Json& line, const char* field, uint64_t otherwise) {
  return number_in(line.value(field, Json(otherwise)), field);
}

template <class Unit>
Duration time_in(const Json& value) {
  return round<Duration>(std::chrono::duration<long double, Unit>(value.get<double>()));
}

// Throws on a bad line, as the JSON library does.
class Parser {
 public:
  explicit Parser(const TraceDefaults& defaults) : defaults_(defaults), random_(defaults.seed) {}

  void add(const Json& line) {
    if (line.contains("hash_ids")) {
      add_request(line, Op::kRestore, time_in<std::milli>(line.at("timestamp")), "hash_ids");
    } else if (line.at("op") == "fault") {
      trace_.faults.push_back({since_start(time_in<std::micro>(line.at("t_us"))),
                               named<Mishap>(line, "what", kMishapNames),
                               named<Role>(line, "role", kRoleNames), number_or(line, "host", 0),
                               number_or(line, "worker", 0)});
    } else {
      add_request(line, named<Op>(line, "op", kOpNames), time_in<std::micro>(line.at("t_us")),
                  "keys");
    }
  }

  Trace finish() {
    trace_.keys = sizes_.size();
    return std::move(trace_);
  }

 private:
  void add_request(const Json& line, Op op, Duration time, const char* keys_field) {
    Request request{.due = since_start(time),
                    .host = number_or(line, "host", random_.below(defaults_.layout.hosts)),
                    .worker = number_or(line, "worker", random_.below(defaults_.layout.workers)),
                    .op = op,
                    .pin = line.value("pin", false),
                    .hold = time_in<std::micro>(line.value("hold_us", Json(0)))};
    const Json size = line.value("size", Json(defaults_.block_size));
    for (const Json& name : line.at(keys_field)) {
      const KeyNumber key = number_of(name);
      if (op == Op::kDelete) {
        sizes_[key] = 0;
      } else if (op != Op::kGet) {
        sizes_[key] = number_in(size.is_array() ? size.at(request.blocks.size()) : size, "size");
      }
      request.blocks.push_back({key, sizes_[key]});
    }
    if (!request.blocks.empty()) {
      trace_.requests.push_back(std::move(request));
    }
  }

  KeyNumber number_of(const Json& name) {
    const auto [entry, is_new] = numbers_.try_emplace(name.dump(), numbers_.size());
    if (is_new) {
      sizes_.push_back(0);
    }
    return entry->second;
  }

  // A line that is out of order is due with the one before it.
  Duration since_start(Duration time) {
    start_ = start_.value_or(time);
    return std::max(time - *start_, trace_.length());
  }

  const TraceDefaults& defaults_;
  Random random_;
  Trace trace_;
  std::optional<Duration> start_;
  std::unordered_map<std::string, KeyNumber> numbers_;
  std::vector<uint32_t> sizes_;
};

}  // namespace

Result<Trace> parse_trace(std::istream& lines, const TraceDefaults& defaults) {
  Parser parser(defaults);
  std::string line;
  for (size_t number = 1; std::getline(lines, line); ++number) {
    try {
      if (line.find_first_not_of(" \t\r") != std::string::npos) {
        parser.add(Json::parse(line));
      }
    } catch (const std::exception& error) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("line {} of the trace: {}", number, error.what())};
    }
  }
  Trace trace = parser.finish();
  if (trace.requests.empty()) {
    return Error{ErrorCode::kInvalidArgument, "the trace has no requests"};
  }
  return trace;
}

Result<Fault> parse_fault(const std::string& words) {
  std::istringstream input(words);
  double seconds = 0;
  std::string what;
  std::string role;
  Fault fault;
  input >> seconds >> what >> role >> fault.host >> fault.worker;
  try {
    const Json line{{"what", what}, {"role", role}};
    fault.due = time_in<std::ratio<1>>(seconds);
    fault.what = named<Mishap>(line, "what", kMishapNames);
    fault.role = named<Role>(line, "role", kRoleNames);
    return fault;
  } catch (const std::exception& error) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("\"{}\" is not like \"10 kill owner 2\": {}", words, error.what())};
  }
}

Result<Trace> read_trace(const std::string& path, const TraceDefaults& defaults) {
  std::ifstream file(path);
  if (!file) {
    return errno_error("cannot read the trace " + path);
  }
  return parse_trace(file, defaults);
}

}  // namespace poolkv::bench
