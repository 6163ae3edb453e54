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
  const bool is_new = needs_new_link(mirror, link);
  if (is_new) {
    const std::shared_ptr<Paths> paths = context_.paths_to(mirror);
    link = std::make_shared<AskingLink>(context_, mirror,
                                        std::shared_ptr<Path>(paths, &paths->best(kLanes)));
  }
  link->ask(question);
  if ((is_new || !question.empty()) && (to_flush_.empty() || to_flush_.back() != link)) {
    to_flush_.push_back(link);
  }
}

// It parts with one that is old, and retires one whose path other links have found to be down.
bool QuestionLinks::needs_new_link(const Peer& mirror, const std::shared_ptr<AskingLink>& link) {
  if (link == nullptr || link->has_closed()) {
    return true;
  }
  if (const Time now = Clock::now(); link->is_due_for_successor(now)) {
    parting_.emplace_back(link, now + context_.options.lease);
    return true;
  }
  const bool has_better = link->path().is_down() && context_.paths_to(mirror)->has_one_up();
  if (has_better) {
    link->retire();
  }
  return has_better;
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
  std::erase_if(parting_, [&](const auto& entry) {
    if (now >= entry.second) {
      entry.first->retire();
    }
    return is_over(entry.first);
  });
  std::erase_if(answering_, is_over);
}

}  // namespace poolkv::transfer
