#include "transfer/policy/backlog_meter.h"

#include "protocol/backlog.h"

namespace poolkv::transfer {
namespace {

constexpr size_t kLeastVotes = 2;
constexpr size_t kMostVotes = 5;
constexpr Duration kLongestTransfer = 1min;

}  // namespace

void BacklogMeter::note(Incarnation peer, uint64_t bytes, Duration took, Time now) {
  if (bytes < kLeastBytes || took <= 0s || took > kLongestTransfer) {
    return;
  }
  Vote vote{peer, now, static_cast<double>(bytes) + protocol::kBytesOfOverhead, in_seconds(took)};
  const std::lock_guard lock(mutex_);
  if (const auto last = std::ranges::find(votes_, peer, &Vote::peer); last != votes_.end()) {
    vote.bytes += last->bytes / 2;
    vote.seconds += last->seconds / 2;
    votes_.erase(last);
  } else if (votes_.size() == kMostVotes) {
    votes_.pop_front();
  }
  votes_.push_back(vote);
  count_votes();
}

void BacklogMeter::forget_old(Time now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(votes_, [&](const Vote& vote) { return now - vote.when >= kMemory; });
  count_votes();
}

void BacklogMeter::count_votes() {
  std::vector<Duration> backlogs;
  for (const Vote& vote : votes_) {
    backlogs.push_back(std::chrono::round<Duration>(vote.seconds / vote.bytes * kMiB * 1s));
  }
  backlog_ = votes_.size() < kLeastVotes ? 0s : protocol::usual_backlog(std::move(backlogs));
}

}  // namespace poolkv::transfer
