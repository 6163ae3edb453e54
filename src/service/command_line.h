#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <string>
#include <utility>
#include <vector>

namespace poolkv::service {

// Does what `app.parse` does, and throws what it throws. But CLI11 alone reads `--flag=` as
// `--flag`, and takes any next word for the value, so a script's empty variable would swallow it.
// It also takes any word that begins with `-h` for a call for help, and so would succeed with a key
// like that, and do nothing.
inline void parse_command_line(CLI::App& app, const std::vector<std::string>& arguments) {
  const auto chosen = app.get_subcommands(
      [&](CLI::App* command) { return !arguments.empty() && command->check_name(arguments[0]); });
  const CLI::App& command = chosen.empty() ? app : *chosen.front();
  const auto flag_in = [&](const std::string& word) {
    return word.starts_with("--") ? command.get_option_no_throw(word.substr(0, word.find('=')))
                                  : nullptr;
  };

  const bool has_one_word = arguments.size() == chosen.size() + 1;
  bool is_value = false;
  std::vector<std::string> words;
  const auto end_of_flags = std::ranges::find(arguments, "--");
  for (auto word = arguments.begin(); word != end_of_flags; ++word) {
    const bool asks_alone = has_one_word && (*word == "-h" || *word == "--version");
    if (!std::exchange(is_value, false) && !asks_alone &&
        (word->starts_with("-h") || word->starts_with("--version") ||
         word->starts_with("--help="))) {
      throw CLI::ValidationError(*word,
                                 "write -h or --version alone, or put -- before such a word");
    }
    words.push_back(*word);
    const CLI::Option* flag = flag_in(*word);
    if (flag == nullptr) {
      continue;
    }
    const std::string name = flag->get_name();
    const bool is_switch = flag->get_items_expected_max() == 0;
    is_value = *word == name && !is_switch;
    if (*word == name + "=") {
      if (is_switch) {
        throw CLI::ValidationError(name, "'' is neither true nor false");
      }
      words.back() = name;
      words.emplace_back();
    } else if (const auto next = word + 1; is_value && next != arguments.end() &&
                                           (next == end_of_flags || flag_in(*next) != nullptr)) {
      throw CLI::ValidationError(name,
                                 "it has no value; if '" + *next + "' is that, join them by =");
    }
  }
  words.insert(words.end(), end_of_flags, arguments.end());
  std::ranges::reverse(words);
  app.parse(words);
}

}  // namespace poolkv::service
