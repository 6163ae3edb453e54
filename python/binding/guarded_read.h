// A read that writes to its caller's buffers only once somebody has asked for its result.
//
// In an event loop, a call that nothing awaits hears of no cancellation, and its buffers may be in
// other use by now. So it reads into spare ones.
#pragma once

#include <algorithm>
#include <atomic>
#include <future>

#include "base/clock.h"
#include "binding/call.h"
#include "binding/spare_buffers.h"
#include "client/errors.h"

namespace poolkv::python {

template <auto method>
class GuardedRead final : public Call {
 public:
  GuardedRead(Client client, KeyList keys, BufferList<MutableByteSpan> lent, Loans loans)
      : Call(std::move(loans)),
        client_(std::move(client)),
        keys_(std::move(keys)),
        lent_(std::move(lent)) {}

  bool waits_to_be_asked() const override { return true; }

  void on_awaited() override {
    if (!std::exchange(was_awaited_, true)) {
      awaiting_.set_value();
    }
  }

  void run(Timeout timeout) override {
    const Time began = Clock::now();
    const Duration wait = std::min(made_ + kMostWaitForAwait - began, timeout / 16);
    const bool is_awaited = awaited_.wait_for(wait) == std::future_status::ready;
    if (const auto buffers = is_awaited ? std::optional(lent_) : make_spare_buffers()) {
      const Timeout left = std::max<Timeout>(timeout - (Clock::now() - began), {});
      outcome_.emplace(((*client_).*method)(keys_.keys(), *buffers, left));
    } else {
      make_miss(outcome_);
    }
    has_run_ = true;
  }

  void settle() override {
    if (is_taken_back_) {
      drop_spare_buffers();
    }
    result_ = ToPython()(*outcome_);
    client_.reset();
    if (!spare_) {
      return_buffers();
    }
  }

  void deliver() override {
    if (!has_run_ || is_taken_back_ || !spare_) {
      return;
    }
    for (size_t index = 0; index < lent_.size(); ++index) {
      size_t left = size_at(*outcome_, index);
      for (const MutableByteSpan piece : lent_[index]) {
        const size_t bytes = std::min(left, piece.size());
        std::copy_n(spare_->in_place_of(piece).data(), bytes, piece.data());
        left -= bytes;
      }
    }
    spare_.reset();
    return_buffers();
  }

  void on_interrupted() override {
    is_taken_back_ = true;
    if (is_settled() && spare_) {
      settle();
    }
    return_buffers();
  }

 private:
  using PrefixSizes = Result<std::vector<size_t>>;
  using BatchSizes = std::vector<Result<std::optional<size_t>>>;
  using Outcome =
      std::invoke_result_t<decltype(method), Client&, Keys, std::span<const Scatter>, Timeout>;

  // Most calls are awaited at once, or on the loop's next turn. A later one only costs a copy.
  static constexpr Timeout kMostWaitForAwait = std::chrono::milliseconds(2);

  static size_t size_at(const PrefixSizes& sizes, size_t index) {
    return sizes && index < sizes->size() ? (*sizes)[index] : 0;
  }

  static size_t size_at(const BatchSizes& sizes, size_t index) {
    return sizes[index] ? sizes[index]->value_or(0) : 0;
  }

  // As if the time had run out before the first value.
  void make_miss(std::optional<PrefixSizes>& sizes) const { sizes.emplace(std::vector<size_t>()); }

  void make_miss(std::optional<BatchSizes>& sizes) const {
    sizes.emplace(lent_.size(), client::late_copy_error(ErrorCode::kRetry));
  }

  std::optional<BufferList<MutableByteSpan>> make_spare_buffers() {
    try {
      spare_.emplace(lent_);
    } catch (const std::bad_alloc&) {
      return std::nullopt;
    }
    BufferList<MutableByteSpan> buffers = lent_;
    for (Scatter& buffer : buffers) {
      for (MutableByteSpan& piece : buffer) {
        piece = spare_->in_place_of(piece);
      }
    }
    return buffers;
  }

  void drop_spare_buffers() {
    if (spare_) {
      spare_.reset();
      make_miss(outcome_);
    }
  }

  std::optional<Client> client_;
  const KeyList keys_;
  const BufferList<MutableByteSpan> lent_;
  std::promise<void> awaiting_;
  const std::future<void> awaited_ = awaiting_.get_future();
  bool was_awaited_ = false;
  bool is_taken_back_ = false;
  const Time made_ = Clock::now();
  std::atomic<bool> has_run_ = false;  // Until then the queue's thread has the next two.
  std::optional<SpareBuffers> spare_;
  std::optional<Outcome> outcome_;
};

}  // namespace poolkv::python
