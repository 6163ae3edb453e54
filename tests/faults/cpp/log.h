// The lines of a record, as record/log.py and record/store.py write them.
#pragma once

#include <poolkv/types.h>

#include <atomic>
#include <cstdint>
#include <nlohmann/json.hpp>

namespace faults {

using Json = nlohmann::json;
using Words = std::vector<std::string>;

int64_t now_ns();
std::string name_of(poolkv::ByteSpan bytes);
// An error that no promise allows gives a word that the checker rejects.
std::string word_for(const poolkv::Error& error);

// Each line is one write, so that SIGKILL loses nothing that was done. Thread-safe.
class Log {
 public:
  explicit Log(const std::string& path_without_suffix);
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;
  ~Log();

  void write(const char* what, Json fields) const;
  // Gives the number that the call's return must name.
  int64_t write_call(Json fields);
  void expect(bool condition, const char* promise, const char* complaint) const;

 private:
  int fd_;
  std::atomic<int64_t> calls_ = 0;
};

}  // namespace faults
