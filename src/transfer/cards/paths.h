// The ways from this owner to one peer. README.md says how they are paired and judged.
#pragma once

#include <deque>
#include <span>

#include "net/io/socket.h"
#include "transfer/cards/card.h"

namespace poolkv::transfer {

// One of our cards, and one of the peer's addresses. Thread-safe, except for `load`.
class Path {
 public:
  struct Ends {
    Card* card = nullptr;  // Null leaves it to the routes.
    std::string remote;
    uint8_t remote_card = 0;  // Its place in the peer's list.
    bool binds_device = false;
  };

  Path(Ends ends, size_t index, bool has_rivals)
      : ends_(std::move(ends)), index_(index), has_rivals_(has_rivals) {}

  const Ends& ends() const { return ends_; }
  size_t index() const { return index_; }
  // Whether there is another path to the peer. If not, this one is never down or doubted.
  bool has_rivals() const { return has_rivals_; }
  Result<Fd> start_connect(const net::Address& remote) const;

  void note_heard(Time when);
  void note_doubt(Time now) { doubted_ = now; }  // A reader has given up waiting for it.
  bool note_failure(Time now);                   // True unless it was down already.

  Time heard() const { return heard_; }
  Time failed() const { return failed_; }
  Time down_since() const { return down_since_; }
  unsigned failures() const { return failed() > heard() ? failures_.load() : 0; }  // In a row.
  bool is_down() const;
  bool is_doubted() const;
  bool may_be_tried(Time now) const;  // By a link that nothing waits for.

  uint64_t load = 0;  // Bytes that are awaited by it. Under the Puller's lock.

 private:
  const Ends ends_;
  const size_t index_;
  const bool has_rivals_;
  std::atomic<Time> heard_{};
  std::atomic<Time> doubted_{};
  std::atomic<Time> failed_{};
  std::atomic<Time> down_since_{};
  std::atomic<unsigned> failures_ = 0;
};

// What decides the paths to a peer.
struct Pairing {
  std::span<Card* const> ours;
  std::optional<net::Interface> home;  // Where an owner without cards has its one address.
  std::span<const std::string> theirs;
  std::string address;  // The peer's, for those that cannot use its cards.
};

class Paths {
 public:
  // `turn` spreads different pairs of owners over different cards.
  Paths(const Pairing& pairing, size_t turn);

  // The first `width` use each card of both ends. The rest are spares, for when all those are down.
  size_t width() const { return width_; }
  std::deque<Path>& all() { return paths_; }
  bool has(const Path& path) const;
  bool has_one_up() const;

  // Each `user` has its own order of the first `width`. A spare's place is `width`.
  Path& at_place(size_t place, size_t user) { return paths_[(turn_ + user + place) % width_]; }
  size_t place_of(const Path& path, size_t user) const;
  // For a link that is waited for. If all are down, they take turns.
  Path& best(size_t user);

 private:
  std::deque<Path> paths_;
  size_t width_ = 0;
  const size_t turn_;
};

}  // namespace poolkv::transfer
