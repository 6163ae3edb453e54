#include "bench/replay/worker.h"

#include <algorithm>

#include "bench/replay/player.h"
#include "bench/replay/savers.h"

namespace poolkv::bench {
namespace {

// Lines that one set of threads shares. Each thread takes the next as soon as it is free and sleeps
// until that is due, so no hand-off lies between a timer and its request.
struct Lane {
  std::vector<size_t> lines;
  std::atomic<size_t> next = 0;
};

// The threads of one worker.
class Performance {
 public:
  Performance(const Script& script, size_t first, Session& session, Stage& stage)
      : script_(script),
        stage_(stage),
        player_(session, stage.ledger),
        ended_(script.lines.size()),
        ended_prefix_(first),
        savers_(script.threads.saving) {
    for (size_t line = first; line < script.lines.size(); ++line) {
      (is_read(cue_of(line).request.op) ? reads_ : writes_).lines.push_back(line);
    }
  }

  void run() {
    std::vector<std::jthread> threads;
    while (threads.size() < script_.threads.reading + script_.threads.writing) {
      Lane& lane = threads.size() < script_.threads.reading ? reads_ : writes_;
      threads.emplace_back([this, &lane] { follow(lane); });
    }
  }

 private:
  Cue cue_of(size_t line) const {
    const size_t index = script_.lines[line].request;
    const Request& request = stage_.trace.requests[index];
    return {request, stage_.start().load() + request.due, stage_.outcomes[index]};
  }

  void follow(Lane& lane) {
    for (size_t next = lane.next++; next < lane.lines.size(); next = lane.next++) {
      wait_for(script_.lines[lane.lines[next]].after);
      play(lane.lines[next]);
    }
  }

  void play(size_t line) {
    const Cue cue = cue_of(line);
    Outcome& outcome = cue.outcome;
    outcome.queued = std::max(cue.waited(), Duration());
    if (outcome.queued == 0s) {
      sleep_until(cue.due);
    }
    outcome.started = cue.waited();
    if (outcome.started > kRequestTimeout) {
      outcome.looked_up = outcome.read = outcome.verified = outcome.write = outcome.ended =
          outcome.started;
      mark_ended(line, Outcome::State::kAbandoned);
      return;
    }
    const bool answered = player_.play(cue);
    if (cue.request.op != Op::kRestore || outcome.hits == cue.request.blocks.size()) {
      end(line, answered);
    } else if (!savers_.offer([=, this] { save(line, answered); })) {
      drop_save(line, answered);
    }
  }

  void save(size_t line, bool was_read) {
    const Cue cue = cue_of(line);
    cue.outcome.save_queued = cue.waited() - cue.outcome.verified;
    if (cue.outcome.save_queued > kRequestTimeout) {
      drop_save(line, was_read);
    } else {
      end(line, player_.save_rest(cue) && was_read);
    }
  }

  void drop_save(size_t line, bool was_read) {
    const Cue cue = cue_of(line);
    cue.outcome.puts = cue.outcome.refused_puts = cue.outcome.dropped_puts =
        cue.request.blocks.size() - cue.outcome.hits;
    end(line, was_read);
  }

  void end(size_t line, bool answered) {
    const Cue cue = cue_of(line);
    cue.outcome.ended = cue.waited();
    cue.outcome.write = cue.outcome.ended - cue.outcome.verified;
    mark_ended(line, answered ? Outcome::State::kServed : Outcome::State::kFailed);
  }

  void wait_for(size_t lines) {
    std::unique_lock lock(mutex_);
    progressed_.wait(lock, [&] { return ended_prefix_ >= lines; });
  }

  void mark_ended(size_t line, Outcome::State state) {
    cue_of(line).outcome.state = state;
    const std::lock_guard lock(mutex_);
    ended_[line] = true;
    while (ended_prefix_ < ended_.size() && ended_[ended_prefix_]) {
      ++ended_prefix_;
    }
    progressed_.notify_all();
  }

  const Script& script_;
  Stage& stage_;
  Player player_;
  Lane reads_;
  Lane writes_;
  std::mutex mutex_;
  std::condition_variable progressed_;
  std::vector<bool> ended_;
  size_t ended_prefix_;
  Savers savers_;  // The last, so that its saves end while all the others still exist.
};

}  // namespace

void play_script(const Script& script, Duration from, Session& session, Stage& stage) {
  const auto first = std::ranges::partition_point(script.lines, [&](const Script::Line& line) {
    return stage.trace.requests[line.request].due < from;
  });
  Performance(script, first - script.lines.begin(), session, stage).run();
}

}  // namespace poolkv::bench
