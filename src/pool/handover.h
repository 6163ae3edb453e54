// How a worker gets the shared memory. The owner's socket keeps messages whole. Its first one is a
// Handshake, and if that is a welcome, the next ones carry files: the index, the worker's
// lease table, its mailboxes, the segments in order, and the annex. The worker sends the mark of
// the format that it has chosen, unless that is 10, and then its requests. The owner sends only
// loans from then on.
//
// The annex is in one message with the last segment. So a client knows without waiting whether
// there is one, and a client that expects none just closes it.
#pragma once

#include <sys/un.h>

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/system.h"
#include "protocol/fleet.h"

namespace poolkv::pool {

// Covers the Handshake and everything in shared memory. It is frozen: new fields go in annex.h.
inline constexpr uint32_t kLayoutVersion = 9;

inline constexpr size_t kMaxMessageBytes = 36 * kKiB;

struct Handshake {
  uint32_t layout_version = kLayoutVersion;  // Comes first in every version.
  std::string refusal;                       // Empty for a welcome.
  uint64_t pool_bytes = 0;
  protocol::Settings settings;
  // A worker holds the owner's deadlines against its own clock, so the two must be the same clock.
  Duration clock_offset{};
  Time sent_at;
  Duration spin{};
};

// How far this process's time namespace shifts Clock. Zero if /proc does not say.
Duration clock_offset();

// Non-blocking.
Fd make_socket();

// Also for a path that is too long for sockaddr_un, which it reaches through its open folder.
class SocketAddress {
 public:
  static Result<SocketAddress> of(const std::string& path);

  // These leave the reason in errno.
  bool bind(const Fd& socket) const;
  bool connect(const Fd& socket) const;

 private:
  sockaddr_un address_{};
  Fd folder_;
};

// None of these waits. They leave the reason for a failure in errno, and a closed socket is EPIPE.
bool send_message(const Fd& socket, ByteSpan message);
// A message too long for `buffer` is a failure. Files that were sent with it are dropped.
std::optional<ByteSpan> receive_message(const Fd& socket, MutableByteSpan buffer);
// The same, but a message with files is a failure, and stays in the socket. Dropping a file can
// block.
std::optional<ByteSpan> receive_message_without_files(const Fd& socket, MutableByteSpan buffer);
// A message with up to 128 files. Those for which the receiver has no descriptor are dropped.
bool send_message(const Fd& socket, ByteSpan message, std::span<const int> files);
std::optional<ByteSpan> receive_message(const Fd& socket, MutableByteSpan buffer,
                                        std::vector<Fd>& files);
// The last message is a full one, if there are several.
bool send_files(const Fd& socket, std::span<const Fd* const> files);
// Appends those of one message, which may not be all that were sent.
bool receive_files(const Fd& socket, std::vector<Fd>& files);

}  // namespace poolkv::pool
