#pragma once

#include <cstdint>

namespace poolkv::owner {

// How much room to keep ready, and in what shape, judging by the sizes asked for lately.
class Reserve {
 public:
  explicit Reserve(uint64_t pool_bytes) : pool_bytes_(pool_bytes) {}

  void note_request(uint64_t size, uint64_t in_flight);

  uint64_t bytes() const;
  // A room much smaller than this is of little use.
  uint64_t usual_size() const { return static_cast<uint64_t>(mean_size_); }
  // The reserve should be able to take `large_count` blocks of `large_size` at once.
  uint64_t large_size() const;
  uint64_t large_count() const;

 private:
  uint64_t pool_bytes_;
  double mean_size_ = 0;
  double burst_ = 0;
  uint64_t largest_ = 0;  // In this round of requests.
  uint64_t largest_before_ = 0;
  uint64_t requests_ = 0;
};

}  // namespace poolkv::owner
