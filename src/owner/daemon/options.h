#pragma once

#include "net/io/address.h"
#include "owner/core/integrity/scrubber.h"
#include "owner/disk/file_drive.h"
#include "owner/ipc/gateway.h"
#include "pool/edac.h"
#include "service/daemon.h"

namespace poolkv::owner {

struct Options {
  service::DaemonOptions daemon{.listen = "127.0.0.1:7200", .http = "127.0.0.1:9200"};
  std::string machine;
  bool is_machine_named = false;
  std::string advertise;
  // Gives a restore the rate of all these cards together, and outlives any but the last. Empty,
  // since only an operator knows which cards are meant for values. Name them on a host that has
  // several. See journal/several-cards.md.
  std::vector<std::string> cards;
  std::string socket;
  std::string socket_group;
  uint64_t pool_bytes = 0;
  // Holds no saved copies, so that its host can come and go without any repair; there is no other
  // gain to measure. Off, since its pool then adds nothing to the fleet's room. Turn it on for a
  // host that only routes. See journal/routers.md.
  bool cache_only = false;
  // Keeps blocks for an hour instead of a minute, which took the agents' hits from 58% to 95%. Off,
  // since it wears out a drive, and leaves values on it. Turn it on where hosts have a local SSD.
  // See journal/disk-tier.md.
  std::vector<std::string> disk;     // A folder on each drive.
  std::vector<uint64_t> disk_bytes;  // One for all, or one for each.
  // What a drive of 7.68 TB endures, if it is rated for three writes a day.
  uint64_t disk_write_limit = 256 * kMiB;
  std::string state_dir;
  std::string keeper;
  bool fresh = false;
  // Lets a pod be replaced without moving its pool, where SIGTERM is the only signal. Off, since a
  // machine that shuts down sends SIGTERM too, and must drain. Turn it on only where the keeper is
  // sure to be stopped within this time then, as the chart's is. See journal/keeping-the-pool.md.
  Duration restart_at_sigterm{};
  // Lets one command restart both the keeper and the owner. Off, since it delays the drain where a
  // keeper's end is the only sign of a shutdown, as in the chart. Turn it on where a stop has a
  // signal of its own, as in the package. See journal/bugs/623-a-restart-of-both-units.md.
  Duration await_keeper{};
  // Keeps the kernel from gathering the pool into huge pages; no gain from that was measured. Off,
  // since small pages cost a pool of 64 GB with 24 workers 2.9 GiB more instead of 65 MiB, and the
  // first read of a MiB 48 µs instead of 8. Turn it on if huge pages trouble a host's kernel. See
  // journal/pool-memory.md.
  bool no_huge_pages = false;
  // Keeps somebody on the network's path from reading or changing values. It takes a fifth or more
  // from the bytes that a core moves. So unless it is given, only links that leave the machine are
  // encrypted. See journal/sealing.md.
  std::optional<bool> encrypt_data;
  // "tls" keeps values in TLS, whose AES-GCM is an approved cipher. Not the default, since it
  // halves the bytes that a core moves, and its links cannot be lent. Choose it where a rule
  // demands such a cipher. See journal/sealing.md.
  std::string data_cipher = "aegis";
  std::string congestion_control = "cubic";
  unsigned transfer_threads = 0;
  Duration drain_timeout = 60s;
  uint64_t scrub_rate = kDefaultScrubRate;
  std::string trust_memory = "auto";
  std::string edac_dir = pool::kEdacFolder;
};

void add_flags(service::Flags& flags, Options& options);

// What follows from the options, or why they make no sense.
Result<protocol::OwnerIdentity> identity_of(const Options& options, const net::Address& listening);
Result<std::vector<DriveOptions>> drive_options(const Options& options);
std::string keeper_socket(const Options& options);
Result<GatewayOptions> gateway_options(const Options& options);

}  // namespace poolkv::owner
