#include <poolkv/lease.h>

#include "client/attach/attachment.h"
#include "client/write/commits.h"

namespace poolkv {

View& View::operator=(View&& other) noexcept {
  if (this != &other) {
    std::destroy_at(this);
    std::construct_at(this, std::move(other));
  }
  return *this;
}

Slot& Slot::operator=(Slot&& other) noexcept {
  if (this != &other) {
    std::destroy_at(this);
    std::construct_at(this, std::move(other));
  }
  return *this;
}

Slot::~Slot() {
  client::Attachment::abandon(*this);
}

Result<> Slot::commit(PutOptions options, Timeout timeout) {
  client::Deadline deadline(timeout);
  return deadline.run([&] { return client::commit_slots({this, 1}, options, deadline).front(); });
}

}  // namespace poolkv
