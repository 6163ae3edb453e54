#include "net/io/followed_name.h"

#include "base/thread.h"

namespace poolkv::net {

FollowedName::FollowedName(std::string name, Resolver resolver)
    : name_(std::move(name)), resolver_(std::move(resolver)) {
  if (const Result<Address> numeric = parse_address(name_)) {
    answer_ = std::vector{*numeric};
    next_lookup_ = Time::max();
  }
}

std::optional<FollowedName::Answer> FollowedName::addresses(Time now) {
  if (lookup_.valid() && lookup_.wait_for(0s) == std::future_status::ready) {
    const Answer found = lookup_.get();
    const bool is_outage = !found && found.error().code == ErrorCode::kRetry;
    if (!is_outage || !answer_) {
      answer_ = found;
    }
  }
  if (!lookup_.valid() && now >= next_lookup_) {
    next_lookup_ = now + kLookupInterval;
    start_lookup();
  }
  return answer_;
}

// Not std::async, whose future waits in its destructor: a lookup may take half a minute.
void FollowedName::start_lookup() {
  std::packaged_task<Answer()> task(std::bind_front(resolver_, name_));
  std::future<Answer> answer = task.get_future();
  if (std::jthread thread = try_thread(std::move(task)); thread.joinable()) {
    thread.detach();
    lookup_ = std::move(answer);
  }
}

}  // namespace poolkv::net
