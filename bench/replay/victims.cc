#include "bench/replay/victims.h"

#include <algorithm>

namespace poolkv::bench {
namespace {

std::optional<Mishap> undone_by(Mishap what) {
  switch (what) {
    case Mishap::kRestart:
    case Mishap::kRestartEmpty:
      return Mishap::kKill;
    case Mishap::kResume:
      return Mishap::kPause;
    case Mishap::kHeal:
      return Mishap::kIsolate;
    default:
      return std::nullopt;
  }
}

}  // namespace

std::optional<size_t> Victims::target_of(Mishap what) const {
  const std::optional<Mishap> undone = undone_by(what);
  if (!undone) {
    return std::nullopt;
  }
  const auto hit = std::ranges::find(not_undone_.rbegin(), not_undone_.rend(), *undone, &Hit::what);
  return hit == not_undone_.rend() ? last_ : hit->node;
}

size_t Victims::choose(Mishap what, size_t named) {
  const size_t node = target_of(what).value_or(named);
  if (const std::optional<Mishap> undone = undone_by(what)) {
    std::erase_if(not_undone_, [&](Hit hit) { return hit.node == node && hit.what == *undone; });
  } else {
    const bool is_throttle = what == Mishap::kStarve || what == Mishap::kStutter;
    not_undone_.push_back({is_throttle ? Mishap::kPause : what, node});
    last_ = node;
  }
  return node;
}

}  // namespace poolkv::bench
