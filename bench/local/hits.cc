#include "bench/local/hits.h"

#include <atomic>
#include <random>
#include <thread>

#include "base/system.h"
#include "bench/common/payload.h"
#include "bench/common/process.h"

namespace poolkv::bench {
namespace {

constexpr Duration kPatience = 30s;
constexpr uint64_t kBallastBytes = kMiB;
constexpr uint64_t kPutsForEachOverwrite = 8;

// A stamp names its key in the high bits, and counts that key's puts in the low ones.
constexpr int kVersionBits = 24;

class Scene {
 public:
  explicit Scene(const HitRun& run);

  Result<HitFigures> play();

 private:
  struct Shared {
    std::atomic<bool> keys_are_there;
    std::atomic<bool> is_over;
  };

  Result<> write(HitFigures& figures);
  Result<> overwrite(Client& client, size_t key);
  Result<> read(HitFigures& figures);
  bool is_right(ByteSpan value, size_t key, uint64_t at_least) const;

  const HitRun run_;
  std::vector<std::string> keys_;
  std::vector<double> weights_;
  const SharedArray<std::atomic<uint64_t>> saved_stamps_;
  const SharedArray<Shared> shared_{1};
};

Scene::Scene(const HitRun& run) : run_(run), saved_stamps_(run.keys) {
  for (size_t key = 0; key < run.keys; ++key) {
    const uint64_t name = entropy() >> kVersionBits;
    keys_.push_back("prefix-block-" + std::to_string(name));
    weights_.push_back(1.0 / static_cast<double>(key + 1));
    saved_stamps_[key] = name << kVersionBits;
  }
}

Result<HitFigures> Scene::play() {
  const SharedArray<HitFigures> parts(run_.workers + 1);
  std::vector<Child> children;
  children.push_back(Child::fork([&] { return write(parts[run_.workers]); }));
  while (!shared_[0].keys_are_there && children[0].is_running()) {
    std::this_thread::sleep_for(1ms);
  }
  for (size_t worker = 0; worker < run_.workers; ++worker) {
    children.push_back(Child::fork([&] { return read(parts[worker]); }));
  }
  std::this_thread::sleep_for(run_.length);
  shared_[0].is_over = true;

  HitFigures all;
  for (Child& child : children) {
    if (!child.join()) {
      return Error{ErrorCode::kSystem, "a worker failed"};
    }
  }
  for (const HitFigures& part : parts) {
    all.hits.merge(part.hits);
    all.other_gets += part.other_gets;
    all.puts += part.puts;
    all.wrong_answers += part.wrong_answers;
  }
  return all;
}

Result<> Scene::write(HitFigures& figures) {
  Result<Client> client = Client::connect(run_.socket, kPatience);
  Result<> result = client ? Result<>() : client.error();
  for (size_t key = 0; result && key < keys_.size(); ++key) {
    result = overwrite(*client, key);
  }
  shared_[0].keys_are_there = true;
  for (; result && !shared_[0].is_over; ++figures.puts) {
    result = figures.puts % kPutsForEachOverwrite == 0
                 ? overwrite(*client, entropy() % keys_.size())
                 : put_ballast(*client, 1, kBallastBytes);
  }
  for (size_t key = 0; result && key < keys_.size(); ++key) {
    result = client->delete_(keys_[key], kPatience);
  }
  return result;
}

Result<> Scene::overwrite(Client& client, size_t key) {
  Result<Slot> slot = client.reserve(keys_[key], run_.block_bytes, kPatience);
  if (!slot) {
    return slot.error();
  }
  fill_payload(slot->buffer(), saved_stamps_[key] + 1);
  Result<> committed = slot->commit({.pin = true}, kPatience);
  saved_stamps_[key] += committed ? 1 : 0;
  return committed;
}

bool Scene::is_right(ByteSpan value, size_t key, uint64_t at_least) const {
  const uint64_t stamp = claimed_stamp(value);
  return value.size() == run_.block_bytes && stamp >= at_least && stamp <= saved_stamps_[key] + 1 &&
         is_payload(value, stamp);
}

Result<> Scene::read(HitFigures& figures) {
  Result<Client> client = Client::connect(run_.socket, kPatience);
  if (!client) {
    return client.error();
  }
  std::mt19937_64 random(entropy());
  std::discrete_distribution<size_t> draw(weights_.begin(), weights_.end());
  std::exponential_distribution<double> gap;
  for (Time due = Clock::now(); !shared_[0].is_over;) {
    if (run_.gets_per_second > 0) {
      due += std::chrono::duration_cast<Duration>(1s * gap(random) * run_.workers /
                                                  run_.gets_per_second);
      sleep_until(due);
    }
    const size_t key = draw(random);
    const uint64_t at_least = saved_stamps_[key];
    const Time before_get = Clock::now();
    std::optional<View> view = client->get_if_local(keys_[key]);
    const Duration get = Clock::now() - before_get;
    if (view) {
      figures.wrong_answers += is_right(view->bytes(), key, at_least) ? 0 : 1;
      const Time before_release = Clock::now();
      view.reset();
      figures.hits.record(get + (Clock::now() - before_release));
      continue;
    }
    const auto asked = client->get(keys_[key], kPatience);
    if (!asked) {
      return asked.error();
    }
    ++figures.other_gets;
    const bool right =
        *asked ? is_right((*asked)->bytes(), key, at_least) : shared_[0].is_over.load();
    figures.wrong_answers += right ? 0 : 1;
  }
  return {};
}

}  // namespace

Result<HitFigures> measure_hits(const HitRun& run) {
  return Scene(run).play();
}

Result<> put_ballast(Client& client, uint64_t blocks, uint64_t block_bytes) {
  for (uint64_t block = 0; block < blocks; ++block) {
    const uint64_t stamp = entropy();
    Result<Slot> slot = client.reserve("ballast-" + std::to_string(stamp), block_bytes, kPatience);
    if (!slot) {
      return slot.error();
    }
    fill_payload(slot->buffer(), stamp);
    if (Result<> committed = slot->commit({}, kPatience); !committed) {
      return committed;
    }
  }
  return {};
}

}  // namespace poolkv::bench
