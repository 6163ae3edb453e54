#include <fmt/core.h>

#include <algorithm>
#include <iostream>

#include "base/system.h"
#include "cli/commands.h"

namespace poolkv::cli {
namespace {

struct Command {
  std::string_view name;
  std::string_view summary;
  int (*run)(Flags&, const Arguments&);
};

constexpr Command kCommands[] = {
    {"up", "Start a cluster on this machine", up},
    {"down", "Stop that cluster", down},
    {"put", "Save a file's bytes under a key", put},
    {"get", "Write a key's value to a file or to standard output", get},
    {"delete", "Delete a key", erase},
    {"where", "Tell which owners hold a key's value", where},
    {"status", "Show the fleet's health, fill and hit ratio", status},
    {"wait", "Wait until the fleet is healthy, and a node is live", wait},
    {"events", "Follow evictions, losses, fences and repairs, as JSON lines", events},
    {"namespace", "List the namespaces, or clear, remove or bound one", namespaces},
    {"upgrade", "Show how far a rolling upgrade has come, or finish it", upgrade},
    {"drain", "Move an owner's values away, so that it can leave", drain},
    {"remove", "Fence an owner that is gone for good", remove_owner},
    {"add-master", "Take a new master into the fleet", add_master},
    {"remove-master", "Move a master's replicas away, and forget it", remove_master},
    {"recover", "Let a restarted master go on without nodes that are gone for good", recover},
    {"reclaim-disks", "Let owners take back their disks' values after a power cut", reclaim_disks},
    {"erase-disks", "Let owners empty and use the disks of a former fleet", erase_disks},
    {"credentials", "Make a new fleet's TLS credentials", credentials},
};

std::string overview() {
  std::string text = "A replicated shared-memory store for KV-cache blocks.\n\nCommands:\n";
  for (const Command& command : kCommands) {
    text += fmt::format("  {:<15}{}\n", command.name, command.summary);
  }
  return text + "\n`poolkv COMMAND --help` lists a command's flags.\n";
}

int run(Arguments arguments) {
  if (arguments.empty()) {
    std::cerr << overview();
    return service::kExitUsage;
  }
  const std::string name = arguments.front();
  if (name == "--help" || name == "-h" || name == "--version") {
    return Flags("poolkv COMMAND", overview()).parse({name}).value_or(0);
  }
  const auto* command = std::ranges::find(kCommands, name, &Command::name);
  if (command == std::end(kCommands)) {
    return complain({ErrorCode::kInvalidArgument,
                     "'" + name + "' is not a command; `poolkv --help` lists them"});
  }
  arguments.erase(arguments.begin());
  Flags flags("poolkv " + name, std::string(command->summary));
  return command->run(flags, arguments);
}

// A command whose output was lost has not succeeded.
int run_and_flush(Arguments arguments) {
  try {
    const int status = run(std::move(arguments));
    const bool is_written = std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
    return is_written || status != 0 ? status : complain(errno_error("cannot write the output"));
  } catch (const std::system_error& error) {
    return complain({ErrorCode::kSystem, error.what()});
  }
}

}  // namespace
}  // namespace poolkv::cli

int main(int argc, char** argv) {
  poolkv::reserve_standard_streams();
  return poolkv::cli::run_and_flush({argv + 1, argv + argc});
}
