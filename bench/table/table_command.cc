// poolkv-bench table: one master's replicated state by itself, with no log, links or leader.
#include <fstream>
#include <thread>

#include "bench/common/command.h"
#include "bench/common/process.h"
#include "bench/common/scratch.h"
#include "bench/table/shard_traffic.h"
#include "master/core/shard_state/shard_snapshot.h"

namespace poolkv::bench::table {
namespace {

using master::RecordTable;
using master::ShardCommand;
using master::ShardState;

constexpr uint64_t kPutsInAPass = 16;  // With their evictions, as many commands as a writer's.
constexpr uint64_t kPassesUntilSettled = 100;
constexpr uint32_t kMostOwners = 10'000;

// As a writer does.
void apply_pass(ShardState& state, LogIndex index, std::span<const ShardCommand> commands) {
  state.prefetch(commands);
  for (const ShardCommand& command : commands) {
    state.apply(index, command);
  }
}

class TableCommand final : public Command {
 public:
  void declare(Flags& flags) override {
    flags.add("--keys", &keys_, "Live keys");
    flags.add("--shards", &shard_count_, "Shards, which take turns");
    flags.add("--owners", &owners_, "Owners that hold the values");
    flags.add("--run-blocks", &run_blocks_, "Puts in a row with the same holders; 1 is plain keys");
    flags.add("--turnovers", &turnovers_, "How often the keys are then all replaced");
  }

  Result<Report> run() override {
    if (shard_count_ < 1 || shard_count_ > UINT16_MAX || keys_ / shard_count_ < kPutsInAPass ||
        owners_ < 2 || owners_ > kMostOwners || run_blocks_ < 1 || !(turnovers_ >= 0)) {
      return Error{ErrorCode::kInvalidArgument,
                   "--shards must be from 1 to 65535, --keys at least 16 for each, --owners from 2 "
                   "to 10000, --run-blocks at least 1, and --turnovers at least 0"};
    }
    scratch_.keep = false;
    keys_of_shard_ = keys_ / shard_count_ / kPutsInAPass * kPutsInAPass;
    keys_ = keys_of_shard_ * shard_count_;
    report_.set("keys", keys_);
    memory_at_first_ = resident_bytes(getpid());
    Result<> done;
    std::jthread([&] { done = conduct(); }).join();  // A writer is not the main thread either.
    report_.set("wrong_answers", wrong_answers_);
    return done ? Result<Report>(std::move(report_)) : done.error();
  }

 private:
  struct Shard {
    ShardTraffic traffic;
    ShardState state;
  };

  Result<> conduct() {
    const ShardTraffic::Options options{keys_of_shard_, static_cast<uint16_t>(shard_count_),
                                        owners_, run_blocks_};
    for (uint32_t number = 1; number <= shard_count_; ++number) {
      Shard& shard = shards_.emplace_back(ShardTraffic(options, static_cast<GroupId>(number)));
      shard.state.apply(LogIndex{1}, shard.traffic.roster());
    }
    write("fill", keys_of_shard_);
    write("churn", static_cast<uint64_t>(turnovers_ * static_cast<double>(keys_of_shard_)));
    look_up_all("lookup");
    if (Result<> saved = save(); !saved) {
      return saved;
    }
    if (Result<> restored = restore(); !restored) {
      return restored;
    }
    look_up_all("lookup_after_restart");
    return {};
  }

  void write(const std::string& phase, uint64_t puts_of_shard) {
    Histogram passes;
    std::vector<ShardCommand> commands;
    for (const uint64_t end = puts_ + puts_of_shard; puts_ < end; puts_ += kPutsInAPass) {
      const LogIndex index{kPassesUntilSettled + puts_ / kPutsInAPass};
      for (Shard& shard : shards_) {
        commands.assign(1, master::Settle{LogIndex{raw(index) - kPassesUntilSettled}});
        for (uint64_t put = puts_; put < puts_ + kPutsInAPass && put >= keys_of_shard_; ++put) {
          commands.emplace_back(shard.traffic.eviction(put - keys_of_shard_));
        }
        for (uint64_t put = puts_; put < puts_ + kPutsInAPass; ++put) {
          commands.emplace_back(shard.traffic.put(put));
        }
        const Time start = Clock::now();
        apply_pass(shard.state, index, commands);
        passes.record(Clock::now() - start);
      }
    }
    report_.set(phase + ".us_per_put", passes.mean_us() / kPutsInAPass);
    report_.set(phase + ".pass_us", passes);
    report_memory(phase);
  }

  void look_up_all(const std::string& phase) {
    Duration spent{};
    for (uint64_t first = puts_ - keys_of_shard_; first < puts_; first += kPutsInAPass) {
      for (const Shard& shard : shards_) {
        spent += look_up_few(shard, first);
      }
    }
    for (const Shard& shard : shards_) {
      wrong_answers_ += shard.state.values() != keys_of_shard_ ? 1 : 0;
    }
    report_.set(phase + ".us_per_key", ratio(in_seconds(spent) * 1e6, keys_));
  }

  // As a link thread does.
  Duration look_up_few(const Shard& shard, uint64_t first) {
    std::array<protocol::Put, kPutsInAPass> puts;
    std::ranges::generate(puts, [&] { return shard.traffic.put(first++); });
    const Time start = Clock::now();
    for (int step = 0; step < RecordTable::kPrefetchSteps; ++step) {
      for (const protocol::Put& put : puts) {
        shard.state.prefetch_for_reading(put.value.key, step);
      }
    }
    for (const protocol::Put& put : puts) {
      const std::optional record = shard.state.records().find(put.value.key);
      const bool is_right = record && record->value == put.value && record->holders == put.holders;
      unsettled_ += shard.state.has_tombstone(put.value.key) ? 1 : 0;
      wrong_answers_ += is_right ? 0 : 1;
    }
    return Clock::now() - start;
  }

  std::filesystem::path file_of(size_t shard) const {
    return scratch_.path / std::to_string(shard);
  }

  Result<> save() {
    Histogram freezes;
    uint64_t bytes = 0;
    const Time start = Clock::now();
    for (size_t index = 0; index < shards_.size(); ++index) {
      const Time frozen = Clock::now();
      master::ShardSnapshot snapshot(shards_[index].state);
      freezes.record(Clock::now() - frozen);
      std::ofstream file(file_of(index), std::ios::binary);
      for (Bytes chunk; snapshot.next(chunk); bytes += chunk.size()) {
        const auto size = static_cast<std::streamsize>(chunk.size());
        file.write(reinterpret_cast<const char*>(&size), sizeof size);
        file.write(reinterpret_cast<const char*>(chunk.data()), size);
      }
      if (!file.flush()) {
        return Error{ErrorCode::kSystem, "cannot write " + file_of(index).string()};
      }
    }
    report_.set("snapshot.seconds", in_seconds(Clock::now() - start));
    report_.set("snapshot.longest_freeze_us", freezes.max_us());
    report_.set("snapshot.bytes_per_key", ratio(bytes, keys_));
    return {};
  }

  Result<> restore() {
    for (Shard& shard : shards_) {
      shard.state = {};
    }
    const Time start = Clock::now();
    for (size_t index = 0; index < shards_.size(); ++index) {
      master::ShardRestoration restoration(
          [&](ShardState& state) { std::swap(shards_[index].state, state); });
      std::ifstream file(file_of(index), std::ios::binary);
      Bytes chunk;
      bool is_sound = true;
      for (std::streamsize size = 0; file.read(reinterpret_cast<char*>(&size), sizeof size);) {
        chunk.resize(size);
        file.read(reinterpret_cast<char*>(chunk.data()), size);
        is_sound = is_sound && restoration.add(chunk);
      }
      if (!is_sound || !restoration.finish()) {
        return Error{ErrorCode::kSystem, "cannot restore " + file_of(index).string()};
      }
    }
    report_.set("restart.seconds", in_seconds(Clock::now() - start));
    report_memory("restart");
    return {};
  }

  void report_memory(const std::string& phase) {
    report_.set(phase + ".bytes_per_key",
                ratio(resident_bytes(getpid()) - memory_at_first_, keys_));
  }

  uint64_t keys_ = 17'000'000;
  uint32_t shard_count_ = protocol::Settings{}.shards;
  uint32_t owners_ = 600;
  uint32_t run_blocks_ = 8;
  double turnovers_ = 2;

  Scratch scratch_;
  std::deque<Shard> shards_;
  uint64_t keys_of_shard_ = 0;
  uint64_t puts_ = 0;  // So far, in each shard.
  uint64_t memory_at_first_ = 0;
  uint64_t unsettled_ = 0;
  uint64_t wrong_answers_ = 0;
  Report report_;
};

const Registration<TableCommand> kTable("table", "Fill, churn, save and restore a master's tables");

}  // namespace
}  // namespace poolkv::bench::table
