#pragma once

#include <mutex>
#include <vector>

#include "base/system.h"
#include "protocol/worker.h"

namespace poolkv::client {

struct BorrowedLinks {
  protocol::Loan loan;
  std::vector<Fd> sockets;  // Fewer than the links, if this process has run out of descriptors.
};

// The loans for all calls come over one socket, each ahead of its call's answer. Whichever thread
// looks first keeps those of the others here. Thread-safe.
class LoanInbox {
 public:
  // Never waits.
  std::vector<BorrowedLinks> take(protocol::RequestId read, const Fd& socket, Format format);

 private:
  std::mutex mutex_;
  Bytes buffer_;
  std::vector<std::pair<protocol::RequestId, BorrowedLinks>> waiting_;
};

}  // namespace poolkv::client
