// A subcommand of poolkv-bench. One line in its source file registers it:
//
//   const Registration<LocalCommand> kLocal("local", "Time local hits");
#pragma once

#include <poolkv/result.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "bench/common/report.h"

namespace poolkv::bench {

// The command line, without the parser's heavy header. A target's value is the flag's default.
class Flags {
 public:
  using Target =
      std::variant<bool*, uint32_t*, uint64_t*, double*, std::string*, std::vector<uint32_t>*,
                   std::vector<double>*, std::vector<std::string>*>;

  virtual void add(const std::string& name, Target target, const std::string& help) = 0;
  // Takes units, as in 256KiB.
  virtual void add_size(const std::string& name, uint64_t* bytes, const std::string& help) = 0;
  virtual void add_choice(const std::string& name, std::string* value,
                          std::vector<std::string> choices, const std::string& help) = 0;

 protected:
  ~Flags() = default;
};

// Every command gets --json. A report whose `wrong_answers` is above zero fails the program.
class Command {
 public:
  virtual ~Command() = default;

  virtual void declare(Flags& flags) = 0;
  virtual Result<Report> run() = 0;
  // What a person sees of the report.
  virtual std::string describe(const Report& report) const { return report.text(); }
};

struct CommandEntry {
  std::string help;
  std::function<std::unique_ptr<Command>()> make;
};

std::map<std::string, CommandEntry>& registry();

template <class T>
struct Registration {
  Registration(const std::string& name, const std::string& help) {
    registry()[name] = {help, [] { return std::make_unique<T>(); }};
  }
};

}  // namespace poolkv::bench
