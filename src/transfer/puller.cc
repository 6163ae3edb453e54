#include "transfer/puller.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "transfer/striping.h"

namespace poolkv::transfer {
namespace {

// Beyond this, a source gets one link for each lane in use. In a fleet that large, a restore has
// enough sources to be parallel without stripes.
constexpr size_t kMaxStripes = 512;

constexpr Duration kLatenessThatDoublesPatience = 3ms;
constexpr Duration kMostLateness = 30ms;
constexpr Duration kLongestStretch = 1s;

// Well below the time after which a source takes a busy block for a leased one.
constexpr Duration kLongestDoneDelay = 48ms;

// A note that is older than this when its link fails has arrived, or no longer matters.
constexpr Duration kNoteLifetime = 10s;

}  // namespace

void Puller::order(Order order) {
  const std::lock_guard lock(orders_mutex_);
  orders_.push_back(std::move(order));
}

void Puller::flush() {
  if (const std::lock_guard lock(orders_mutex_); orders_.empty()) {
    return;
  }
  std::unique_lock lock(mutex_);
  std::unique_lock orders_lock(orders_mutex_);
  const std::vector<Order> orders = std::exchange(orders_, {});
  orders_lock.unlock();

  // The whole batch counts when its first pull is cut into pieces.
  for (const Order& order : orders) {
    if (const auto* pull = std::get_if<Pull>(&order)) {
      bytes_under_way_[raw(pull->urgency)] += pull->value.size;
    }
  }
  for (const Order& order : orders) {
    std::visit([this](const auto& what) { carry_out(what); }, order);
  }
  unlock_and_flush(std::move(lock));
}

Puller::Activity Puller::tick(Time now, Duration lateness) {
  std::unique_lock lock(mutex_);
  recent_lateness_ = std::clamp(lateness, recent_lateness_ - recent_lateness_ / 64, kMostLateness);
  const bool is_active = !pulls_.empty() || !owed_dones_.empty();
  flush_overdue_dones(now);
  absl::flat_hash_set<Source*> in_use;
  for (const auto& [id, progress] : pulls_) {
    if (now - progress.started >= kTickInterval) {
      in_use.insert(progress.source.get());
    }
  }
  for (Source* source : in_use) {
    source->measure(context_.bytes_received, in_use.size(), now);
  }
  for (auto& [id, progress] : pulls_) {
    Source& source = *progress.source;
    if (progress.result != PullResult::kComplete) {
      continue;
    }
    const Duration patience = stretched(progress.patience);
    if (source.is_silent(patience) ||
        (source.is_slow(patience) && now - progress.started > patience)) {
      ++context_.silent_sources;
      abandon(id, progress, PullResult::kUnreachable);
    } else if (source.should_ping(progress.started, patience, now)) {
      ping(source, progress);
    }
  }
  unlock_and_flush(std::move(lock));
  return !in_use.empty() ? Activity::kWaiting : is_active ? Activity::kFlowing : Activity::kIdle;
}

void Puller::flush_overdue_dones(Time now) {
  for (; !owed_dones_.empty() && now - owed_dones_.front().since >= kLongestDoneDelay;
       owed_dones_.pop_front()) {
    if (const auto& [link, since] = owed_dones_.front(); link->last_used() <= since) {
      to_flush_.push_back(link);
    }
  }
}

void Puller::sweep(Time now) {
  const std::lock_guard lock(mutex_);
  stripes_ = 0;
  absl::erase_if(sources_, [&](auto& entry) {
    entry.second->sweep(now);
    stripes_ += entry.second->stripes();
    return !entry.second->has_links();
  });
}

void Puller::on_piece_ended(PullLink& link, const Piece& piece, PullResult result,
                            uint32_t checksum) {
  const uint32_t share =
      crc32c_share(checksum, piece.route.size - piece.offset - piece.into.size());
  std::unique_lock lock(mutex_);
  Progress& progress = pulls_.at(piece.pull);
  bytes_under_way_[raw(progress.lane)] -= piece.into.size();
  progress.mismatch ^= share;
  const auto own = std::ranges::find(progress.links, &link, &std::shared_ptr<PullLink>::get);
  owed_dones_.push_back({std::move(*own), Clock::now()});
  progress.links.erase(own);
  if (result != PullResult::kComplete) {
    abandon(piece.pull, progress, result);
  }
  if (!progress.links.empty()) {
    unlock_and_flush(std::move(lock));
    return;
  }
  const bool is_corrupt = progress.result == PullResult::kComplete && progress.mismatch != 0;
  const PullResult outcome = is_corrupt ? PullResult::kCorrupt : progress.result;
  pulls_.erase(piece.pull);
  lock.unlock();
  // `poolkv-bench fanout` rebuilds the relay trees from these lines.
  spdlog::debug("{} {} bytes of value {}:{} from incarnation {}",
                outcome == PullResult::kComplete ? "pulled" : "failed to pull", piece.route.size,
                raw(piece.route.value.writer), piece.route.value.sequence, raw(piece.route.source));
  context_.events.on_pulled(piece.pull, outcome);
}

void Puller::on_closed(PullLink& link) {
  std::unique_lock lock(mutex_);
  const auto found = sources_.find(link.peer().incarnation);
  if (found == sources_.end()) {
    return;
  }
  Source& source = *found->second;
  const PullLinks& notes = source.lane(Urgency::kSave);
  const bool lost_notes = !notes.empty() && notes.front().get() == &link &&
                          Clock::now() - source.last_note < kNoteLifetime;
  source.remove(link);
  lock.unlock();
  if (lost_notes) {
    context_.events.on_unreachable(link.peer().incarnation);
  }
}

void Puller::carry_out(const Pull& pull) {
  POOLKV_CHECK(pull.into.size == pull.value.size && !pulls_.contains(pull.id));
  Source& source = source_with_lane(pull.source, pull.urgency);
  Progress& progress = pulls_[pull.id];
  progress = {.source = sources_.at(pull.source.incarnation),
              .lane = pull.urgency,
              .patience = pull.patience,
              .started = Clock::now(),
              .mismatch = pull.value.checksum};

  const Route route{pull.source.incarnation, pull.value.key, pull.value.id, pull.value.size};
  const MutableByteSpan into = context_.locate(pull.into).bytes;
  const uint64_t share = link_share(pull.value.size, bytes_under_way_[raw(pull.urgency)],
                                    pull.urgency, context_.crew(pull.urgency).size());
  const uint64_t step = piece_size(pull.value.size, share);
  uint64_t offset = 0;
  do {
    const std::shared_ptr<PullLink> link = choose_link(source, pull.urgency, share - share / 4);
    link->ask({pull.id, route, static_cast<uint32_t>(offset),
               into.subspan(offset, std::min<size_t>(step, into.size() - offset))});
    progress.links.push_back(link);
    to_flush_.push_back(link);
    offset += step;
  } while (offset < into.size());

  if (source.is_silent(stretched(pull.patience))) {
    abandon(pull.id, progress, PullResult::kUnreachable);
  }
}

void Puller::carry_out(const Post& post) {
  POOLKV_CHECK(post.note.text.size() <= kMaxNoteBytes);
  Source& source = source_with_lane(post.to, Urgency::kSave);
  source.last_note = Clock::now();
  to_flush_.push_back(source.lane(Urgency::kSave).front());
  to_flush_.back()->send(post.note);
}

Source& Puller::source_with_lane(const Peer& peer, Urgency lane) {
  std::shared_ptr<Source>& source = sources_[peer.incarnation];
  if (!source) {
    source = std::make_shared<Source>(peer);
  }
  if (source->lane(lane).empty()) {
    add_link(*source, lane);
  }
  return *source;
}

void Puller::add_link(Source& source, Urgency lane) {
  PullLink::Listener& listener = *this;
  to_flush_.push_back(std::make_shared<PullLink>(context_, listener, source.peer(), lane));
  source.lane(lane).push_back(to_flush_.back());
}

// The first links are filled first: their windows are open, and the last can fall idle and close.
std::shared_ptr<PullLink> Puller::choose_link(Source& source, Urgency lane, uint64_t full) {
  const PullLinks& links = source.lane(lane);
  const auto chosen = *std::ranges::min_element(links, {}, [&](const auto& link) {
    const uint64_t load = link->bytes_awaited();
    return std::pair(link->is_connecting(), load < full ? 0 : load);
  });
  // A new stripe is for later pulls: this one does not wait for a connection.
  if (chosen->bytes_awaited() >= full && !chosen->is_connecting() && stripes_ < kMaxStripes &&
      links.size() < context_.crew(lane).size()) {
    add_link(source, lane);
    ++stripes_;
  }
  return chosen;
}

// On the small reads' lane too, whose threads get a core sooner. But a source that is short of
// cores is not given a handshake to do for that.
void Puller::ping(Source& source, const Progress& progress) {
  PullLinks links{progress.links.front()};
  if (const PullLinks& urgent = source.lane(Urgency::kSmallRead);
      !urgent.empty() && progress.lane != Urgency::kSmallRead) {
    links.push_back(urgent.front());
  }
  for (const auto& link : links) {
    link->send(Ping{});
    to_flush_.push_back(link);
  }
}

// If we wait for a core, the sources may too, and pulls begun afresh would only add to the load.
Duration Puller::stretched(Duration patience) const {
  const double factor = in_seconds(recent_lateness_) / in_seconds(kLatenessThatDoublesPatience);
  return patience + std::min(std::chrono::round<Duration>(patience * factor), kLongestStretch);
}

void Puller::abandon(PullId id, Progress& progress, PullResult why) {
  if (progress.result != PullResult::kComplete) {
    return;
  }
  progress.result = why;
  for (const auto& link : progress.links) {
    link->abandon(id, why);
    to_flush_.push_back(link);
  }
}

void Puller::unlock_and_flush(std::unique_lock<std::mutex> lock) {
  const PullLinks links = std::exchange(to_flush_, {});
  lock.unlock();
  absl::flat_hash_set<const PullLink*> flushed;
  for (const auto& link : links) {
    if (flushed.insert(link.get()).second) {
      link->flush();
    }
  }
}

}  // namespace poolkv::transfer
