#include "bench/replay/stores/poolkv_session.h"

#include <algorithm>

#include "bench/replay/stores/buffers.h"
#include "client/read/stopwatch.h"

namespace poolkv::bench {
namespace {

constexpr Duration kLongestConnect = 30s;

Written written(const Result<>& result) {
  if (result) {
    return Written::kDone;
  }
  const ErrorCode code = result.error().code;
  return code == ErrorCode::kRefused || code == ErrorCode::kInvalidArgument ? Written::kRefused
                                                                            : Written::kUnknown;
}

std::vector<Written> all_written(const std::vector<Result<>>& results) {
  std::vector<Written> all;
  std::ranges::transform(results, std::back_inserter(all), written);
  return all;
}

class PoolkvSession : public Session {
 public:
  PoolkvSession(Client client, size_t budget_bytes)
      : client_(std::move(client)), window_bytes_(budget_bytes / 2) {}

  std::vector<std::string> tagged_keys(Keys names, Keys tags) override {
    Result<std::vector<std::string>> keys = client_.tagged_keys(names, tags, kRequestTimeout);
    return keys ? *std::move(keys) : std::vector<std::string>();
  }

  std::optional<size_t> look_up(Keys keys) override {
    const Result<size_t> length = client_.match(keys, kRequestTimeout, {.exact = false});
    return length ? std::optional(*length) : std::nullopt;
  }

  Reading read(Keys keys, std::span<const size_t> sizes, bool prefix) override {
    Reading reading;
    auto views = std::make_shared<std::vector<View>>();
    reading.hold = views;
    const auto add = [&](View& view) {
      reading.values.emplace_back(Found{view.bytes()});
      reading.local_values += view.was_local() ? 1 : 0;
      views->push_back(std::move(view));
    };
    if (prefix) {
      const Time deadline = Clock::now() + timeout_for(sizes);
      Result<std::vector<View>> restored = client_.restore(keys, timeout_for(sizes));
      reading.failed = !restored || Clock::now() >= deadline;
      if (restored) {
        std::ranges::for_each(*restored, add);
      }
      reading.phases = client::take_read_times();
      return reading;
    }
    for (Result<std::optional<View>>& got : client_.get_many(keys, timeout_for(sizes))) {
      reading.failed |= !got;
      if (got && *got) {
        add(**got);
      } else {
        reading.values.emplace_back();
      }
    }
    reading.phases = client::take_read_times();
    return reading;
  }

  // A worker may reserve only so much at once, so a long chain goes in parts.
  std::vector<Written> write(Keys keys, std::span<const size_t> sizes, PutOptions options,
                             const Filler& fill) override {
    const Time deadline = Clock::now() + timeout_for(sizes);
    std::vector<Written> results(keys.size(), Written::kRefused);
    for (size_t first = 0, end = 0; first < keys.size() && Clock::now() < deadline; first = end) {
      size_t bytes = sizes[end++];
      while (end < keys.size() && bytes + sizes[end] <= window_bytes_) {
        bytes += sizes[end++];
      }
      std::vector<Result<Slot>> reserved =
          client_.reserve_many(keys.subspan(first, end - first), sizes.subspan(first, end - first),
                               {.in_place = true}, deadline - Clock::now());
      std::vector<Slot> slots;
      std::vector<size_t> indexes;
      for (size_t index = first; index < end; ++index) {
        if (Result<Slot>& slot = reserved[index - first]) {
          fill(index, slot->buffer());
          slots.push_back(std::move(*slot));
          indexes.push_back(index);
        }
      }
      const std::vector<Result<>> committed = client_.commit_many(slots, options, kRequestTimeout);
      for (size_t slot = 0; slot < slots.size(); ++slot) {
        results[indexes[slot]] = written(committed[slot]);
      }
    }
    return results;
  }

  std::vector<Written> erase(Keys keys) override {
    return all_written(client_.delete_many(keys, kRequestTimeout));
  }

 protected:
  Client client_;

 private:
  size_t window_bytes_;
};

class CopyingSession final : public PoolkvSession {
 public:
  // The client's own calls keep within the budget here.
  CopyingSession(Client client, const Needs& needs)
      : PoolkvSession(std::move(client), 0), buffers_(needs, allocate_private) {}

  Reading read(Keys keys, std::span<const size_t> sizes, bool prefix) override {
    const Buffers::Loan loan = buffers_.borrow(sizes);
    const auto targets = pieces_of<Scatter>(loan);
    Reading reading{.hold = loan.hold};
    const auto add = [&](size_t size) {
      reading.values.emplace_back(Found{loan.pieces[reading.values.size()].first(size)});
    };
    if (prefix) {
      const Time deadline = Clock::now() + timeout_for(sizes);
      const Result<std::vector<size_t>> restored =
          client_.restore_into(keys, targets, timeout_for(sizes));
      reading.failed = !restored || Clock::now() >= deadline;
      if (restored) {
        std::ranges::for_each(*restored, add);
      }
    } else {
      for (const auto& size : client_.get_many_into(keys, targets, timeout_for(sizes))) {
        reading.failed |= !size;
        if (size && *size) {
          add(**size);
        } else {
          reading.values.emplace_back();
        }
      }
    }
    reading.phases = client::take_read_times();
    reading.local_values = client::take_local_copies();
    return reading;
  }

  std::vector<Written> write(Keys keys, std::span<const size_t> sizes, PutOptions options,
                             const Filler& fill) override {
    const Buffers::Loan loan = buffers_.borrow_filled(sizes, fill);
    const auto values = pieces_of<Gather>(loan);
    return all_written(options.if_absent && !options.pin
                           ? client_.save_from(keys, values, timeout_for(sizes))
                           : client_.put_many_from(keys, values, options, timeout_for(sizes)));
  }

 private:
  template <class Pieces>
  static std::vector<Pieces> pieces_of(const Buffers::Loan& loan) {
    std::vector<Pieces> values;
    for (const MutableByteSpan piece : loan.pieces) {
      values.push_back({piece});
    }
    return values;
  }

  Buffers buffers_;
};

}  // namespace

Result<std::unique_ptr<Session>> connect_poolkv(const std::string& socket_path) {
  Result<Client> client = Client::connect(socket_path, kLongestConnect);
  if (!client) {
    return client.error();
  }
  const Result<Limits> limits = client->limits(kLongestConnect);
  if (!limits) {
    return limits.error();
  }
  return {std::make_unique<PoolkvSession>(std::move(*client), limits->budget_bytes)};
}

Result<std::unique_ptr<Session>> connect_poolkv_with_copies(const std::string& socket_path,
                                                            const Needs& needs) {
  Result<Client> client = Client::connect(socket_path, kLongestConnect);
  if (!client) {
    return client.error();
  }
  return {std::make_unique<CopyingSession>(std::move(*client), needs)};
}

}  // namespace poolkv::bench
