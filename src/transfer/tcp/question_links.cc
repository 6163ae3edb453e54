#include "transfer/tcp/question_links.h"

#include "base/check.h"

namespace poolkv::transfer {
namespace {

// One from each host, with room for those that have just restarted.
constexpr size_t kMaxAnsweringLinks = 12'000;

}  // namespace

void QuestionLinks::ask(const Peer& mirror, ByteSpan question) {
  POOLKV_CHECK(question.size() <= kMaxQuestionBytes);
  const std::lock_guard lock(mutex_);
  std::shared_ptr<AskingLink>& link = asking_[mirror.incarnation];
  const bool is_new = !link || link->has_closed();
  if (is_new) {
    link = std::make_shared<AskingLink>(context_, mirror);
  }
  link->ask(question);
  if ((is_new || !question.empty()) && (to_flush_.empty() || to_flush_.back() != link)) {
    to_flush_.push_back(link);
  }
}

void QuestionLinks::flush() {
  std::unique_lock lock(mutex_);
  const auto links = std::exchange(to_flush_, {});
  lock.unlock();
  for (const auto& link : links) {
    link->flush();
  }
}

void QuestionLinks::admit(Channel channel) {
  const std::lock_guard lock(mutex_);
  if (answering_.size() < kMaxAnsweringLinks) {
    answering_.emplace_back(std::make_shared<AnsweringLink>(context_, std::move(channel)))->wake();
  }
}

void QuestionLinks::sweep(Time now) {
  const auto is_over = [now](const auto& link) {
    link->wake_if_due(now);
    return link->has_closed();
  };
  const std::lock_guard lock(mutex_);
  absl::erase_if(asking_, [&](const auto& entry) { return is_over(entry.second); });
  std::erase_if(answering_, is_over);
}

}  // namespace poolkv::transfer
