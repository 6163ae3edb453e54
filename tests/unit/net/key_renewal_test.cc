#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>

#include "net/tls/stream.h"

namespace poolkv::net {
namespace {

// One end of a connection, which sends a known sequence of bytes and expects the same.
struct Talker {
  static std::byte byte_at(size_t place) { return static_cast<std::byte>(place % 251); }

  // As one record. False if the socket is full.
  bool say_a_byte() {
    const std::byte next = byte_at(said);
    const size_t moved = *stream.write({&next, 1});
    said += moved;
    return moved > 0;
  }

  void listen() {
    std::array<std::byte, 64> room{};
    while (const size_t moved = *stream.read(room)) {
      for (const std::byte each : std::span(room).first(moved)) {
        ASSERT_EQ(each, byte_at(heard++));
      }
    }
  }

  Stream stream;
  size_t said = 0;
  size_t heard = 0;
};

class KeyRenewal : public testing::Test {
 protected:
  KeyRenewal() {
    const std::string folder = testing::TempDir() + "poolkv-keys-" + std::to_string(entropy());
    EXPECT_TRUE(issue_credentials(folder));
    credentials_ = *Credentials::load(folder + "/owner");
    std::filesystem::remove_all(folder);
  }

  static std::pair<Fd, Fd> connected_sockets() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    return {Fd(ends[0]), Fd(ends[1])};
  }

  std::array<Talker, 2> connected_talkers() const {
    auto [near, far] = connected_sockets();
    std::array ends{Talker{Stream(std::move(near), Side::kDialer, credentials_)},
                    Talker{Stream(std::move(far), Side::kListener, credentials_)}};
    while (*ends[0].stream.handshake() + *ends[1].stream.handshake() != 0) {
    }
    for (Talker& end : ends) {
      end.stream.keep_encryption();
    }
    return ends;
  }

  Credentials credentials_;
};

// The other end is OpenSSL alone, as in a release that renews no key itself.
TEST_F(KeyRenewal, NoKeyProtectsMoreThanItsShareOfRecords) {
  auto [near, far] = connected_sockets();
  Stream ours(std::move(near), Side::kDialer, credentials_);
  const OpenSslPointer<SSL> theirs(SSL_new(credentials_.context().get()), SSL_free);
  SSL_set_fd(theirs.get(), far.get());
  while (*ours.handshake() != 0 || SSL_is_init_finished(theirs.get()) == 0) {
    SSL_accept(theirs.get());
  }
  std::vector<size_t> records_by_key{0};
  SSL_set_msg_callback_arg(theirs.get(), &records_by_key);
  SSL_set_msg_callback(theirs.get(),
                       [](int, int, int type, const void* message, size_t, SSL*, void* counts) {
                         auto& records = *static_cast<std::vector<size_t>*>(counts);
                         const uint8_t first = *static_cast<const uint8_t*>(message);
                         if (type == SSL3_RT_INNER_CONTENT_TYPE) {
                           records.back() += first == SSL3_RT_APPLICATION_DATA;
                         } else if (type == SSL3_RT_HANDSHAKE && first == SSL3_MT_KEY_UPDATE) {
                           records.push_back(0);
                         }
                       });

  // Each write is of three records, so that renewals fall within writes too.
  const std::vector sent(2 * SSL3_RT_MAX_PLAIN_LENGTH + 1, std::byte{7});
  std::vector<std::byte> room(sent.size());
  for (uint32_t round = 0; round < kRecordsPerTlsKey; ++round) {
    ASSERT_EQ(*ours.write(sent), sent.size());
    for (size_t got = 0, more = 0; got < room.size(); got += more) {
      ASSERT_EQ(SSL_read_ex(theirs.get(), &room[got], room.size() - got, &more), 1);
    }
  }
  EXPECT_EQ(room, sent);
  EXPECT_EQ(records_by_key, std::vector<size_t>(3, kRecordsPerTlsKey));
}

// Both sockets fill up just before, at, and just after the renewals.
TEST_F(KeyRenewal, BothEndsGoOnReadingWhileTheirSocketsAreFull) {
  size_t records_in_a_socket = 0;
  for (std::array probes = connected_talkers(); probes[0].say_a_byte();) {
    ++records_in_a_socket;
  }
  for (const int beyond : {-2, -1, 0, 1, 2}) {
    const uint64_t renewals_before = tls_key_renewals();
    std::array ends = connected_talkers();
    const auto converse_until = [&](size_t bytes) {
      while (ends[0].said < bytes || ends[1].said < bytes) {
        for (Talker& end : ends) {
          end.listen();
        }
        for (Talker& end : ends) {
          ASSERT_TRUE(end.said >= bytes || end.say_a_byte());
        }
      }
      for (Talker& end : ends) {
        end.listen();
        ASSERT_EQ(end.heard, bytes);
      }
    };
    converse_until(kRecordsPerTlsKey - records_in_a_socket + beyond);
    for (Talker& end : ends) {
      while (end.say_a_byte()) {
      }
    }
    converse_until(kRecordsPerTlsKey + 100);
    EXPECT_EQ(tls_key_renewals() - renewals_before, 2);
  }
}

}  // namespace
}  // namespace poolkv::net
