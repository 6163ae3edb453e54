#include "client/attach/loan_inbox.h"

#include "base/codec.h"
#include "pool/handover.h"

namespace poolkv::client {

std::vector<BorrowedLinks> LoanInbox::take(protocol::RequestId read, const Fd& socket,
                                           Format format) {
  const std::lock_guard lock(mutex_);
  buffer_.resize(pool::kMaxMessageBytes);
  for (std::vector<Fd> files; const auto message = pool::receive_message(socket, buffer_, files);
       files.clear()) {
    if (auto lent = decode<protocol::Lent>(*message, format)) {
      waiting_.emplace_back(lent->read, BorrowedLinks{std::move(lent->loan), std::move(files)});
    }
  }
  std::vector<BorrowedLinks> taken;
  for (auto& [id, links] : waiting_) {
    if (id == read) {
      taken.push_back(std::move(links));
    }
  }
  std::erase_if(waiting_, [&](const auto& entry) { return entry.first == read; });
  return taken;
}

}  // namespace poolkv::client
