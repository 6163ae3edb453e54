// What each way into the pool and out of it costs the caller, beside the checksum that all need.
#include <fmt/core.h>
#include <poolkv/client.h>

#include <ctime>

#include "base/checksum.h"
#include "bench/common/command.h"
#include "bench/common/payload.h"
#include "bench/common/scratch_cluster.h"

namespace poolkv::bench {
namespace {

constexpr Duration kCopiesTimeout = 30s;

struct BatchShape {
  size_t count;
  size_t bytes;
};

constexpr BatchShape kBatchShapes[] = {{1, 4 * kKiB},    {256, 4 * kKiB}, {1, 256 * kKiB},
                                       {16, 256 * kKiB}, {1, kMiB},       {16, kMiB},
                                       {1, 8 * kMiB}};

// Of all the threads of this process, in the kernel too.
Duration time_on_cores() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// One batch of keys, written and read again and again, with new bytes each time.
class CopyRounds {
 public:
  CopyRounds(Client client, BatchShape shape)
      : client_(std::move(client)),
        sizes_(shape.count, shape.bytes),
        buffers_(shape.count, Bytes(shape.bytes)) {
    for (Bytes& buffer : buffers_) {
      names_.push_back(fmt::format("copies-{}", names_.size()));
      values_.emplace_back(buffer);
      targets_.push_back({buffer});
    }
    keys_.assign(names_.begin(), names_.end());
  }

  // False if a call failed, or gave other bytes than were written.
  bool run_round() {
    return put() && read_back() && write_slots("slot", {}) && read_back() &&
           write_slots("in_place", {.in_place = true}) && read_back();
  }

  // The medians, for each value.
  void add_figures(Report& row) const {
    for (const auto& [step, times] : steps_) {
      row.set(step + "_us", times.percentile_us(0.5) / static_cast<double>(keys_.size()));
    }
  }

 private:
  template <class Work>
  auto timed(const std::string& step, Work work) {
    const Duration before = time_on_cores();
    auto result = work();
    const Duration spent = time_on_cores() - before;
    steps_[step].record(spent);
    return result;
  }

  static bool all_ok(const std::vector<Result<>>& results) {
    return std::ranges::all_of(results, &Result<>::ok);
  }

  bool put() {
    timed("produce", [&] {
      stamp_ += keys_.size();
      for (size_t i = 0; i < keys_.size(); ++i) {
        fill_payload(buffers_[i], stamp_ + i);
      }
      return stamp_;
    });
    timed("checksum", [&] {
      uint32_t checksum = 0;
      for (const ByteSpan value : values_) {
        checksum = crc32c(value, checksum);
      }
      return checksum;
    });
    return all_ok(
        timed("put", [&] { return client_.put_many(keys_, values_, {}, kCopiesTimeout); }));
  }

  // The whole includes producing the bytes, since that takes the buffers' page faults.
  bool write_slots(const std::string& kind, ReserveOptions options) {
    stamp_ += keys_.size();
    return timed(kind + "_whole", [&] {
      std::vector<Slot> slots;
      for (Result<Slot>& slot : client_.reserve_many(keys_, sizes_, options, kCopiesTimeout)) {
        if (!slot) {
          return false;
        }
        fill_payload(slot->buffer(), stamp_ + slots.size());
        slots.push_back(*std::move(slot));
      }
      return all_ok(
          timed(kind + "_commit", [&] { return client_.commit_many(slots, {}, kCopiesTimeout); }));
    });
  }

  bool read_back() {
    const auto sizes =
        timed("get_into", [&] { return client_.get_many_into(keys_, targets_, kCopiesTimeout); });
    for (size_t i = 0; i < keys_.size(); ++i) {
      if (!sizes[i] || *sizes[i] != sizes_[i] || !is_payload(buffers_[i], stamp_ + i)) {
        return false;
      }
    }
    return true;
  }

  Client client_;
  const std::vector<size_t> sizes_;
  std::vector<Bytes> buffers_;
  std::vector<ByteSpan> values_;
  std::vector<Scatter> targets_;
  std::vector<std::string> names_;
  std::vector<Key> keys_;
  uint64_t stamp_ = entropy();
  std::map<std::string, Histogram> steps_;
};

class CopiesCommand final : public Command {
 public:
  void declare(Flags& flags) override { flags.add("--rounds", &rounds_, "For each size of batch"); }

  Result<Report> run() override {
    if (rounds_ == 0) {
      return Error{ErrorCode::kInvalidArgument, "--rounds must be 1 or more"};
    }
    const auto cluster = ScratchCluster::launch({.owners = 2, .pools = {256 * kMiB}});
    const Result<Client> client =
        cluster ? Client::connect((*cluster)->nodes().owners[0].socket, kCopiesTimeout)
                : cluster.error();
    if (!client) {
      return client.error();
    }
    Report report;
    for (const BatchShape shape : kBatchShapes) {
      CopyRounds batch(*client, shape);
      for (uint32_t round = 0; round < rounds_; ++round) {
        if (!batch.run_round()) {
          return Error{ErrorCode::kSystem, "a value was refused, or was not read as it was put"};
        }
      }
      Report row;
      row.set("values", shape.count);
      row.set("bytes", shape.bytes);
      batch.add_figures(row);
      report.add_row("core_time_for_each_value", row);
    }
    return report;
  }

 private:
  uint32_t rounds_ = 100;
};

const Registration<CopiesCommand> kCopies(
    "copies", "Count a worker's time on its cores for puts, slots and reads that copy");

}  // namespace
}  // namespace poolkv::bench
