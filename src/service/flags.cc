#include "service/flags.h"

#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>

#include "base/check.h"
#include "service/command_line.h"
#include "service/config_file.h"
#include "service/log_sink.h"

namespace poolkv::service {
namespace {

Error usage_error(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

template <class T>
Flags::Setter parsed_by(Result<T> (*parse)(std::string_view), auto& value) {
  return [parse, &value](const std::string& text) -> Result<> {
    const Result<T> parsed = parse(text);
    if (!parsed) {
      return parsed.error();
    }
    value = *parsed;
    return {};
  };
}

Result<bool> parse_switch(std::string_view text) {
  if (text != "true" && text != "false") {
    return usage_error("'" + std::string(text) + "' is neither true nor false");
  }
  return text == "true";
}

// Only an odd one is looked for, since a disk may hang.
Result<> check_folder(const std::string& text) {
  const bool is_odd = text.starts_with('~') || text.find(',') != std::string::npos;
  if (std::error_code unknown; is_odd && !std::filesystem::exists(text, unknown)) {
    return usage_error("give one folder, in full, with no ',' or '~'; or make '" + text +
                       "' first, if that is its name");
  }
  return {};
}

CLI::Option* declare(CLI::App& app, const Flags::Flag& flag) {
  if (flag.type.empty()) {
    return app.add_flag(flag.name)->description(flag.help);
  }
  CLI::Option* option = app.add_option(flag.name)->type_name(flag.type);
  option->description(flag.help + (flag.is_required ? " (required)" : ""));
  option->envname(flag.variable);
  option->default_str(flag.is_required ? "" : flag.default_text);
  return flag.is_list ? option->take_all() : option->take_last();
}

Result<> assign(const Flags::Flag& flag, const std::vector<std::string>& texts) {
  const bool is_blank = texts.empty() || (flag.name.starts_with("--") && texts.back().empty());
  if (is_blank && flag.is_required) {
    return usage_error(flag.name + " is required: " + flag.help);
  }
  if (is_blank && !texts.empty() && !flag.may_be_empty) {
    return usage_error(flag.name + " is empty; give it a value, or leave it out");
  }
  if (flag.is_given != nullptr) {
    *flag.is_given = !texts.empty();
  }
  for (const std::string& text : texts) {
    if (const Result<> done = flag.set(text); !done) {
      return usage_error(flag.name + ": " + done.error().message);
    }
  }
  return {};
}

// Empty if a file may give the flag this value.
std::string_view misfit(const Flags::Flag& flag, const ConfigValue& value) {
  if (!flag.is_list && value.texts.size() != 1) {
    return "takes one value, and no list";
  }
  if (value.is_boolean && !flag.type.empty()) {
    return "is no switch; give it a value, or leave it out";
  }
  if (flag.is_for_one_start && value.texts.front() != "false") {
    return "would act at every start; give it once, on the command line";
  }
  return {};
}

Result<> assign_all(const std::vector<Flags::Flag>& flags, const CLI::App& app,
                    const std::string& config_path) {
  Result<Config> config = config_path.empty() ? Config() : read_config_file(config_path);
  if (!config) {
    return config.error();
  }
  for (const auto& [name, value] : *config) {
    const auto flag = std::ranges::find(flags, name, &Flags::Flag::name);
    if (flag == flags.end()) {
      return usage_error(config_path + ": unknown key '" + name.substr(2) +
                         "'; the keys are the flags that --help lists");
    }
    if (const std::string_view why = misfit(*flag, value); !why.empty()) {
      return usage_error(fmt::format("{}: '{}' {}", config_path, name.substr(2), why));
    }
  }
  for (const Flags::Flag& flag : flags) {
    const std::vector<std::string>& given = app.get_option(flag.name)->results();
    if (auto done = assign(flag, given.empty() ? (*config)[flag.name].texts : given); !done) {
      return done;
    }
  }
  return {};
}

}  // namespace

int complain(const Error& error) {
  if (has_log_sink()) {
    limit_last_words();
  }
  std::cerr << program_invocation_short_name << ": " << error.message << '\n';
  alarm(0);  // They are said, and the rest of the exit may take its time.
  return error.code == ErrorCode::kInvalidArgument ? kExitUsage : kExitFailure;
}

Flags::Flag& Flags::Flag::or_from(std::string environment_variable) {
  variable = std::move(environment_variable);
  help += ", or set $" + variable;
  return *this;
}

Flags::Flag& Flags::add(std::string name, std::string& value, std::string help) {
  const Setter set = [&value](const std::string& text) {
    value = text;
    return Result<>();
  };
  return flags_.emplace_back(Flag{std::move(name), std::move(help), "TEXT", value, set});
}

Flags::Flag& Flags::add_folder(std::string name, std::string& path, std::string help) {
  const Setter set = [&path](const std::string& text) {
    path = text;
    return check_folder(text);
  };
  return flags_.emplace_back(Flag{std::move(name), std::move(help), "FOLDER", path, set});
}

Flags::Flag& Flags::add_folders(std::string name, std::vector<std::string>& paths,
                                std::string help) {
  const Setter set = [&paths](const std::string& text) {
    paths.push_back(text);
    return check_folder(text);
  };
  return flags_.emplace_back(Flag{std::move(name), std::move(help), "FOLDER", "", set, true});
}

Flags::Flag& Flags::add_sizes(std::string name, std::vector<uint64_t>& sizes, std::string help) {
  return add_bytes(
      {.name = std::move(name), .help = std::move(help), .type = "SIZE", .is_list = true},
      UINT64_MAX, [&sizes](uint64_t size) { sizes.push_back(size); });
}

Flags::Flag& Flags::add_choice(std::string name, std::string& value,
                               std::vector<std::string> choices, std::string help) {
  std::string type;
  for (const std::string& choice : choices) {
    type += (type.empty() ? "" : "|") + choice;
  }
  const Setter set = [&value, type,
                      choices = std::move(choices)](const std::string& text) -> Result<> {
    if (std::ranges::count(choices, text) == 0) {
      return usage_error("'" + text + "' is none of " + type);
    }
    value = text;
    return {};
  };
  return flags_.emplace_back(Flag{std::move(name), std::move(help), type, value, set});
}

Flags::Flag& Flags::add(std::string name, bool& value, std::string help) {
  return flags_.emplace_back(
      Flag{std::move(name), std::move(help), "", "", parsed_by(parse_switch, value)});
}

Flags::Flag& Flags::add(std::string name, std::optional<bool>& value, std::string help) {
  return flags_.emplace_back(
      Flag{std::move(name), std::move(help), "", "", parsed_by(parse_switch, value)});
}

Flags::Flag& Flags::add(std::string name, Duration& value, std::string help) {
  return flags_.emplace_back(Flag{std::move(name), std::move(help), "TIME", format_duration(value),
                                  parsed_by(parse_duration, value)});
}

Flags::Flag& Flags::add(std::string name, std::vector<std::string>& values, std::string help) {
  const Setter set = [&values](const std::string& text) {
    std::ranges::copy(CLI::detail::split(text, ','), std::back_inserter(values));
    return Result<>();
  };
  return flags_.emplace_back(Flag{std::move(name), std::move(help), "A,B,...", "", set, true});
}

Flags::Flag& Flags::add_bytes(Flag flag, uint64_t most, std::function<void(uint64_t)> store) {
  flag.set = [=](const std::string& text) -> Result<> {
    const Result<uint64_t> size = parse_size(text);
    if (!size || *size > most) {
      return size ? usage_error("must be less than " + format_size(most)) : size.error();
    }
    store(*size);
    return {};
  };
  return flags_.emplace_back(std::move(flag));
}

Flags::Flag& Flags::add_number(Flag flag, uint64_t least, uint64_t most,
                               std::function<void(uint64_t)> store) {
  flag.set = [=](const std::string& text) -> Result<> {
    const std::optional<uint64_t> number = parse_number(text);
    if (!number || *number < least || *number > most) {
      return usage_error("'" + text + "' is not a number from " + std::to_string(least) + " to " +
                         std::to_string(most));
    }
    store(*number);
    return {};
  };
  return flags_.emplace_back(std::move(flag));
}

std::optional<int> Flags::parse(const std::vector<std::string>& arguments) const {
  CLI::App app(summary_, program_);
  app.set_version_flag("--version", "poolkv " POOLKV_VERSION);
  if (config_path_ != nullptr) {
    app.add_option("--config", *config_path_, "a TOML file with any of these flags as its keys");
  }
  for (const Flag& flag : flags_) {
    declare(app, flag);
  }
  try {
    parse_command_line(app, arguments);
  } catch (const CLI::Success& help) {
    // Beside other words it may be a script's key, and nothing has been done with that.
    const int status = app.exit(help);
    return arguments.size() == 1 ? status : kExitUsage;
  } catch (const CLI::ParseError& error) {
    return complain(usage_error(error.what() + ("; see `" + program_ + " --help`")));
  }
  if (const Result<> done = assign_all(flags_, app, config_path_ != nullptr ? *config_path_ : "");
      !done) {
    return complain(done.error());
  }
  return std::nullopt;
}

}  // namespace poolkv::service
