#include "owner/daemon/options.h"

#include <fmt/format.h>
#include <grp.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <climits>
#include <fstream>

#include "keeper/messages.h"

namespace poolkv::owner {
namespace {

constexpr unsigned kMaxTransferThreads = 64;
constexpr uint64_t kSmallestDrive = kMiB;
constexpr const char* kBootIdFile = "/proc/sys/kernel/random/boot_id";

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

// Zero if it is not known. No namespace hides it, but some runtimes mount a file of their own over
// it, which tells nothing of the kernel.
uint64_t id_of_kernel() {
  std::string id;
  if (struct statfs system{};
      statfs(kBootIdFile, &system) == 0 && system.f_type == PROC_SUPER_MAGIC) {
    std::ifstream(kBootIdFile) >> id;
  }
  return id.empty() ? 0 : digest_of(id, {}).low;
}

}  // namespace

void add_flags(service::Flags& flags, Options& options) {
  options.machine = host_name();
  service::add_daemon_flags(flags, options.daemon);
  flags.add("--socket", options.socket, "the path of the workers' Unix socket").required();
  flags.add_size("--pool", options.pool_bytes, "how much memory to hold values in").required();
  flags.add("--cache-only", options.cache_only,
            "hold no saved copies, as on a host that only routes");
  flags.add_folders(
      "--disk", options.disk,
      "a folder on a local SSD, to keep saved copies in as well; give it once for each drive");
  flags.add_sizes("--disk-size", options.disk_bytes,
                  "how much room to take in each; or one size for each, in order");
  flags.add_size("--disk-write-limit", options.disk_write_limit,
                 "how much to write to each drive each second, on average; 0 for no limit");
  flags.add_folder(
      "--state-dir", options.state_dir,
      "where to remember the masters' progress, if not $STATE_DIRECTORY or else beside --socket, "
      "or in /var/tmp if that is in memory");
  flags.add("--keeper", options.keeper,
            "poolkv-keeper's socket, if not --socket with .keeper added");
  flags
      .add("--fresh", options.fresh,
           "drop all values that the keeper and the disk hold, and forget the masters' progress")
      .for_one_start();
  flags.add("--restart-at-sigterm", options.restart_at_sigterm,
            "take SIGTERM for SIGUSR2 if the keeper still runs this much later; 0 for never");
  flags.add("--await-keeper", options.await_keeper,
            "how long after its keeper has gone a restart waits for another, before it drains");
  flags.add("--socket-group", options.socket_group, "a group whose members may be workers");
  flags
      .add("--machine", options.machine,
           "owners that share this never count as two copies; by default, nor do any that share a "
           "kernel")
      .note_if_given(options.is_machine_named);
  flags.add("--advertise", options.advertise, "HOST:PORT for other owners, if not --listen");
  flags.add("--cards", options.cards,
            "network cards to spread values over, each an interface's name or IP address");
  flags.add("--encrypt-data", options.encrypt_data,
            "encrypt values on every link, and not only between machines; with =false, for a "
            "private network, on none");
  flags.add_choice("--data-cipher", options.data_cipher, {"aegis", "tls"},
                   "for encrypted values; tls is OpenSSL's AES-GCM, at half the speed");
  flags.add("--no-huge-pages", options.no_huge_pages,
            "do not put the pool in transparent huge pages");
  flags.add("--transfer-threads", options.transfer_threads, "0 chooses by the number of cores", 0,
            kMaxTransferThreads);
  flags.add("--congestion-control", options.congestion_control,
            "TCP's, for values; reno if the kernel refuses it");
  flags.add("--drain-timeout", options.drain_timeout,
            "how long after SIGTERM to move values away; last copies get longer");
  flags.add_size("--scrub-rate", options.scrub_rate,
                 "how much of the pool to verify each second; 0 for none");
  flags.add_choice(
      "--trust-memory", options.trust_memory, {"auto", "yes", "no"},
      "whether views go unverified; auto: if EDAC says that all memory corrects errors");
  flags.add("--edac-dir", options.edac_dir, "where the kernel shows its memory controllers");
}

Result<protocol::OwnerIdentity> identity_of(const Options& options, const net::Address& listening) {
  if (options.machine.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "--machine is empty; name the machine, or leave it out for the host's name"};
  }
  if (options.machine.size() > protocol::kMaxMachineBytes) {
    return Error{ErrorCode::kInvalidArgument, "--machine has over " +
                                                  std::to_string(protocol::kMaxMachineBytes) +
                                                  " bytes; give a shorter name"};
  }
  const uint64_t kernel = id_of_kernel();
  if (kernel == 0 && !options.is_machine_named) {
    return Error{ErrorCode::kInvalidArgument,
                 std::string("cannot tell which owners share this machine, since ") + kBootIdFile +
                     " cannot be read, or is not the kernel's own; give --machine"};
  }
  std::string address = options.advertise;
  if (address.empty()) {
    address = listening.is_wildcard() ? host_name() + ":" + std::to_string(listening.port())
                                      : listening.text();
  }
  // Resolved here, once: an address belongs to one incarnation, and peers never wait for a name.
  const auto parts = net::split_typed_address(address);
  const Result<net::Address> resolved = parts ? net::resolve_address(address) : parts.error();
  if (!resolved) {
    return Error{resolved.error().code, "--advertise: " + resolved.error().message};
  }
  if (!options.advertise.empty() && (resolved->port() == 0 || resolved->is_wildcard())) {
    return Error{ErrorCode::kInvalidArgument,
                 "--advertise: nobody can dial " + address + "; give this host's IP and port"};
  }
  // Debian gives a host's own name a loopback address.
  if (resolved->is_loopback() && !listening.is_loopback() && !net::parse_address(address)) {
    return Error{ErrorCode::kInvalidArgument,
                 address + " stands for " + resolved->text() +
                     " here, which other owners cannot reach; give --advertise this host's IP"};
  }
  return protocol::OwnerIdentity{.name = options.daemon.name,
                                 .machine = options.machine,
                                 .address = resolved->text(),
                                 .pool_bytes = options.pool_bytes,
                                 .zone = options.daemon.zone,
                                 .is_cache_only = options.cache_only,
                                 .kernel = kernel,
                                 .is_machine_named = options.is_machine_named};
}

Result<std::vector<DriveOptions>> drive_options(const Options& options) {
  const auto refusal = [](std::string text) {
    return Error{ErrorCode::kInvalidArgument, std::move(text)};
  };
  const std::vector<uint64_t>& sizes = options.disk_bytes;
  if (options.disk.empty() || options.disk == std::vector<std::string>{""}) {
    if (std::ranges::count(sizes, 0) != std::ssize(sizes)) {
      return refusal("--disk-size needs --disk, the folder");
    }
    return std::vector<DriveOptions>();
  }
  if (sizes.empty() || std::ranges::min(sizes) < kSmallestDrive ||
      std::ranges::max(sizes) > kLargestDrive) {
    return refusal("--disk needs a --disk-size of at least " +
                   service::format_size(kSmallestDrive) + ", and below " +
                   service::format_size(kLargestDrive + kDiskPageBytes));
  }
  if (sizes.size() > 1 && sizes.size() != options.disk.size()) {
    return refusal(
        fmt::format("--disk-size has {} sizes, and --disk has {} folders; give one size for all, "
                    "or one for each",
                    sizes.size(), options.disk.size()));
  }
  if (options.disk.size() > kMostDrives) {
    return refusal(fmt::format("--disk takes at most {} folders", kMostDrives));
  }
  if (options.cache_only) {
    return refusal("--cache-only holds no saved copies, so a --disk would stay empty");
  }
  std::vector<DriveOptions> drives;
  for (const DriveId id : drive_ids(options.disk.size())) {
    const std::string& folder = options.disk[raw(id)];
    if (folder.empty()) {
      return refusal("--disk has an empty name among its folders");
    }
    if (std::ranges::count(options.disk, folder) > 1) {
      return refusal("--disk has " + folder + " twice; list each folder once");
    }
    drives.push_back(
        {folder, options.daemon.name, sizes[raw(id) % sizes.size()], id, options.fresh});
  }
  return drives;
}

std::string keeper_socket(const Options& options) {
  return options.keeper.empty() ? keeper::socket_beside(options.socket) : options.keeper;
}

Result<GatewayOptions> gateway_options(const Options& options) {
  GatewayOptions gateway{.socket_path = options.socket, .spin = options.daemon.spin};
  if (!options.socket_group.empty()) {
    const group* found = getgrnam(options.socket_group.c_str());
    if (found == nullptr) {
      return Error{ErrorCode::kInvalidArgument, "--socket-group: there is no group '" +
                                                    options.socket_group + "'; create it first"};
    }
    gateway.group = found->gr_gid;
  }
  return gateway;
}

}  // namespace poolkv::owner
