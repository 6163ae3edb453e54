#pragma once

#include <poll.h>
#include <sys/socket.h>

#include "base/check.h"
#include "base/format_mark.h"
#include "pool/handover.h"
#include "unit/client/harness.h"

namespace poolkv::test {

// A worker without the client library, which can send and write whatever it likes.
class RawWorker {
 public:
  explicit RawWorker(const std::string& socket_path) {
    POOLKV_CHECK(pool::SocketAddress::of(socket_path)->connect(socket_));
    Bytes buffer(pool::kMaxMessageBytes);
    POOLKV_CHECK(await(POLLIN) && pool::receive_message(socket_, buffer));
    POOLKV_CHECK(await(POLLIN) && pool::receive_files(socket_, files_));
    send(encode(mark_of(kNewestFormat)));
  }

  const Fd& lease_table() const { return files_[1]; }
  const Fd& mailboxes() const { return files_[2]; }

  void send(ByteSpan message) {
    while (!pool::send_message(socket_, message) && errno == EAGAIN && await(POLLOUT)) {
    }
  }

  bool was_hung_up_on() const {
    pollfd file{socket_.get(), 0, 0};
    return poll(&file, 1, 0) == 1;
  }

 private:
  bool await(int16_t event) const {
    pollfd file{socket_.get(), event, 0};
    return poll(&file, 1, kPatience / 1ms) == 1;
  }

  Fd socket_ = pool::make_socket();
  std::vector<Fd> files_;
};

}  // namespace poolkv::test
