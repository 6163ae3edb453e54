#include "owner/core/peers/backlogs.h"

namespace poolkv::owner {
namespace {

constexpr Duration kAskAgainAfter = 1s;
constexpr Duration kForgetAfter = 3s;
// With more slow owners, some are forgotten and met again. Asking all would add to their trouble.
constexpr size_t kMostAsked = 8;
constexpr Duration kLongestBacklog = 1min;
constexpr Duration kBacklogIfNoneIsKnown = 1ms;

Duration scaled(Duration backlog, uint64_t bytes) {
  return std::chrono::round<Duration>(
      backlog * (static_cast<double>(bytes + protocol::kBytesOfOverhead) / kMiB));
}

}  // namespace

void Backlogs::hear(Incarnation owner, Duration backlog, Time now) {
  News& news = news_[owner];
  news.backlog = std::clamp(backlog, Duration{}, kLongestBacklog);
  news.heard = now;
  judge(news);
}

std::vector<Incarnation> Backlogs::refresh(Time now) {
  absl::erase_if(news_,
                 [&](const auto& entry) { return now - entry.second.heard >= kForgetAfter; });
  std::vector<Duration> all;
  for (const auto& [owner, news] : news_) {
    all.push_back(news.backlog);
  }
  usual_ = protocol::usual_backlog(std::move(all));
  std::vector<Incarnation> due;
  for (auto& [owner, news] : news_) {
    judge(news);
    if (news.is_slow && now - news.heard >= kAskAgainAfter && due.size() < kMostAsked) {
      due.push_back(owner);
    }
  }
  return due;
}

Duration Backlogs::time_for(Incarnation owner, uint64_t bytes) const {
  const Duration usual = usual_ > 0s ? usual_ : kBacklogIfNoneIsKnown;
  const Duration backlog = of(owner).backlog;
  return scaled(backlog > 2 * usual ? backlog : usual, bytes);
}

Duration Backlogs::delay(Incarnation owner, uint64_t bytes, uint64_t share) const {
  return is_slow(owner) ? std::max(time_for(owner, bytes) - scaled(usual_, share), Duration{})
                        : Duration{};
}

Backlogs::News Backlogs::of(Incarnation owner) const {
  const auto found = news_.find(owner);
  return found != news_.end() ? found->second : News{};
}

// A link that is avoided has no queue, and looks better than it will once its readers are back.
void Backlogs::judge(News& news) const {
  news.is_slow = protocol::is_slow(news.is_slow ? 2 * news.backlog : news.backlog, usual_);
}

}  // namespace poolkv::owner
