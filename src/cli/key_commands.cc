#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <poolkv/client.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iostream>

#include "base/system.h"
#include "cli/commands.h"
#include "cli/local/cluster.h"
#include "client/attach/handshake.h"

namespace poolkv::cli {
namespace {

Result<> check_fleet(const std::string& socket, protocol::FleetId wanted, Duration timeout) {
  if (wanted == protocol::FleetId{}) {
    return {};
  }
  client::Deadline deadline(timeout);
  const Result<client::Handover> owner = client::shake_hands(socket, deadline);
  if (!owner) {
    return owner.error();
  }
  if (const protocol::FleetId found = fleet_id(owner->settings); found != wanted) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("the owner at {} is of another fleet, {}; --fleet or $POOLKV_FLEET "
                             "asks for {}",
                             socket, admin::name_of(found), admin::name_of(wanted))};
  }
  return {};
}

// What the four commands have in common.
struct KeyCommand {
  explicit KeyCommand(Flags& flags) : flags_(flags), fleet_(flags) {
    flags.add("KEY", key, "1 to 1024 bytes").required();
    flags.add("--socket", socket_, "the socket of this host's owner").or_from("POOLKV_SOCKET");
    flags.add("--dir", dir_, "or else the folder of a cluster that `poolkv up` started")
        .never_empty();
    flags.add("--namespace", options_.namespace_name, "the key's, if not the default one");
    flags.add("--timeout", timeout, "how long to wait");
  }

  int run(const Arguments& arguments, const std::function<int(Client&)>& body) const {
    if (const auto status = flags_.parse(arguments)) {
      return *status;
    }
    Result<Client> client = connect();
    return client ? body(*client) : complain(client.error());
  }

  template <class T>
  int report_absence(const Result<std::optional<T>>& answer) const {
    if (!answer) {
      return complain(answer.error());
    }
    remark("not found: " + key);
    return kExitNotFound;
  }

  std::string key;
  Duration timeout = kDefaultTimeout;

 private:
  Result<Client> connect() const {
    if (dir_.empty() && socket_.empty()) {
      return Error{ErrorCode::kInvalidArgument,
                   "say which owner, with --socket, $POOLKV_SOCKET or --dir"};
    }
    return dir_.empty() ? connect_to(socket_) : connect_in_dir();
  }

  // The check comes first, since to connect may make a namespace.
  Result<Client> connect_to(const std::string& socket) const {
    const Result<protocol::FleetId> wanted = fleet_.id();
    const Result<> checked = wanted ? check_fleet(socket, *wanted, timeout) : wanted.error();
    return checked ? Client::connect(socket, options_, timeout) : checked.error();
  }

  // Any owner that is up will do. A socket that names none of them is another cluster's, left in
  // the environment.
  Result<Client> connect_in_dir() const {
    const Result<local::Cluster> cluster = local::read_cluster(dir_);
    if (!cluster) {
      return cluster.error();
    }
    if (std::ranges::count(cluster->owners, socket_, &local::Node::socket) > 0) {
      return connect_to(socket_);
    }
    Result<Client> client = Error{ErrorCode::kSystem, "the cluster in " + dir_ + " has no owners"};
    for (auto owner = cluster->owners.begin(); !client && owner != cluster->owners.end(); ++owner) {
      client = connect_to(owner->socket);
    }
    return client;
  }

  Flags& flags_;
  FleetIdFlag fleet_;
  std::string socket_;
  std::string dir_;
  ConnectOptions options_;
};

// Opening /dev/stdin would start a file again from its beginning.
Result<std::string> read_file(const std::string& path, size_t limit) {
  const Fd file(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return errno_error("cannot read " + path);
  }
  std::string bytes;
  std::string piece(kMiB, '\0');
  bytes.reserve(limit + piece.size());  // Only the pages that the value fills take memory.
  while (bytes.size() <= limit) {
    const ssize_t count = read(file.get(), piece.data(), piece.size());
    if (count < 0 && errno == EAGAIN) {
      pollfd readable{file.get(), POLLIN};
      poll(&readable, 1, -1);
      continue;
    }
    if (count < 0) {
      return errno_error("cannot read " + path);
    }
    if (count == 0) {
      return bytes;
    }
    bytes.append(piece, 0, count);
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("{} is too large for a value, which may have {} bytes at most; split "
                           "it over several keys",
                           path, limit)};
}

Result<> write_file(const std::string& path, ByteSpan bytes) {
  std::ofstream file;
  if (path != "-") {
    file.open(path, std::ios::binary);
  }
  std::ostream& out = path == "-" ? std::cout : file;
  return out << as_text(bytes) << std::flush ? Result<>() : errno_error("cannot write " + path);
}

}  // namespace

int put(Flags& flags, const Arguments& arguments) {
  KeyCommand command(flags);
  std::string path;
  PutOptions options;  // poolkv/types.h explains its switches.
  flags.add("FILE", path, "the value, or - for standard input").required();
  flags.add("--pin", options.pin, "never evict the value");
  flags.add("--if-absent", options.if_absent, "leave a value that is already there");
  return command.run(arguments, [&](Client& client) {
    const Result<Limits> limits = client.limits(command.timeout);
    const auto value = limits ? read_file(path, limits->max_value_bytes) : limits.error();
    return exit_status(value ? client.put(command.key, as_bytes(*value), options, command.timeout)
                             : value.error());
  });
}

int get(Flags& flags, const Arguments& arguments) {
  KeyCommand command(flags);
  std::string path = "-";
  flags.add("FILE", path, "where to write the value, or - for standard output");
  return command.run(arguments, [&](Client& client) {
    const Result<Limits> limits = client.limits(command.timeout);
    if (!limits) {
      return exit_status(Result<>(limits.error()));
    }
    // A copy is verified, and a view is not. Only the pages that the value fills take memory.
    const auto memory = std::make_unique_for_overwrite<std::byte[]>(limits->max_value_bytes);
    const Scatter buffer{{memory.get(), limits->max_value_bytes}};
    const Key key = command.key;
    const auto size = client.get_many_into({&key, 1}, {&buffer, 1}, command.timeout).front();
    return size && *size ? exit_status(write_file(path, buffer[0].first(**size)))
                         : command.report_absence(size);
  });
}

int erase(Flags& flags, const Arguments& arguments) {
  KeyCommand command(flags);
  return command.run(arguments, [&](Client& client) {
    return exit_status(client.delete_(command.key, command.timeout));
  });
}

int where(Flags& flags, const Arguments& arguments) {
  KeyCommand command(flags);
  return command.run(arguments, [&](Client& client) {
    const auto found = client.where(command.key, command.timeout);
    if (!found || !*found) {
      return command.report_absence(found);
    }
    const Placement& placement = **found;
    fmt::print("owners: {}\nsize:   {}\npinned: {}\ndigest: {}\n", fmt::join(placement.owners, " "),
               placement.size, placement.pinned ? "yes" : "no", placement.digest);
    return 0;
  });
}

}  // namespace poolkv::cli
