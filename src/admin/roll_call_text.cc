#include "admin/roll_call_text.h"

#include <fmt/format.h>

#include "base/names.h"
#include "base/text.h"

namespace poolkv::admin {

std::string sentence_for(const protocol::RollCall& call) {
  const auto& [masters, owners, objectors] = call.awaited;
  std::vector<std::string> parts;
  if (!masters.empty()) {
    parts.push_back("the masters " + some_of(masters));
  }
  if (!owners.empty()) {
    parts.push_back("the owners " + some_of(owners));
  }
  if (!objectors.empty()) {
    parts.push_back(fmt::format("a disk with what the owners {} have seen", some_of(objectors)));
  }
  std::string advice = "start every master on its own disk";
  if (call.can_be_excused) {
    advice = fmt::format(
        "bring them back, or only if they are gone for good run `{}` on each waiting master's host",
        command_for(call.awaited));
  } else if (!masters.empty()) {
    advice += ", and list in --masters no name that was never added";
  }
  if (!owners.empty()) {
    advice +=
        ". Owners that run may be cut off, or lack a master's new address: correct `masters` in "
        "their --config files, and do not restart them";
  }
  return fmt::format("the roll call of {} waits for {}; {}", call.master, fmt::join(parts, " and "),
                     advice);
}

std::string command_for(const protocol::Awaited& awaited) {
  const auto flag = [](std::string_view name, const std::vector<std::string>& values) {
    return values.empty()
               ? ""
               : fmt::format(" {} {}", name, shell_word(fmt::to_string(fmt::join(values, ","))));
  };
  return "poolkv recover --data-dir DIR" + flag("--without", awaited.masters) +
         flag("--without-owners", awaited.owners);
}

}  // namespace poolkv::admin
