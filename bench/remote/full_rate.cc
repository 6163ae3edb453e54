#include <cmath>
#include <mutex>

#include "base/random.h"
#include "bench/common/payload.h"
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr double kGetsPerSecond = 2000;
constexpr size_t kGetsPerPut = 4;
constexpr size_t kGetsPerSample = 10;
constexpr size_t kCallingThreads = 16;

// Makes calls at random times, whether or not the earlier ones have returned.
class OpenLoop {
 public:
  // Takes its number, and returns its wait.
  using Call = std::function<Result<Duration>(size_t)>;

  void run(size_t calls, double per_second, const Call& call) {
    Random random(entropy());
    std::vector<Time> due(calls);
    Time last = Clock::now() + 10ms;
    for (Time& time : due) {
      time = last += duration_cast<Duration>(-std::log(1 - random.fraction()) / per_second * 1s);
    }
    std::atomic<size_t> next = 0;
    std::vector<std::jthread> threads;
    while (threads.size() < kCallingThreads) {
      threads.emplace_back([&] {
        for (size_t number = next++; number < calls; number = next++) {
          const Duration for_a_thread = std::max(Clock::now() - due[number], Duration{});
          std::this_thread::sleep_for(due[number] - Clock::now());
          record(for_a_thread, call(number));
        }
      });
    }
  }

  const Histogram& waits() const { return waits_; }
  uint64_t failures() const { return failures_; }

 private:
  void record(Duration for_a_thread, const Result<Duration>& wait) {
    const std::lock_guard lock(mutex_);
    if (wait) {
      waits_.record(for_a_thread + *wait);
    } else {
      ++failures_;
    }
  }

  std::mutex mutex_;
  Histogram waits_;
  uint64_t failures_ = 0;
};

Result<Duration> save_a_block(Client& client, ByteSpan value) {
  const std::string key = "saved-" + std::to_string(claimed_stamp(value));
  const Time start = Clock::now();
  const Result<> saved = client.save_from(std::array{Key(key)}, std::array{Gather{value}})[0];
  return saved ? Result<Duration>(Clock::now() - start) : saved.error();
}

// Reads each of the blocks once.
void run_at_full_rate(Testbed& testbed, Blocks stock, ColdBuffers& buffers, OpenLoop& gets,
                      OpenLoop& puts) {
  const uint64_t size = stock[0].size;
  const size_t saves = stock.size() / kGetsPerPut;
  const MutableByteSpan memory = buffers.take((saves + stock.size()) * size);
  const auto buffer = [&](size_t number) { return memory.subspan(number * size, size); };
  for (size_t number = 0; number < saves; ++number) {
    fill_payload(buffer(number), entropy());
  }
  const std::jthread saver([&] {
    puts.run(saves, kGetsPerSecond / kGetsPerPut, [&](size_t number) {
      return save_a_block(testbed.client(Testbed::kReaderHost), buffer(number));
    });
  });
  gets.run(stock.size(), kGetsPerSecond, [&](size_t number) {
    return testbed.restore_into(stock.subspan(number, 1), buffer(saves + number));
  });
}

}  // namespace

Result<> measure_full_rate(Testbed& testbed, uint32_t samples, Report& report) {
  ColdBuffers buffers(kStockBytes + kStockBytes / kGetsPerPut);
  for (const uint64_t size : {256 * kKiB, kMiB}) {
    OpenLoop gets;
    OpenLoop puts;
    for (size_t left = samples * kGetsPerSample; left > 0;) {
      const auto stock = testbed.stock(std::min(left, kStockBytes / size), size);
      if (!stock) {
        return stock.error();
      }
      run_at_full_rate(testbed, *stock, buffers, gets, puts);
      testbed.remove(*stock);
      left -= stock->size();
    }
    Report row;
    row.set("block", size_text(size));
    row.set("get_p50_us", gets.waits().percentile_us(0.5));
    row.set("get_p99_us", gets.waits().percentile_us(0.99));
    row.set("save_p50_us", puts.waits().percentile_us(0.5));
    row.set("save_p99_us", puts.waits().percentile_us(0.99));
    row.set("failed", gets.failures() + puts.failures());
    report.add_row("full_rate", row);
  }
  return {};
}

}  // namespace poolkv::bench
