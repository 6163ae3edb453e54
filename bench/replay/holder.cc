#include "bench/replay/holder.h"

#include "bench/common/payload.h"

namespace poolkv::bench {

Holder::Holder() : thread_([this] { run(); }) {}

Holder::~Holder() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void Holder::hold(Reading reading, Time until, Outcome& outcome) {
  std::erase(reading.values, std::nullopt);
  Held held{std::move(reading), {}, &outcome};
  for (const std::optional<Found>& value : held.reading.values) {
    held.stamps.push_back(claimed_stamp(value->bytes));
  }
  const std::lock_guard lock(mutex_);
  const auto place = held_.emplace(until, std::move(held));
  if (place == held_.begin()) {
    changed_.notify_one();
  }
}

void Holder::run() {
  std::unique_lock lock(mutex_);
  while (!stopping_ || !held_.empty()) {
    if (held_.empty()) {
      changed_.wait(lock);
    } else if (const Duration left = held_.begin()->first - Clock::now(); left > 0s && !stopping_) {
      changed_.wait_for(lock, left);
    } else {
      Held due = std::move(held_.extract(held_.begin()).mapped());
      lock.unlock();
      release(std::move(due));
      lock.lock();
    }
  }
}

void Holder::release(Held held) {
  for (size_t index = 0; index < held.stamps.size(); ++index) {
    const ByteSpan bytes = held.reading.values[index]->bytes;
    // Under eight bytes the stamp is cut short, but then it is the whole value.
    held.outcome->changed_while_held += is_payload(bytes, held.stamps[index]) ? 0 : 1;
  }
}

}  // namespace poolkv::bench
