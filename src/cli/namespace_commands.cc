#include <fmt/format.h>

#include "admin/clear.h"
#include "admin/json.h"
#include "admin/namespaces.h"
#include "cli/commands.h"
#include "cli/status_text.h"

namespace poolkv::cli {
namespace {

struct NamespaceArguments {
  std::string verb;
  std::string name;
  bool has_name = false;  // The default namespace's is empty.
  std::string quota;
  bool has_quota = false;
  std::string pin_quota;
  bool has_pin_quota = false;
  bool as_json = false;
  Duration patience = 30s;
};

Error misuse(std::string why) {
  return {ErrorCode::kInvalidArgument, std::move(why)};
}

Result<uint64_t> parse_quota(const std::string& text, bool is_given) {
  if (!is_given || text == "none") {
    return protocol::kNoQuota;
  }
  const Result<uint64_t> bytes = service::parse_size(text);
  return bytes ? bytes : misuse(bytes.error().message + ", or `none` to lift the quota");
}

Result<> check_arguments(const NamespaceArguments& given) {
  if (given.verb != "list" && given.verb != "set" && given.verb != "clear" &&
      given.verb != "remove") {
    return misuse("'" + given.verb +
                  "' is no verb for namespaces; give `list`, `set`, `clear` or `remove`");
  }
  if (given.has_name == (given.verb == "list")) {
    return misuse(given.has_name ? "`list` takes no name"
                                 : "say which namespace; the default one's name is \"\"");
  }
  if ((given.has_quota || given.has_pin_quota) != (given.verb == "set")) {
    return misuse("`set` needs --quota or --pin-quota, and nothing else takes them");
  }
  const std::string fault = protocol::fault_of_namespace_name(given.name);
  return fault.empty() ? Result<>() : misuse(fault);
}

Result<> list_namespaces(const admin::Access& access, const NamespaceArguments& given) {
  Result<admin::FleetStatus> status = fetch_fresh_status(access, given.patience);
  if (!status) {
    return status.error();
  }
  if (status->leaderless_shards > 0) {
    remark(fmt::format("{} shards have no leader, and are not counted", status->leaderless_shards));
  }
  std::erase_if(status->namespaces, [&](const protocol::NamespaceStatus& space) {
    return given.has_name && space.entry.name != given.name;
  });
  fmt::print("{}", given.as_json ? admin::to_json(status->namespaces) + "\n"
                                 : namespaces_text(status->namespaces));
  return {};
}

Result<> set_namespace(const admin::Access& access, const NamespaceArguments& given) {
  const Result<uint64_t> quota = parse_quota(given.quota, given.has_quota);
  const Result<uint64_t> pin_quota = parse_quota(given.pin_quota, given.has_pin_quota);
  if (!quota || !pin_quota) {
    return quota ? pin_quota.error() : quota.error();
  }
  const protocol::QuotaChange change{given.has_quota, *quota, given.has_pin_quota, *pin_quota};
  const Result<> done = admin::set_quotas(access, given.name, change, given.patience);
  return done ? list_namespaces(access, given) : done;
}

Result<> end_values(const admin::Access& access, const NamespaceArguments& given) {
  using enum protocol::Action;
  const Result<bool> was_there =
      admin::clear_namespace(access, given.verb == "clear" ? kClearNamespace : kRemoveNamespace,
                             given.name, given.patience);
  if (was_there && !*was_there) {
    fmt::print("There is no namespace named '{}', and no host serves any value of one.\n",
               given.name);
  }
  return was_there ? Result<>() : was_there.error();
}

}  // namespace

int namespaces(Flags& flags, const Arguments& arguments) {
  NamespaceArguments given;
  flags
      .add("VERB", given.verb,
           "`list`; `set` its quotas; `clear`, which ends all its values; or `remove`, which also "
           "forgets it")
      .required();
  flags.add("NAME", given.name, "the namespace, or \"\" for the default one")
      .note_if_given(given.has_name);
  flags
      .add("--quota", given.quota,
           "a SIZE beyond which its values are evicted first, or `none`; a value counts once, "
           "however many copies it has")
      .note_if_given(given.has_quota);
  flags.add("--pin-quota", given.pin_quota, "a SIZE beyond which its pins are refused, or `none`")
      .note_if_given(given.has_pin_quota);
  flags.add("--json", given.as_json, "print JSON");
  flags.add("--timeout", given.patience, "how long to wait for the masters and the owners");
  return with_fleet(flags, arguments, [&](const admin::Access& access) {
    if (Result<> checked = check_arguments(given); !checked) {
      return checked;
    }
    if (given.verb == "clear" || given.verb == "remove") {
      return end_values(access, given);
    }
    return given.verb == "set" ? set_namespace(access, given) : list_namespaces(access, given);
  });
}

}  // namespace poolkv::cli
