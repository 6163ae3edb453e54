#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/random.h"
#include "protocol/reuse.h"

namespace poolkv::owner {

// Chooses the owners for a put's other copies: those that have just said that they have the most
// room. An eviction frees a value on all its holders, so room keeps appearing where nobody asked
// for it. Filling that first keeps the pools full, and makes all evict at about the same age.
//
// Room comes and goes with every long restore, so the writer asks as it writes. `live` is always
// the live owners, in order.
class Placer {
 public:
  Placer(uint64_t pool_bytes, Random& random) : pool_bytes_(pool_bytes), random_(random) {}

  // Whom to ask for their room, now that workers have begun to write this many bytes more.
  std::vector<Incarnation> probes_for(uint64_t bytes, std::span<const Incarnation> live,
                                      Incarnation self);
  void on_answer(Incarnation owner, protocol::Room room);

  // Whether this owner should be a holder of its workers' next put, which saves a transfer.
  bool should_hold_locally(uint64_t own_bytes, protocol::Room own_room) const;
  // `allowed` rules out those that cannot take the copy. Room decides only among the others that
  // have the least `drawback`.
  std::optional<Incarnation> choose(
      std::span<const Incarnation> live, const std::function<bool(Incarnation)>& allowed,
      const std::function<unsigned(Incarnation)>& drawback = [](Incarnation) { return 0U; });
  void note_sent(Incarnation owner, uint64_t bytes);

  // How much of one save should go to the same holders.
  uint64_t run_bytes() const;

 private:
  struct Probed {
    Incarnation owner{};
    std::optional<double> appetite;  // In bytes. Empty until it has answered.
  };

  double appetite(protocol::Room room) const;
  Probed* find(Incarnation owner);

  uint64_t pool_bytes_;
  Random& random_;
  std::deque<Probed> probed_;  // Oldest first.
  uint64_t bytes_since_probe_ = 0;
};

}  // namespace poolkv::owner
