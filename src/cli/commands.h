// The tool's commands. Each declares its flags, parses its arguments and returns its exit status.
#pragma once

#include <iostream>

#include "admin/status.h"
#include "service/flags.h"

namespace poolkv::cli {

using service::complain;
using service::Flags;
using Arguments = std::vector<std::string>;

// So that a script can tell "no such key" from a failure.
inline constexpr int kExitNotFound = 3;

// cluster_commands.cc
int up(Flags& flags, const Arguments& arguments);
int down(Flags& flags, const Arguments& arguments);
int credentials(Flags& flags, const Arguments& arguments);

// key_commands.cc
int put(Flags& flags, const Arguments& arguments);
int get(Flags& flags, const Arguments& arguments);
int erase(Flags& flags, const Arguments& arguments);
int where(Flags& flags, const Arguments& arguments);

// watch_commands.cc
int status(Flags& flags, const Arguments& arguments);
int wait(Flags& flags, const Arguments& arguments);
int events(Flags& flags, const Arguments& arguments);

// member_commands.cc
int drain(Flags& flags, const Arguments& arguments);
int remove_owner(Flags& flags, const Arguments& arguments);
int add_master(Flags& flags, const Arguments& arguments);
int remove_master(Flags& flags, const Arguments& arguments);

// namespace_commands.cc
int namespaces(Flags& flags, const Arguments& arguments);

// recovery_commands.cc
int recover(Flags& flags, const Arguments& arguments);
int reclaim_disks(Flags& flags, const Arguments& arguments);
int erase_disks(Flags& flags, const Arguments& arguments);

// upgrade_commands.cc
int upgrade(Flags& flags, const Arguments& arguments);

// On standard error. Unlike fmt::print, it goes on if that cannot be written.
inline void remark(std::string_view text) {
  std::cerr << "poolkv: " + std::string(text) + "\n";
}

inline int exit_status(const Result<>& result) {
  return result ? 0 : complain(result.error());
}

Result<protocol::FleetId> parse_fleet_id(std::string_view flag, const std::string& text);

class FleetIdFlag {
 public:
  explicit FleetIdFlag(Flags& flags);

  // Once it has been parsed. Zero if any fleet will do.
  Result<protocol::FleetId> id() const;

 private:
  std::string text_;
};

// The flags that say how to reach the masters.
class FleetFlags {
 public:
  explicit FleetFlags(Flags& flags);

  // Once they have been parsed.
  Result<> run(const std::function<Result<>(const admin::Access&)>& body) const;
  Result<protocol::FleetId> fleet_id() const { return fleet_.id(); }

 private:
  std::string dir_;
  std::vector<std::string> masters_;
  std::string credentials_;
  FleetIdFlag fleet_;
};

// For the commands that talk to the masters: adds those flags, parses, and runs `body`.
int with_fleet(Flags& flags, const Arguments& arguments,
               const std::function<Result<>(const admin::Access&)>& body);

// Owners report at intervals. What was done just before this call shows all the same.
Result<admin::FleetStatus> fetch_fresh_status(const admin::Access& access, Duration patience);

}  // namespace poolkv::cli
