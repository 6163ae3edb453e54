// The replay from end to end, on a store that can be told to misbehave.
#include <gtest/gtest.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <sstream>

#include "bench/replay/figures.h"
#include "bench/replay/savers.h"
#include "bench/replay/victims.h"
#include "bench/workload/trace_file.h"

namespace poolkv::bench {
namespace {

enum class Flaw {
  kNone,
  kTearsValues,
  kIgnoresOverwrites,
  kIgnoresDeletes,
  kWritesInPlace,
  kForgets,
  kSlow,
  kWritesAwaitReads
};

constexpr Duration kSlowRead = 200ms;
constexpr size_t kAwaitedReads = 21;

// Keeps its values in the worker's own memory.
class FlawedSession final : public Session {
 public:
  explicit FlawedSession(Flaw flaw) : flaw_(flaw) {}

  Reading read(Keys keys, std::span<const size_t> /*sizes*/, bool prefix) override {
    sleep_until(Clock::now() + (flaw_ == Flaw::kSlow ? kSlowRead : 0s));
    const std::lock_guard lock(mutex_);
    ++reads_;
    was_read_.notify_all();
    Reading reading{.hold = std::make_shared<Values>(values_)};
    for (const Key key : keys) {
      if (const auto found = values_.find(key); found != values_.end() && flaw_ != Flaw::kForgets) {
        reading.values.emplace_back(Found{*found->second});
      } else if (prefix) {
        break;
      } else {
        reading.values.emplace_back();
      }
    }
    return reading;
  }

  std::vector<Written> write(Keys keys, std::span<const size_t> sizes, PutOptions options,
                             const Filler& fill) override {
    std::unique_lock lock(mutex_);
    was_read_.wait(lock,
                   [&] { return flaw_ != Flaw::kWritesAwaitReads || reads_ >= kAwaitedReads; });
    for (size_t index = 0; index < keys.size(); ++index) {
      std::shared_ptr<Bytes>& value = values_[std::string(keys[index])];
      if (value && (options.if_absent || flaw_ == Flaw::kIgnoresOverwrites)) {
        continue;
      }
      const Bytes old = value ? *value : Bytes();
      if (!value || flaw_ != Flaw::kWritesInPlace) {
        value = std::make_shared<Bytes>(sizes[index]);
      }
      fill(index, *value);
      if (flaw_ == Flaw::kTearsValues && !old.empty()) {
        std::copy(old.end() - 8, old.end(), value->end() - 8);
      }
    }
    return std::vector(keys.size(), Written::kDone);
  }

  std::vector<Written> erase(Keys keys) override {
    const std::lock_guard lock(mutex_);
    for (const Key key : flaw_ == Flaw::kIgnoresDeletes ? Keys() : keys) {
      values_.erase(std::string(key));
    }
    return std::vector(keys.size(), Written::kDone);
  }

 private:
  using Values = std::map<std::string, std::shared_ptr<Bytes>, std::less<>>;

  Flaw flaw_;
  std::mutex mutex_;
  Values values_;
  size_t reads_ = 0;
  std::condition_variable was_read_;
};

struct FlawedStore final : Store {
  StoreShape shape() const override { return {0, 1, kGiB, 1}; }
  std::vector<StoreProcess> processes() const override { return {}; }
  std::optional<Fill> fill() const override { return std::nullopt; }
  Result<std::unique_ptr<Session>> connect(const Needs& /*needs*/) const override {
    return {std::make_unique<FlawedSession>(flaw)};
  }

  Flaw flaw{};
};

Report replay(const std::string& lines, Flaw flaw, uint32_t threads = 4) {
  std::istringstream input(lines);
  const Trace trace = *parse_trace(input, {.block_size = 4096, .layout = {1, 1}});
  FlawedStore store;
  store.flaw = flaw;
  Report report;
  add_figures(trace, *direct(trace, store, trace.layout(), threads, "test"), store.shape(), true,
              report);
  return report;
}

// All due at once: only the order of a worker's requests on each key keeps them apart. A restore
// does not wait for an earlier one's save, so the delete of "d" stands between the two.
constexpr const char* kEveryOp = R"(
{"t_us": 0, "op": "put", "keys": ["a"]}
{"t_us": 0, "op": "get", "keys": ["a"], "hold_us": 60000000}
{"t_us": 0, "op": "put", "keys": ["a"], "pin": true}
{"t_us": 0, "op": "get", "keys": ["a"]}
{"t_us": 0, "op": "restore", "keys": ["b", "c"]}
{"t_us": 0, "op": "delete", "keys": ["d"]}
{"t_us": 0, "op": "restore", "keys": ["b", "c", "d", "d"]}
{"t_us": 0, "op": "delete", "keys": ["b"]}
{"t_us": 0, "op": "get", "keys": ["b", "c"]}
)";

TEST(Replay, FindsNothingWrongWithARightStore) {
  const Report report = replay(kEveryOp, Flaw::kNone);
  EXPECT_EQ(report.number("wrong_answers"), 0);
  EXPECT_EQ(report.number("served_share"), 1);
  EXPECT_DOUBLE_EQ(report.number("byte_hit_ratio"), 5.0 / 9);
  EXPECT_DOUBLE_EQ(report.number("ideal_lru_byte_hit_ratio"), 5.0 / 9);
}

TEST(Replay, CatchesEachKindOfWrongAnswer) {
  const std::pair<Flaw, const char*> cases[] = {{Flaw::kTearsValues, "corrupt_values"},
                                                {Flaw::kWritesInPlace, "corrupt_values"},
                                                {Flaw::kIgnoresOverwrites, "stale_values"},
                                                {Flaw::kIgnoresDeletes, "stale_values"},
                                                {Flaw::kForgets, "lost_pinned_values"}};
  for (const auto& [flaw, figure] : cases) {
    const Report report = replay(kEveryOp, flaw);
    EXPECT_EQ(report.number(figure), 1) << static_cast<int>(flaw);
    EXPECT_EQ(report.number("wrong_answers"), 1) << static_cast<int>(flaw);
  }
}

TEST(Replay, CountsAWaitFromWhenItsRequestWasDue) {
  const std::string get = R"({"t_us": 0, "op": "get", "keys": ["a"]})"
                          "\n";
  const Report report = replay(get + get + get, Flaw::kSlow, /*threads=*/1);
  EXPECT_GE(report.number("restore_us.max"), 3 * kSlowRead / 1us);
}

TEST(Replay, ReadsWhileWritesAreStuckAndCountsDroppedSavesAsRefused) {
  constexpr size_t kRestores = kAwaitedReads - 1;
  const auto line = [](const std::string& op, const std::string& key) {
    return R"({"t_us": 0, "op": ")" + op + R"(", "keys": [")" + key + "\"]}\n";
  };
  std::string lines = line("put", "a");
  for (size_t key = 0; key < kRestores; ++key) {
    lines += line("restore", std::to_string(key));
  }
  const Report report = replay(lines + line("get", "b"), Flaw::kWritesAwaitReads, /*threads=*/1);

  constexpr size_t kSaved = 1 + Savers::kWaitingPerThread;
  EXPECT_EQ(report.number("served_share"), 1);
  EXPECT_EQ(report.number("save_us.count"), kSaved);
  EXPECT_DOUBLE_EQ(report.number("refused_put_share"), ratio(kRestores - kSaved, kRestores + 1));
  EXPECT_EQ(report.number("dropped_put_share"), report.number("refused_put_share"));
  EXPECT_EQ(report.number("kept_up"), 0);
}

TEST(Replay, LeavesOutWhatIsDueWhileAWorkerIsDead) {
  const Report report = replay(R"(
{"t_us": 0, "op": "fault", "what": "kill", "role": "worker", "worker": 1}
{"t_us": 1500000, "worker": 1, "op": "get", "keys": ["a"]}
{"t_us": 1500001, "op": "fault", "what": "restart", "role": "worker"}
{"t_us": 3000000, "worker": 1, "op": "get", "keys": ["a"]}
)",
                               Flaw::kNone);
  EXPECT_EQ(report.number("requests_of_dead_workers"), 1);
  EXPECT_EQ(report.number("timed_requests"), 1);
}

TEST(Replay, HostsThatFailTogetherAreNoneOfTheOthers) {
  const Report report = replay(R"(
{"t_us": 0, "op": "fault", "what": "pause", "role": "worker", "host": 0, "worker": 0}
{"t_us": 0, "op": "fault", "what": "pause", "role": "worker", "host": 1, "worker": 0}
{"t_us": 500000, "host": 0, "op": "get", "keys": ["a"]}
{"t_us": 500000, "host": 1, "op": "get", "keys": ["a"]}
)",
                               Flaw::kNone);
  EXPECT_EQ(report.number("timed_requests"), 2);
  EXPECT_EQ(report.rows("faults").front().number("other_hosts_restore_us.count"), 0);
}

TEST(Victims, AnUndoGoesToTheNodeLastHit) {
  Victims victims;
  EXPECT_EQ(victims.choose(Mishap::kRestart, 7), 7);
  victims.choose(Mishap::kKill, 1);
  victims.choose(Mishap::kKill, 2);
  victims.choose(Mishap::kPause, 3);
  EXPECT_EQ(victims.choose(Mishap::kRestart, 0), 2);
  EXPECT_EQ(victims.choose(Mishap::kRestartEmpty, 0), 1);
  EXPECT_EQ(victims.choose(Mishap::kResume, 0), 3);
}

}  // namespace
}  // namespace poolkv::bench
