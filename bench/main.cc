// poolkv-bench: runs one of the registered commands, prints its report and writes it as JSON.
#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>

#include "base/system.h"
#include "bench/common/command.h"
#include "service/command_line.h"

namespace poolkv::bench {
namespace {

constexpr int kFailed = 1;
constexpr int kWrongAnswers = 3;

class ParserFlags final : public Flags {
 public:
  explicit ParserFlags(CLI::App& parser) : parser_(parser) {}

  void add(const std::string& name, Target target, const std::string& help) override {
    std::visit([&](auto* value) { add_option(name, *value, help); }, target);
  }

  void add_size(const std::string& name, uint64_t* bytes, const std::string& help) override {
    parser_.add_option(name, *bytes, help)
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
        ->type_name("SIZE")
        ->default_str(size_text(*bytes));
  }

  void add_choice(const std::string& name, std::string* value, std::vector<std::string> choices,
                  const std::string& help) override {
    parser_.add_option(name, *value, help)->check(CLI::IsMember(choices))->capture_default_str();
  }

 private:
  void add_option(const std::string& name, bool& value, const std::string& help) {
    parser_.add_flag(name, value, help);
  }

  template <class T>
  void add_option(const std::string& name, T& value, const std::string& help) {
    parser_.add_option(name, value, help)->take_last()->capture_default_str();
  }

  template <class T>
  void add_option(const std::string& name, std::vector<T>& values, const std::string& help) {
    parser_.add_option(name, values, help)->delimiter(',')->capture_default_str();
  }

  CLI::App& parser_;
};

int fail(const Error& error) {
  std::cerr << "poolkv-bench: " << error.message << "\n";
  return kFailed;
}

int run(Command& command, const std::string& json_path) {
  const Result<Report> report = command.run();
  if (!report) {
    return fail(report.error());
  }
  std::cout << command.describe(*report) << std::flush;
  if (!json_path.empty()) {
    if (const Result<> written = write_file(json_path, report->json()); !written) {
      return fail(written.error());
    }
  }
  return report->number("wrong_answers") > 0 ? kWrongAnswers : 0;
}

int parse_and_run(int argc, char** argv) {
  CLI::App parser("Measures poolkv. Exits with 3 if any answer was wrong.", "poolkv-bench");
  parser.require_subcommand(1);
  std::string json_path;
  std::map<std::string, std::unique_ptr<Command>> commands;
  for (const auto& [name, entry] : registry()) {
    CLI::App* subcommand = parser.add_subcommand(name, entry.help);
    ParserFlags flags(*subcommand);
    commands[name] = entry.make();
    commands[name]->declare(flags);
    subcommand->add_option("--json", json_path, "Write the report to this file as JSON");
  }
  try {
    service::parse_command_line(parser, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    return parser.exit(error);
  }
  return run(*commands.at(parser.get_subcommands().front()->get_name()), json_path);
}

}  // namespace
}  // namespace poolkv::bench

int main(int argc, char** argv) {
  poolkv::reserve_standard_streams();
  std::signal(SIGPIPE, SIG_IGN);
  return poolkv::bench::parse_and_run(argc, argv);
}
