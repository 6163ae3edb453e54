// One connection. Its work is done in turns, by one thread at a time, and no thread waits for
// another's turn: it leaves word, and that thread takes one more.
#pragma once

#include <optional>

#include "net/io/socket.h"
#include "transfer/cards/stall_detector.h"
#include "transfer/tcp/channel.h"
#include "transfer/tcp/context.h"

namespace poolkv::transfer {

class Link : public Task, public std::enable_shared_from_this<Link> {
 public:
  void run() final;

  // These may be called from any thread.
  void wake();
  void expect_input() { thread_.load()->expect_input(); }
  void wake_if_due(Time now);
  // Whether it is this process, and not the peer, that the link is waiting for.
  bool is_behind();
  Duration round_trip();
  std::optional<net::SendProgress> send_progress();  // Empty during a turn.

  // These are for a link that dials.
  Path& path() const { return *path_; }
  bool has_stalled() const { return has_stalled_; }
  // Then it says nothing against the peer, and whoever has lost a note will send it again.
  bool is_only_stranded(const Paths& paths) const { return has_stalled_ && paths.has_one_up(); }
  // An encrypted link is due for a successor at a random age, so that a fleet's links do not end
  // together. Once it is overdue, it must be given no more work even if it has none.
  bool is_due_for_successor(Time now) const { return is_encrypted_ && now >= successor_due_; }
  bool is_overdue(Time now) const {
    return is_encrypted_ && now >= made_at_ + context_.options.link_lifetime * 19 / 20;
  }
  void check_path(Time now);  // For the PathWatch. It closes a link whose path has died.

 protected:
  // What a turn moves before it lets other links have the thread.
  static constexpr size_t kBytesPerTurn = 2 * kMiB;

  // Of two, the later one holds.
  enum class Next { kAwaitInput, kAwaitRoom, kMoreToDo, kClose };

  // The admission must be no younger than the link's channel.
  Link(Context& context, Urgency lane, net::Admission admission)
      : context_(context),
        admission_(std::move(admission)),
        lane_(lane),
        thread_(&context.threads(lane).first()) {}
  // For one that has yet to dial.
  Link(Context& context, Urgency lane, std::shared_ptr<Path> path);
  // With a channel that another link has given up.
  Link(Context& context, IoThread& thread, Channel channel);

  // Called only while the channel is open and its handshake is over.
  virtual Next exchange() = 0;
  // Called at every turn that ends without a channel.
  virtual void wind_up() = 0;
  // Called at the start of every turn. False closes the link.
  virtual bool prepare() = 0;

  // For `check_path`, and so on another thread.
  virtual Time last_heard() const { return {}; }  // Zero unless it has tested its path.
  virtual bool awaits_bytes() const { return false; }
  virtual void ping() {}
  void watch_path();  // From any thread, with each request.

  // A short turn on the caller's thread, which saves waking the link's own. If the link is busy, or
  // `write` returns false, a full turn follows.
  template <class Write>
  void write_now(Write write) {
    if (begin_turn()) {
      end_short_turn(is_secure_ && !has_lapsed_ && write());
    }
  }

  // The rest are for the thread whose turn it is.
  Urgency lane() const { return lane_; }
  bool is_lent() const { return is_lent_; }
  // Input gives a lent link no turn, and nothing closes it: the loan has its socket's number.
  void set_lent(bool lent);
  bool is_backed_up() const { return signed_bytes_ > 0; }  // The socket has refused some frames.
  void open(Channel channel);
  void dial_once(Incarnation peer);
  // As it closes against this end's will. True if the path was not yet known to be down.
  bool blame_path();
  Channel give_up_channel();  // The turn must then close the link.
  void join_lane(Urgency lane) { join_lane(lane, context_.threads(lane).next_in_turn()); }
  void join_lane(Urgency lane, IoThread& thread);
  // A link that turns busy moves to an idler thread, if its own has other busy links.
  void set_busy(bool busy);
  Next reject();
  Next write_outbox(bool more_follows = false);

  void tell_events();
  void end_run_of_events();

  Context& context_;
  std::vector<Event> events_;  // Those that are yet to be told.
  bool owes_lull_ = false;
  bool signs_frames_ = true;
  Card* card_ = nullptr;  // At this end, if it is one of this owner's.
  std::optional<Channel> channel_;
  Bytes outbox_;                         // Frames, which `write_outbox` signs.
  std::atomic<Time> due_ = Time::max();  // When it needs a turn even if nothing happens.

 private:
  bool begin_turn();
  void end_short_turn(bool finished);
  Next turn();
  void watch(bool also_for_room);
  void move_to(IoThread& thread);
  void close();

  const net::Admission admission_;
  std::atomic<bool> has_lapsed_ = false;
  const Time made_at_ = Clock::now();
  Time successor_due_ = Time::max();
  std::atomic<bool> is_encrypted_ = false;
  std::shared_ptr<Path> path_;  // Null if it was accepted.
  std::atomic<bool> is_watched_ = false;
  std::atomic<bool> has_stalled_ = false;
  StallDetector stalls_;
  bool has_dialled_ = false;
  size_t signed_bytes_ = 0;  // At the front of the outbox.
  bool is_secure_ = false;
  bool is_busy_ = false;
  bool is_lent_ = false;
  bool was_lent_ = false;
  Urgency lane_;
  std::atomic<IoThread*> thread_;

  std::mutex turn_mutex_;
  bool in_turn_ = false;
  bool wants_turn_ = false;
  bool is_scheduled_ = false;
  bool awaits_room_ = false;
};

}  // namespace poolkv::transfer
