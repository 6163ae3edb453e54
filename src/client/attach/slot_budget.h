#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

namespace poolkv::client {

// An owner keeps a client's slots within the budget, but knows only those that it gave out itself.
// A predecessor's slots in place still hold their rooms in a kept pool, so the client counts them.
class SlotBudget {
 public:
  // Before any other call.
  void succeed(const SlotBudget& former) {
    formers_ = former.formers_;
    std::erase_if(formers_, [](const Count& bytes) { return *bytes == 0; });
    formers_.push_back(former.in_place_);
  }

  void add_open(int64_t bytes) { open_ += bytes; }
  void add_in_place(int64_t bytes) { *in_place_ += bytes; }

  bool exceeds(uint64_t budget) const {
    int64_t inherited = 0;
    for (const Count& bytes : formers_) {
      inherited += *bytes;
    }
    return inherited > 0 && inherited + open_ > static_cast<int64_t>(budget);
  }

 private:
  using Count = std::shared_ptr<std::atomic<int64_t>>;

  std::atomic<int64_t> open_ = 0;
  Count in_place_ = std::make_shared<std::atomic<int64_t>>();
  std::vector<Count> formers_;
};

}  // namespace poolkv::client
