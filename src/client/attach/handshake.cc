#include "client/attach/handshake.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "base/format_mark.h"
#include "client/threads.h"
#include "pool/fork_fence.h"
#include "pool/handover.h"
#include "pool/segments.h"

namespace poolkv::client {
namespace {

using pool::Access;
using pool::Mapping;

constexpr size_t kFilesBeforeSegments = 3;

// A page fault costs many local hits, so the tables are mapped at once for the slots likely to be
// used.
constexpr uint64_t kSmallBlockBytes = 256 * kKiB;
constexpr uint64_t kMostSlotsPopulated = 65536;

Result<Fd> dial(const std::string& path, Deadline& deadline) {
  const Result<pool::SocketAddress> address = pool::SocketAddress::of(path);
  if (!address) {
    return address.error();
  }
  Fd socket = pool::make_socket();
  if (!socket) {
    return errno_error("cannot create a socket");
  }
  while (!address->connect(socket)) {
    const int reason = errno;
    Error error = errno_error("cannot connect to the socket " + path);
    if (reason != EAGAIN || !deadline.pause()) {
      error.message += reason == EACCES
                           ? "; run as the owner's user, or join its --socket-group"
                           : "; check the path, and that poolkv-owner (or `poolkv up`) is running";
      return error;
    }
  }
  return socket;
}

Result<> await_message(const Fd& socket, Deadline& deadline) {
  pollfd file{socket.get(), POLLIN, 0};
  if (!deadline.wait([&](Duration longest) { return await_ready({&file, 1}, longest); })) {
    return Error{ErrorCode::kRetry,
                 "the owner has not let this worker in: it is starting, stopped, or cannot reach a "
                 "quorum of its masters; see its log"};
  }
  return {};
}

Result<pool::Handshake> receive_handshake(const Fd& socket, Deadline& deadline) {
  if (Result<> ready = await_message(socket, deadline); !ready) {
    return ready.error();
  }
  Bytes buffer(pool::kMaxMessageBytes);
  const std::optional<ByteSpan> message = pool::receive_message(socket, buffer);
  if (!message) {
    return errno_error("the owner hung up before it let this worker in");
  }
  const uint32_t version = decode_first<uint32_t>(*message).value_or(0);
  const std::optional<pool::Handshake> handshake = decode<pool::Handshake>(*message);
  if (version != pool::kLayoutVersion || !handshake) {
    return Error{ErrorCode::kSystem, "the owner's shared memory has layout version " +
                                         std::to_string(version) + ", and this client's has " +
                                         std::to_string(pool::kLayoutVersion) +
                                         "; install the same release of poolkv for both"};
  }
  if (!handshake->refusal.empty()) {
    return Error{ErrorCode::kSystem, "the owner refused this worker: " + handshake->refusal};
  }
  return *handshake;
}

// The offsets are exact, and the times catch what /proc does not show.
Result<> check_same_clock(const pool::Handshake& handshake, Time dialled_at) {
  if (handshake.clock_offset != pool::clock_offset() || handshake.sent_at < dialled_at ||
      handshake.sent_at > Clock::now()) {
    return Error{ErrorCode::kSystem,
                 "this process's boot-time clock is not its owner's, so it could not tell when a "
                 "serving lease ends; run both in one time namespace"};
  }
  return {};
}

size_t place_of_annex(uint64_t pool_bytes) {
  return kFilesBeforeSegments + pool::segment_count(pool_bytes);
}

// By the file's place in the handover.
Result<Mapping> map_file(const Fd& file, size_t place, uint64_t pool_bytes) {
  if (place == place_of_annex(pool_bytes)) {
    return Mapping::of(file, pool::kAnnexBytes, Access::kReadOnly);
  }
  const uint32_t slots = pool::slot_limit(pool_bytes);
  switch (place) {
    case 0:
      return Mapping::of(file, pool::Index::bytes_for(slots), Access::kReadOnly);
    case 1:
      return Mapping::of(file, pool::LeaseTable::bytes_for(slots), Access::kReadWrite);
    case 2:
      return Mapping::of(file, pool::Mailboxes::bytes(), Access::kReadWrite);
    default:
      return Mapping::of(file, pool::segment_bytes(pool_bytes, place - kFilesBeforeSegments),
                         Access::kReadOnly);
  }
}

// Each message's files are closed again before the next is awaited.
Result<std::vector<Mapping>> receive_mappings(const Fd& socket, uint64_t pool_bytes,
                                              Deadline& deadline, ino_t& pool_id) {
  const size_t annex = place_of_annex(pool_bytes);
  std::vector<Mapping> mappings;
  while (mappings.size() < annex) {
    if (Result<> ready = await_message(socket, deadline); !ready) {
      return ready.error();
    }
    const auto no_forks = pool::hold_off_forks();
    std::vector<Fd> files;
    if (!pool::receive_files(socket, files)) {
      return errno_error("cannot receive the pool from the owner");
    }
    for (size_t i = 0; i < files.size() && mappings.size() <= annex; ++i) {
      Result<Mapping> mapping = map_file(files[i], mappings.size(), pool_bytes);
      if (!mapping) {
        return mapping.error();
      }
      if (struct stat status{};
          mappings.size() == kFilesBeforeSegments && fstat(files[i].get(), &status) == 0) {
        pool_id = status.st_ino;
      }
      mappings.push_back(*std::move(mapping));
    }
  }
  if (mappings.size() == annex) {  // It would have come with the last segment.
    return Error{ErrorCode::kSystem, "the owner is older than release 0.4; upgrade it"};
  }
  return mappings;
}

// Takes it out of `mappings`.
std::shared_ptr<const pool::Annex> take_annex(std::vector<Mapping>& mappings) {
  const auto mapping = std::make_shared<Mapping>(std::move(mappings.back()));
  mappings.pop_back();
  return {mapping, mapping->at<pool::Annex>(0)};
}

Result<> agree_on_format(Handover& handover) {
  const FormatRange theirs = handover.annex->formats;
  const std::optional<Format> format = common_format({}, theirs);
  if (!format) {
    return Error{ErrorCode::kSystem, "the owner speaks formats " + to_string(theirs.oldest) +
                                         " to " + to_string(theirs.newest) + ", and this client " +
                                         to_string(kOldestPeerFormat) + " to " +
                                         to_string(kNewestFormat) +
                                         "; upgrade the older of the two"};
  }
  handover.format = *format;
  if (!pool::send_message(handover.socket, encode(mark_of(*format)))) {
    return Error{ErrorCode::kRetry, "the owner hung up before it let this worker in"};
  }
  return {};
}

Handover assemble(Fd socket, const pool::Handshake& handshake, std::vector<Mapping> mappings) {
  const uint32_t slots = pool::slot_limit(handshake.pool_bytes);
  auto annex = take_annex(mappings);
  Handover handover{std::move(socket),
                    handshake.pool_bytes,
                    handshake.settings,
                    pool::Index(std::move(mappings[0]), slots),
                    pool::LeaseTable(std::move(mappings[1]), slots),
                    pool::Mailboxes(std::move(mappings[2]), handshake.spin),
                    {std::move_iterator(mappings.begin() + kFilesBeforeSegments),
                     std::move_iterator(mappings.end())},
                    std::move(annex)};
  const uint32_t likely_slots =
      std::min(handshake.pool_bytes / kSmallBlockBytes, kMostSlotsPopulated);
  handover.index.populate(handshake.settings.shards, likely_slots);
  handover.leases.populate(likely_slots);
  return handover;
}

// Takes the socket only if it has received all the files.
Result<Handover> receive_handover(Fd& socket, Time dialled_at, Deadline& deadline) {
  const Result<pool::Handshake> handshake = receive_handshake(socket, deadline);
  if (!handshake) {
    return handshake.error();
  }
  if (const Result<> same = check_same_clock(*handshake, dialled_at); !same) {
    return same.error();
  }
  ino_t pool_id = 0;
  auto mappings = receive_mappings(socket, handshake->pool_bytes, deadline, pool_id);
  if (!mappings) {
    return mappings.error();
  }
  Handover handover = assemble(std::move(socket), *handshake, *std::move(mappings));
  handover.pool_id = pool_id;
  if (const Result<> agreed = agree_on_format(handover); !agreed) {
    return agreed.error();
  }
  handover.leases.promise_write_leases();
  if (!handover.leases.arrive()) {
    return Error{ErrorCode::kRetry, "the owner hung up before it let this worker in"};
  }
  return handover;
}

// A child that was forked meanwhile has the socket too, and would keep the files that wait in it.
void drop_unread_files(const Fd& socket) {
  shutdown(socket.get(), SHUT_RDWR);
  for (char byte = 0; recv(socket.get(), &byte, 1, MSG_DONTWAIT) > 0;) {
  }
}

}  // namespace

Result<Handover> shake_hands(const std::string& socket_path, Deadline& deadline) {
  const Time dialled_at = Clock::now();
  Result<Fd> socket = dial(socket_path, deadline);
  if (!socket) {
    return socket.error();
  }
  Result<Handover> handover = receive_handover(*socket, dialled_at, deadline);
  if (*socket) {
    drop_unread_files(*socket);
  }
  return handover;
}

}  // namespace poolkv::client
