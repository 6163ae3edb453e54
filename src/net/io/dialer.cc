#include "net/io/dialer.h"

#include <algorithm>

namespace poolkv::net {
namespace {

constexpr Duration kShortestPause = 10ms;
constexpr Duration kLongestPause = 200ms;
constexpr Duration kLookupPollInterval = 2ms;

// An attempt that lasted this long has had its pause.
constexpr Duration kSteadyAfter = 1s;

}  // namespace

Dialer::Dialer(EventLoop& loop, Handler handler)
    : handler_(std::move(handler)),
      random_(entropy()),
      timer_(loop, [this] { dial_those_due(); }) {}

void Dialer::set_addresses(const std::vector<std::string>& addresses) {
  wanted_ = {addresses.begin(), addresses.end()};
  for (const std::string& address : addresses) {
    targets_.try_emplace(address, Target{FollowedName(address)});
  }
  timer_.ring_by(Clock::now());
}

bool Dialer::ended(const std::string& address, const std::string& reason) {
  Target& target = targets_.at(address);
  const Time now = Clock::now();
  const Duration doubled = now - target.started > kSteadyAfter ? 0ms : 2 * target.pause;
  target.pause = std::clamp(doubled, kShortestPause, kLongestPause);
  // Spread out, or a whole fleet would come back to a restarted master at the same instant.
  target.due = now + target.pause / 2 + Duration(random_.below(target.pause.count() / 2));
  timer_.ring_by(target.due);
  if (target.has_untried) {
    return false;  // A tool would take it for the name's last word.
  }
  return std::exchange(target.last_reason, reason) != reason && wants(address);
}

void Dialer::note_connected(const std::string& address) {
  Target& target = targets_.at(address);
  target.tried.pop_back();
  target.has_untried = false;
}

void Dialer::dial_those_due() {
  const Time now = Clock::now();
  std::erase_if(targets_, [&](const auto& entry) {
    return entry.second.due != Time::max() && !wants(entry.first);
  });
  for (auto& [address, target] : targets_) {
    if (target.due <= now) {
      dial(address, target, now);
    }
    timer_.ring_by(target.due);
  }
}

void Dialer::dial(const std::string& address, Target& target, Time now) {
  const std::optional<FollowedName::Answer> found = target.name.addresses(now);
  if (!found) {
    target.due = now + kLookupPollInterval;
    return;
  }
  target.due = Time::max();
  target.started = now;
  if (!*found) {
    target.has_untried = false;
    handler_(address, found->error());
    return;
  }
  // By address and not by place, since a name server may shuffle them.
  const auto is_untried = [&](const Address& one) {
    return std::ranges::count(target.tried, one.endpoint()) == 0;
  };
  if (std::ranges::none_of(**found, is_untried)) {
    target.tried.clear();
  }
  const Address next = *std::ranges::find_if(**found, is_untried);
  target.tried.push_back(next.endpoint());
  target.has_untried = std::ranges::any_of(**found, is_untried);
  handler_(address, start_connect(next, target.packets));
}

}  // namespace poolkv::net
