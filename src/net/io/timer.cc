#include "net/io/timer.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include "base/check.h"
#include "net/io/from_kernel.h"

namespace poolkv::net {

Timer::Timer(EventLoop& loop, EventLoop::Task task)
    : loop_(loop),
      task_(std::move(task)),
      fd_(from_kernel(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC),
                      "cannot make a timer")) {
  loop_.watch(fd_.get(), EPOLLIN, [this](uint32_t) { ring(); });
}

Timer::Timer(EventLoop& loop, Duration period, EventLoop::Task task)
    : Timer(loop, [this, period, task = std::move(task)] {
        ring_by(Clock::now() + period);
        task();
      }) {
  ring_by(Clock::now() + period);
}

Timer::~Timer() {
  loop_.unwatch(fd_.get());
}

void Timer::ring_by(Time time) {
  const std::lock_guard lock(mutex_);
  if (time < due_) {
    arm(time);
  }
}

void Timer::ring_at(Time time, uint64_t version) {
  const std::lock_guard lock(mutex_);
  if (version > version_) {
    version_ = version;
    if (time != due_) {
      arm(time);
    }
  }
}

void Timer::arm(Time time) {
  due_ = time;
  const Duration since_boot = std::max(time.time_since_epoch(), 1ns);  // Zero would disarm it.
  const itimerspec setting{.it_value = {since_boot / 1s, (since_boot % 1s).count()}};
  POOLKV_CHECK(timerfd_settime(fd_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

void Timer::ring() {
  {
    const std::lock_guard lock(mutex_);
    uint64_t expirations = 0;
    if (read(fd_.get(), &expirations, sizeof expirations) < 0) {
      return;
    }
    due_ = Time::max();
  }
  task_();
}

}  // namespace poolkv::net
