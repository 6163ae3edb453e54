#pragma once

#include <poolkv/result.h>

#include <concepts>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "service/units.h"

namespace poolkv::service {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitFenced = 3;  // Of a daemon that must not be restarted as it is.

// Prints the error for a person, and returns the status to exit with.
int complain(const Error& error);

// A program's command line. Each flag fills a variable, whose value beforehand is its default.
class Flags {
 public:
  using Setter = std::function<Result<>(const std::string& text)>;

  struct Flag {
    std::string name;  // "--flag", or "WORD" for an argument that is known by its position.
    std::string help;
    std::string type;  // Empty for a switch.
    std::string default_text;
    Setter set;
    bool is_list = false;
    bool is_required = false;
    std::string variable;
    bool* is_given = nullptr;
    bool is_for_one_start = false;
    bool may_be_empty = true;

    void required() { is_required = true; }
    void for_one_start() { is_for_one_start = true; }  // So it is refused in a file.
    void never_empty() { may_be_empty = false; }
    void note_if_given(bool& note) { is_given = &note; }
    Flag& or_from(std::string environment_variable);
  };

  Flags(std::string program, std::string summary)
      : program_(std::move(program)), summary_(std::move(summary)) {}

  Flag& add(std::string name, std::string& value, std::string help);
  Flag& add(std::string name, bool& value, std::string help);
  Flag& add(std::string name, std::optional<bool>& value, std::string help);
  Flag& add(std::string name, Duration& value, std::string help);  // "500ms", "30s"

  // One that the program makes if it is missing, so that a slip would go unnoticed.
  Flag& add_folder(std::string name, std::string& path, std::string help);

  // Given several times, or as a list in a file.
  Flag& add_folders(std::string name, std::vector<std::string>& paths, std::string help);
  Flag& add_sizes(std::string name, std::vector<uint64_t>& sizes, std::string help);

  Flag& add_choice(std::string name, std::string& value, std::vector<std::string> choices,
                   std::string help);

  // Given with commas between, or several times.
  Flag& add(std::string name, std::vector<std::string>& values, std::string help);

  template <std::unsigned_integral T>
  Flag& add(std::string name, T& value, std::string help, uint64_t least = 0,
            uint64_t most = std::numeric_limits<T>::max()) {
    return add_number({std::move(name), std::move(help), "N", std::to_string(value)}, least, most,
                      [&value](uint64_t number) { value = static_cast<T>(number); });
  }

  // "256MiB"
  template <std::unsigned_integral T>
  Flag& add_size(std::string name, T& bytes, std::string help) {
    return add_bytes({std::move(name), std::move(help), "SIZE", format_size(bytes)},
                     std::numeric_limits<T>::max(),
                     [&bytes](uint64_t size) { bytes = static_cast<T>(size); });
  }

  // Adds --config: a TOML file whose keys are the flags' names. The command line wins over it.
  void allow_config_file(std::string& path) { config_path_ = &path; }

  // `arguments` are without the program's name. If there is a result, then help or an error has
  // been printed, and the program should exit with that status.
  std::optional<int> parse(const std::vector<std::string>& arguments) const;
  std::optional<int> parse(int argc, char** argv) const { return parse({argv + 1, argv + argc}); }

 private:
  Flag& add_bytes(Flag flag, uint64_t most, std::function<void(uint64_t)> store);
  Flag& add_number(Flag flag, uint64_t least, uint64_t most, std::function<void(uint64_t)> store);

  std::string program_;
  std::string summary_;
  std::vector<Flag> flags_;
  std::string* config_path_ = nullptr;
};

}  // namespace poolkv::service
