#include "bench/replay/worker.h"

#include <algorithm>
#include <unordered_map>

#include "bench/replay/player.h"

namespace poolkv::bench {
namespace {

// How many of a worker's lines there are up to the last that named a key, the last that put or
// deleted it, and the restore that first saved it.
struct LastUses {
  size_t named = 0;
  size_t written = 0;
  size_t saved = 0;
};

// The threads of one worker. Each takes the next line as soon as it is free and sleeps until that
// is due, so no hand-off lies between a timer and its request.
class Performance {
 public:
  Performance(const Script& script, size_t first, Session& session, Stage& stage)
      : script_(script),
        stage_(stage),
        player_(session, stage.ledger),
        next_(first),
        ended_(script.lines.size()),
        ended_prefix_(first) {}

  void run_thread() {
    for (size_t line = next_++; line < script_.lines.size(); line = next_++) {
      wait_for(script_.lines[line].after);
      play(script_.lines[line].request);
      mark_ended(line);
    }
  }

 private:
  void play(size_t index) {
    const Request& request = stage_.trace.requests[index];
    Outcome& outcome = stage_.outcomes[index];
    const Time due = stage_.start().load() + request.due;
    outcome.queued = std::max(Clock::now() - due, Duration());
    if (outcome.queued == 0s) {
      sleep_until(due);
    }
    outcome.started = Clock::now() - due;
    if (outcome.started > kRequestTimeout) {
      outcome.looked_up = outcome.read = outcome.verified = outcome.write = outcome.ended =
          outcome.started;
      outcome.state = Outcome::State::kAbandoned;
    } else {
      outcome.state = player_.play(request, due, outcome);
    }
  }

  void wait_for(size_t lines) {
    std::unique_lock lock(mutex_);
    progressed_.wait(lock, [&] { return ended_prefix_ >= lines; });
  }

  void mark_ended(size_t line) {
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
  std::atomic<size_t> next_;
  std::mutex mutex_;
  std::condition_variable progressed_;
  std::vector<bool> ended_;
  size_t ended_prefix_;
};

}  // namespace

std::vector<Script> write_scripts(const Trace& trace, Layout layout, uint32_t threads) {
  std::vector<Script> scripts(size_t{layout.hosts} * layout.workers);
  std::vector<std::unordered_map<KeyNumber, LastUses>> uses(scripts.size());
  std::vector<bool> restored(trace.keys);
  const std::vector<uint32_t> largest_sizes = trace.largest_sizes();
  for (size_t index = 0; index < trace.requests.size(); ++index) {
    const Request& request = trace.requests[index];
    const size_t worker = size_t{request.host} * layout.workers + request.worker;
    Script& script = scripts[worker];
    const size_t earlier_lines = script.lines.size();
    size_t after = 0;
    size_t bytes = 0;
    for (const Block& block : request.blocks) {
      const bool writes = request.op == Op::kPut || request.op == Op::kDelete;
      const bool saves = request.op == Op::kRestore && !restored[block.key];
      restored[block.key] = restored[block.key] || request.op == Op::kRestore;
      LastUses& last = uses[worker][block.key];
      const size_t awaited = writes                   ? last.named
                             : request.op == Op::kGet ? std::max(last.written, last.saved)
                                                      : last.written;
      // A request may name a key twice, and must not wait for itself.
      after = std::max(after, std::min(awaited, earlier_lines));
      last.named = earlier_lines + 1;
      last.written = writes ? last.named : last.written;
      last.saved = saves ? last.named : last.saved;
      bytes += largest_sizes[block.key];
    }
    script.lines.push_back({index, after});
    script.needs.largest_request = std::max(script.needs.largest_request, bytes);
  }
  for (size_t worker = 0; worker < scripts.size(); ++worker) {
    scripts[worker].needs.host = worker / layout.workers;
    scripts[worker].needs.threads = threads;
    scripts[worker].needs.workers = scripts.size();
  }
  return scripts;
}

void play_script(const Script& script, Duration from, Session& session, Stage& stage) {
  const auto first = std::ranges::partition_point(script.lines, [&](const Script::Line& line) {
    return stage.trace.requests[line.request].due < from;
  });
  Performance performance(script, first - script.lines.begin(), session, stage);
  std::vector<std::jthread> threads;
  for (uint32_t thread = 0; thread < script.needs.threads; ++thread) {
    threads.emplace_back([&] { performance.run_thread(); });
  }
}

}  // namespace poolkv::bench
