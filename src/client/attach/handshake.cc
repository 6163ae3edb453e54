#include "client/attach/handshake.h"

#include <algorithm>
#include <cerrno>

#include "base/codec.h"
#include "client/threads.h"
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

Result<pool::Greeting> receive_greeting(const Fd& socket, Deadline& deadline) {
  if (Result<> ready = await_message(socket, deadline); !ready) {
    return ready.error();
  }
  Bytes buffer(pool::kMaxMessageBytes);
  const std::optional<ByteSpan> message = pool::receive_message(socket, buffer);
  if (!message) {
    return errno_error("the owner hung up before it let this worker in");
  }
  uint32_t version = 0;
  const bool same_version = Decoder(*message).read(version) && version == pool::kLayoutVersion;
  const std::optional<pool::Greeting> greeting = decode<pool::Greeting>(*message);
  if (!same_version || !greeting) {
    return Error{ErrorCode::kSystem, "the owner's shared memory has layout version " +
                                         std::to_string(version) + ", and this client's has " +
                                         std::to_string(pool::kLayoutVersion) +
                                         "; install the same release of poolkv for both"};
  }
  if (!greeting->refusal.empty()) {
    return Error{ErrorCode::kSystem, "the owner refused this worker: " + greeting->refusal};
  }
  return *greeting;
}

// The offsets are exact, and the times catch what /proc does not show.
Result<> check_same_clock(const pool::Greeting& greeting, Time dialled_at) {
  if (greeting.clock_offset != pool::clock_offset() || greeting.sent_at < dialled_at ||
      greeting.sent_at > Clock::now()) {
    return Error{ErrorCode::kSystem,
                 "this process's boot-time clock is not its owner's, so it could not tell when a "
                 "serving lease ends; run both in one time namespace"};
  }
  return {};
}

Result<std::vector<Fd>> receive_files(const Fd& socket, size_t count, Deadline& deadline) {
  std::vector<Fd> files;
  while (files.size() < count) {
    if (Result<> ready = await_message(socket, deadline); !ready) {
      return ready.error();
    }
    if (!pool::receive_files(socket, files)) {
      return errno_error("cannot receive the pool from the owner");
    }
  }
  return files;
}

Result<std::vector<Mapping>> map_segments(std::span<const Fd> files, uint64_t pool_bytes) {
  std::vector<Mapping> segments;
  for (size_t i = 0; i < pool::segment_count(pool_bytes); ++i) {
    const uint64_t bytes = pool::segment_bytes(pool_bytes, i);
    Result<Mapping> segment = Mapping::of(files[i], bytes, Access::kReadOnly);
    if (!segment) {
      return segment.error();
    }
    segments.push_back(*std::move(segment));
  }
  return segments;
}

Result<Handover> map(Fd socket, const pool::Greeting& greeting, std::span<const Fd> files) {
  const uint32_t slots = pool::slot_limit(greeting.pool_bytes);
  auto index = Mapping::of(files[0], pool::Index::bytes_for(slots), Access::kReadOnly);
  auto leases = Mapping::of(files[1], pool::LeaseTable::bytes_for(slots), Access::kReadWrite);
  auto mailboxes = Mapping::of(files[2], pool::Mailboxes::bytes(), Access::kReadWrite);
  for (const Result<Mapping>* mapping : {&index, &leases, &mailboxes}) {
    if (!*mapping) {
      return mapping->error();
    }
  }
  auto segments = map_segments(files.subspan(kFilesBeforeSegments), greeting.pool_bytes);
  if (!segments) {
    return segments.error();
  }
  Handover handover{std::move(socket),
                    greeting.pool_bytes,
                    greeting.settings,
                    pool::Index(*std::move(index), slots),
                    pool::LeaseTable(*std::move(leases), slots),
                    pool::Mailboxes(*std::move(mailboxes), greeting.spin),
                    *std::move(segments)};
  const uint32_t likely_slots =
      std::min(greeting.pool_bytes / kSmallBlockBytes, kMostSlotsPopulated);
  handover.index.populate(greeting.settings.shards, likely_slots);
  handover.leases.populate(likely_slots);
  return handover;
}

}  // namespace

Result<Handover> shake_hands(const std::string& socket_path, Deadline& deadline) {
  const Time dialled_at = Clock::now();
  Result<Fd> socket = dial(socket_path, deadline);
  if (!socket) {
    return socket.error();
  }
  const Result<pool::Greeting> greeting = receive_greeting(*socket, deadline);
  if (!greeting) {
    return greeting.error();
  }
  if (const Result<> same = check_same_clock(*greeting, dialled_at); !same) {
    return same.error();
  }
  const size_t count = kFilesBeforeSegments + pool::segment_count(greeting->pool_bytes);
  const Result<std::vector<Fd>> files = receive_files(*socket, count, deadline);
  if (!files) {
    return files.error();
  }
  Result<Handover> handover = map(*std::move(socket), *greeting, *files);
  if (handover && !handover->leases.arrive()) {
    return Error{ErrorCode::kRetry, "the owner hung up before it let this worker in"};
  }
  return handover;
}

}  // namespace poolkv::client
