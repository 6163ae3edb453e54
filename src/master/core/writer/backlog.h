#pragma once

#include <deque>
#include <variant>

#include "base/spinning_mutex.h"
#include "consensus/snapshot/deferred_snapshot.h"
#include "master/core/notes.h"

namespace poolkv::master {

// What the consensus thread has told a shard, on its way to the writer.
class Backlog {
 public:
  struct Appended {
    LogIndex index{};
    Bytes entry;
  };
  struct Truncated {
    LogIndex index{};
  };
  struct Committed {
    LogIndex index{};
    Bytes entry;
    Time at;
  };
  struct Follow {};
  struct Report {};
  struct Count {};  // What each namespace has.
  using Freeze = consensus::DeferredSnapshot::Promise;

  // The writer heeds a note as soon as it has it, and does a job only after all earlier ones.
  using Note = std::variant<Appended, Truncated, consensus::VoterView>;
  using Job = std::variant<Committed, Follow, Report, Count, AskLastCopies, Freeze>;

  void add_note(Note note);
  void add_job(Job job);
  bool empty() const;
  size_t unfinished_bytes() const { return unfinished_bytes_; }
  std::optional<LogIndex> first_unfinished() const;

  // For the writer.
  void take(std::vector<Note>& notes, std::deque<Job>& jobs);
  void finish(const Committed& committed);

 private:
  mutable SpinningMutex mutex_;
  std::vector<Note> notes_;
  std::vector<Job> jobs_;
  std::deque<LogIndex> unfinished_;
  std::atomic<size_t> unfinished_bytes_ = 0;
};

}  // namespace poolkv::master
