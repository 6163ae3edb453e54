#pragma once

#include <cstddef>
#include <cstdint>
#include <set>

namespace poolkv::owner {

// Numbered jobs that an owner has yet to take on. Parties take turns, so that one's flood does not
// hold up another's single job.
template <class Party>
class FairLine {
 public:
  bool empty() const { return waiting_.empty(); }

  // False if the line is full. Even then it has a place for a party that is not in it.
  [[nodiscard]] bool join(Party party, uint64_t job) {
    const auto own = waiting_.lower_bound({party, 0});
    if (waiting_.size() >= kMostWaiting && own != waiting_.end() && own->first == party) {
      return false;
    }
    waiting_.emplace(party, job);
    return true;
  }

  void leave(Party party, uint64_t job) { waiting_.erase({party, job}); }

  // The oldest job of the next party. The line must not be empty.
  uint64_t take_next() {
    const auto after = waiting_.upper_bound({last_served_, UINT64_MAX});
    const auto entry = waiting_.extract(after != waiting_.end() ? after : waiting_.begin());
    last_served_ = entry.value().first;
    return entry.value().second;
  }

 private:
  static constexpr size_t kMostWaiting = 4096;  // The keys of so many reads take 64 MiB at most.

  std::set<std::pair<Party, uint64_t>> waiting_;
  Party last_served_{};
};

}  // namespace poolkv::owner
