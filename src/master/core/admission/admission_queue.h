#pragma once

#include <span>
#include <vector>

#include "protocol/shard.h"

namespace poolkv::master {

struct Request {
  LinkId link{};
  protocol::ShardRequest message;
  Time arrived;
};

// Requests of one kind, served in turns of a bounded size, so that neither the other kind nor
// renewals and consensus ever wait behind more than one turn.
class AdmissionQueue {
 public:
  explicit AdmissionQueue(size_t longest_turn) : longest_turn_(longest_turn), turn_(longest_turn) {}

  size_t size() const { return requests_.size() - served_; }
  Duration wait(Time now) const { return size() > 0 ? now - requests_[served_].arrived : 0s; }
  // A burst is no overload. A long line that has not been cleared for a while is.
  bool is_overloaded() const { return is_standing_ && size() >= kTurnsInOverload * turn_; }

  void add(const Request& request) { requests_.push_back(request); }
  // They last until the next call.
  std::span<const Request> take_turn(Time now);

 private:
  static constexpr size_t kTurnsInOverload = 3;

  void fit_turn(Duration round);

  const size_t longest_turn_;
  size_t turn_;
  std::vector<Request> requests_;
  size_t served_ = 0;
  Time last_turn_;
  Time last_cleared_;
  bool is_standing_ = false;
};

}  // namespace poolkv::master
