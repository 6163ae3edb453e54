#include "bench/fanout/host.h"

#include <poolkv/client.h>

#include <latch>
#include <thread>

#include "base/codec.h"
#include "bench/common/payload.h"
#include "bench/common/process.h"

namespace poolkv::bench {
namespace {

constexpr Duration kPatience = 120s;
// The hosts start a round within this of each other, and a lookup.
constexpr Duration kPollForStart = 2ms;
constexpr Duration kPollOtherwise = 50ms;
// A fault comes once every host has seen the start, and the readers early in the failover.
constexpr Duration kFaultAfter = 200ms;
constexpr Duration kReadersAfter = 250ms;

// The readers of one host, asleep until `start`.
class Readers {
 public:
  Readers(Client& client, Keys keys, size_t count) : restored_(count), done_(count) {
    for (Restored& restored : restored_) {
      threads_.emplace_back([this, &client, keys, &restored] {
        start_.wait();
        auto views = client.restore(keys, kPatience);
        restored = {Clock::now(), views ? *std::move(views) : std::vector<View>()};
        done_.count_down();
        end_.wait();  // A thread's end takes time from those that still wait.
      });
    }
  }

  ~Readers() {
    if (!start_.try_wait()) {
      start_.count_down();
    }
    end_.count_down();
  }

  // Gives the last reader's wait.
  Duration run() {
    const Time start = Clock::now();
    start_.count_down();
    done_.wait();
    Time last = start;
    for (const Restored& restored : restored_) {
      last = std::max(last, restored.when);
    }
    return last - start;
  }

  void verify(const Plan& plan, const std::vector<std::string>& keys, HostOutcome& outcome) const {
    for (const Restored& restored : restored_) {
      outcome.short_restores += restored.views.size() < keys.size();
      for (size_t index = 0; index < restored.views.size(); ++index) {
        const ByteSpan bytes = restored.views[index].bytes();
        outcome.wrong_answers +=
            bytes.size() != plan.block_bytes || !is_payload(bytes, stamp_of(keys[index]));
      }
    }
  }

  static uint64_t stamp_of(const std::string& key) { return std::hash<std::string>()(key); }

 private:
  struct Restored {
    Time when;
    std::vector<View> views;
  };

  std::vector<Restored> restored_;
  std::latch start_{1};
  std::latch done_;
  std::latch end_{1};
  std::vector<std::jthread> threads_;
};

class Host {
 public:
  Host(const Plan& plan, uint32_t host, Client client)
      : plan_(plan), host_(host), client_(std::move(client)) {}

  Result<> play_round(uint32_t round) {
    const std::string name = "round-" + std::to_string(round);
    const std::vector<std::string> keys = keys_for(name + "/block", plan_.blocks);
    const std::vector<Key> prefix(keys.begin(), keys.end());
    Readers readers(client_, prefix, (plan_.readers + host_) / plan_.hosts);
    Result<> done = host_ == 0 ? write(keys) : Result<>();
    done = done ? meet(name + "/start", kPollForStart) : done;
    done = done && plan_.begin_fault ? await_fault() : done;
    if (!done) {
      return done;
    }
    outcome_.last_waits.push_back(readers.run());
    done = meet(name + "/end", kPollOtherwise);
    readers.verify(plan_, keys, outcome_);
    if (host_ == 0) {
      client_.delete_many(prefix);
      done = done && plan_.end_fault ? plan_.end_fault() : done;
    }
    return done;
  }

  Result<std::vector<HostOutcome>> gather(const std::string& log_path) {
    outcome_.hops = read_hops(log_path, plan_.block_bytes);
    const std::vector<std::string> keys = keys_for("outcome", plan_.hosts);
    Result<> done = put(keys[host_], encode(outcome_));
    done = done ? meet("gathered", kPollOtherwise) : done;
    if (!done) {
      return done.error();
    }
    std::vector<HostOutcome> outcomes;
    for (const std::string& key : host_ == 0 ? keys : std::vector<std::string>()) {
      const auto view = client_.get(key, kPatience);
      auto outcome = view && *view ? decode<HostOutcome>((*view)->bytes()) : std::nullopt;
      if (!outcome) {
        return Error{ErrorCode::kRetry, "cannot read " + key};
      }
      outcomes.push_back(*std::move(outcome));
    }
    return outcomes;
  }

 private:
  Result<> await_fault() const {
    const Time start = Clock::now();
    sleep_until(start + kFaultAfter);
    Result<> inflicted = host_ == 0 ? plan_.begin_fault() : Result<>();
    sleep_until(start + kReadersAfter);
    return inflicted;
  }

  std::vector<std::string> keys_for(const std::string& what, uint32_t count) const {
    std::vector<std::string> keys;
    while (keys.size() < count) {
      keys.push_back(plan_.name + "/" + what + "/" + std::to_string(keys.size()));
    }
    return keys;
  }

  // Masters that share their cores with a stampede may shed writes for a moment. None is timed.
  Result<> put(const std::string& key, ByteSpan value) {
    for (const Time deadline = Clock::now() + kPatience;;) {
      Result<> saved = client_.put(key, value, {.pin = true}, kPatience);
      if (saved || saved.error().code != ErrorCode::kRefused || Clock::now() > deadline) {
        return saved;
      }
      std::this_thread::sleep_for(kPollOtherwise);
    }
  }

  Result<> write(const std::vector<std::string>& keys) {
    Bytes block(plan_.block_bytes);
    for (const std::string& key : keys) {
      fill_payload(block, Readers::stamp_of(key));
      if (Result<> saved = put(key, block); !saved) {
        return saved;
      }
    }
    return {};
  }

  // A barrier: each host says that it has come, and host 0 says when all have.
  Result<> meet(const std::string& place, Duration poll) {
    const std::vector<std::string> arrivals = keys_for(place, plan_.hosts);
    if (host_ != 0) {
      const Result<> told = put(arrivals[host_], {});
      return told ? await({&arrivals[0], 1}, poll) : told;
    }
    const Result<> all_here = await(std::span(arrivals).subspan(1), kPollOtherwise);
    return all_here ? put(arrivals[0], {}) : all_here;
  }

  Result<> await(std::span<const std::string> names, Duration poll) {
    const std::vector<Key> keys(names.begin(), names.end());
    for (const Time deadline = Clock::now() + kPatience; Clock::now() < deadline;) {
      if (const Result<size_t> there = client_.match(keys); there && *there == keys.size()) {
        return {};
      }
      std::this_thread::sleep_for(poll);
    }
    return Error{ErrorCode::kRetry, "some host never wrote its key, such as " + names.back()};
  }

  const Plan& plan_;
  const uint32_t host_;
  Client client_;
  HostOutcome outcome_;
};

}  // namespace

Result<std::vector<HostOutcome>> play_host(const Plan& plan, uint32_t host,
                                           const std::string& socket, const std::string& log_path) {
  Result<Client> client = Client::connect(socket, kPatience);
  if (!client) {
    return client.error();
  }
  Host player(plan, host, *std::move(client));
  for (uint32_t round = 0; round < plan.rounds; ++round) {
    if (const Result<> played = player.play_round(round); !played) {
      return played.error();
    }
  }
  return player.gather(log_path);
}

}  // namespace poolkv::bench
