#include "client/read/shared_checksums.h"

namespace poolkv::client {
namespace {

// The other thread may be in a signal's handler, which may even be the one that waits.
constexpr Duration kLongestWaitForAPass = 100ms;

}  // namespace

// One call.
class SharedChecksums::Visit {
 public:
  Visit(SharedChecksums& shared, std::span<const ByteSpan> values)
      : shared_(shared), values_(values), checksums_(values.size()) {
    const std::lock_guard lock(shared_.mutex_);
    came_ = ++shared_.events_;
    for (const ByteSpan value : values) {
      entries_.push_back(shared_.table_.try_emplace({value.data(), value.size()}).first);
      ++entries_.back()->second.visits;
    }
  }

  Visit(const Visit&) = delete;

  ~Visit() {
    end_pass();
    const std::lock_guard lock(shared_.mutex_);
    for (const Table::iterator entry : entries_) {
      if (--entry->second.visits == 0) {
        shared_.table_.erase(entry);
      }
    }
  }

  std::vector<std::optional<Checksum>> run(Deadline& deadline) && {
    const Time wait_until = Clock::now() + std::min(kLongestWaitForAPass, deadline.left() / 2);
    const auto can_go_on = [&](Duration longest) {
      std::unique_lock lock(shared_.mutex_);
      const Duration wait = std::min(longest, wait_until - Clock::now());
      return shared_.pass_ended_.wait_for(lock, wait, [&] { return begin_pass(wait_until); });
    };
    do {
      if (!deadline.wait(can_go_on)) {
        const std::lock_guard lock(shared_.mutex_);
        begin_pass(Time());  // Small values are never lost to the clock.
      }
    } while (!own_.empty() && make_pass(deadline));
    return std::move(checksums_);
  }

 private:
  // Under the lock. Takes what others have found, and begins with what nobody is at. False if all
  // that is left is worth waiting for.
  bool begin_pass(Time wait_until) {
    const bool may_wait = Clock::now() < wait_until;
    bool awaits_some = false;
    for (size_t index = 0; index < entries_.size(); ++index) {
      Passes& passes = entries_[index]->second;
      if (checksums_[index]) {
        continue;
      }
      if (passes.last_began > came_) {
        checksums_[index] = passes.checksum;
      } else if (passes.under_way > 0 && may_wait) {
        awaits_some = true;
      } else {
        ++passes.under_way;
        own_.push_back(index);
      }
    }
    began_ = ++shared_.events_;
    return !own_.empty() || !awaits_some;
  }

  // False if the time has run out.
  bool make_pass(Deadline& deadline) {
    std::vector<Chunk> chunks;
    std::vector<size_t> ends;
    for (const size_t index : own_) {
      add_chunks(values_[index], nullptr, chunks);
      ends.push_back(chunks.size());
    }
    shared_.threads_.copy(chunks, deadline);
    for (size_t next = 0, first = 0; next < own_.size(); first = ends[next++]) {
      const auto of_value = std::span(chunks).first(ends[next]).subspan(first);
      if (std::ranges::all_of(of_value, &Chunk::is_copied)) {
        checksums_[own_[next]] = checksum_of(of_value);
      }
    }
    end_pass();
    return std::ranges::all_of(chunks, &Chunk::is_copied);
  }

  void end_pass() {
    if (own_.empty()) {
      return;
    }
    std::unique_lock lock(shared_.mutex_);
    for (const size_t index : std::exchange(own_, {})) {
      Passes& passes = entries_[index]->second;
      --passes.under_way;
      if (checksums_[index] && began_ > passes.last_began) {
        passes.last_began = began_;
        passes.checksum = *checksums_[index];
      }
    }
    lock.unlock();
    shared_.pass_ended_.notify_all();
  }

  SharedChecksums& shared_;
  const std::span<const ByteSpan> values_;
  std::vector<std::optional<Checksum>> checksums_;
  std::vector<Table::iterator> entries_;
  uint64_t came_ = 0;
  std::vector<size_t> own_;  // The values of its own pass.
  uint64_t began_ = 0;
};

std::vector<std::optional<Checksum>> SharedChecksums::take(std::span<const ByteSpan> values,
                                                           Deadline& deadline) {
  return Visit(*this, values).run(deadline);
}

}  // namespace poolkv::client
