#pragma once

#include "bench/common/report.h"
#include "bench/remote/bare_tcp.h"
#include "bench/remote/cold_buffers.h"
#include "bench/remote/testbed.h"

namespace poolkv::bench::control {

// The workers of one real owner in the synthetic fleet, at one host's full rate: 2,000 gets and 500
// saves a second, and several times its matches. The other real owners hold its blocks. Each block
// is got once, with no match before it, so its wait includes its lookup. Every answer is checked.
class RealHost {
 public:
  struct Options {
    Duration span{};  // Of the calm at 256 KiB, and of a fault. That at 1 MiB takes half as long.
    double load = 1;  // Times the full rate.
    bool has_fault = false;

    size_t blocks_for(Duration time) const;
    uint64_t pool_bytes(size_t real_owners) const;
  };

  // It forks, so make it before any thread.
  explicit RealHost(const Options& options) : options_(options) {}

  // Saves all that it will read. That is quickest while the masters are idle.
  Result<> stock(const local::Cluster& cluster);

  Report measure_calm();
  Report measure_fault();

  uint64_t keys_saved() const { return keys_saved_; }  // At most so many are still there.
  uint64_t wrong_answers() const { return testbed_->wrong_answers() + wrong_matches_; }

 private:
  struct Chain {
    std::vector<std::string> keys;
    size_t saved = 0;  // The rest have no values.
  };

  Result<std::vector<StockedBlock>> stock_blocks(size_t count, uint64_t size);
  Result<Chain> save_chain(size_t saved, size_t missing);

  Result<Duration> match(const Chain& chain);
  Report read_at_full_rate(Blocks blocks);
  Report match_long_chain();
  MutableByteSpan take_buffer(uint64_t bytes);
  double own_count(const std::string& metric) const;

  Options options_;
  BareTcp bare_;
  ColdBuffers buffers_{512 * kMiB};
  std::mutex buffers_mutex_;
  std::optional<Testbed> testbed_;
  std::vector<StockedBlock> small_blocks_;
  std::vector<StockedBlock> large_blocks_;
  std::vector<StockedBlock> blocks_for_fault_;
  std::vector<Chain> chains_;
  Chain long_chain_;
  std::atomic<uint64_t> keys_saved_ = 0;
  std::atomic<uint64_t> wrong_matches_ = 0;
};

}  // namespace poolkv::bench::control
