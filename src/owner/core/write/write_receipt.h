#pragma once

#include <memory>

#include "owner/core/environment.h"

namespace poolkv::owner {

// One write's share of a worker's request. The request is answered when every share has been.
class WriteReceipt {
 public:
  static std::vector<WriteReceipt> for_request(Host& host, WorkerId worker, protocol::RequestId id,
                                               size_t writes) {
    const auto batch = std::make_shared<Batch>(Batch{host, worker, {id}, writes});
    batch->reply.outcomes.resize(writes);
    if (writes == 0) {
      host.reply(worker, batch->reply);
    }
    std::vector<WriteReceipt> receipts(writes);
    for (size_t index = 0; index < writes; ++index) {
      receipts[index].batch_ = batch;
      receipts[index].index_ = index;
    }
    return receipts;
  }

  // Only the first answer counts: a write that timed out is still decided later.
  void answer(protocol::WriteOutcome outcome) {
    if (const std::shared_ptr<Batch> batch = std::exchange(batch_, nullptr)) {
      batch->reply.outcomes[index_] = outcome;
      if (--batch->open == 0) {
        batch->host.reply(batch->worker, batch->reply);
      } else {
        batch->host.on_partly_done(batch->worker, batch->reply.id, index_, outcome);
      }
    }
  }
  bool is_answered() const { return batch_ == nullptr; }

 private:
  struct Batch {
    Host& host;
    WorkerId worker{};
    protocol::WriteDone reply;
    size_t open = 0;
  };

  std::shared_ptr<Batch> batch_;
  size_t index_ = 0;
};

}  // namespace poolkv::owner
