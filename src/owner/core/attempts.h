#pragma once

#include <vector>

#include "transfer/transport.h"

namespace poolkv::owner {

// Whom one fetch asks, in what order, and how long it waits for each: see journal/fan-out.md.
class Attempts {
 public:
  // In the order in which to try them. The sources that the leader named go first.
  void add(transfer::Peer source, bool is_named);

  bool are_over() const { return next_ == attempts_.size(); }
  const transfer::Peer& source() const { return attempts_[next_].source; }
  Duration patience() const;

  // Either of these ends an attempt.
  void on_silence();
  void on_refusal();

 private:
  enum class Round : uint8_t { kFirst, kBeforeHolders, kLast };

  struct Attempt {
    transfer::Peer source;
    Round round = Round::kFirst;
  };

  bool has_untried_source() const;

  std::vector<Attempt> attempts_;
  size_t next_ = 0;
  size_t named_ = 0;
  bool was_refused_ = false;
};

}  // namespace poolkv::owner
