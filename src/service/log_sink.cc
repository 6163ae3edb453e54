#include "service/log_sink.h"

#include <fmt/core.h>
#include <poll.h>
#include <pthread.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <mutex>

#include "base/bytes.h"
#include "base/scheduling.h"
#include "base/text.h"

namespace poolkv::service {
namespace {

constexpr size_t kMostQueuedBytes = kMiB;
// Callers wait for so long in all, in each period. It is less than any peer takes for a failure.
constexpr Duration kWaitBudget = 50ms;
constexpr Duration kBudgetPeriod = 1s;
constexpr Duration kLongestFlush = 1s;

std::atomic<bool> is_sink_made = false;

void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(STDERR_FILENO, text.data(), text.size());
    if (count > 0) {
      text.remove_prefix(count);
    } else if (pollfd room{STDERR_FILENO, POLLOUT}; errno != EAGAIN || poll(&room, 1, -1) < 0) {
      return;
    }
  }
}

class LogSink final : public spdlog::sinks::sink {
 public:
  void log(const spdlog::details::log_msg& given) override {
    const std::string text = printable({given.payload.data(), given.payload.size()});
    spdlog::details::log_msg message = given;
    message.payload = text;
    std::unique_lock lock(mutex_);
    if (queue_.size() >= kMostQueuedBytes) {
      ++dropped_;
      return;
    }
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    queue_.append(line.data(), line.size());
    queued_bytes_ += line.size();
    has_lines_.notify_one();

    const Time now = Clock::now();
    if (now >= next_period_ && now - kWaitBudget < writing_since_) {
      next_period_ = now + kBudgetPeriod;
      budget_ = kWaitBudget;
    }
    if (budget_ > 0s) {
      await_writer(lock, budget_);
      budget_ -= Clock::now() - now;
    }
  }

  void flush() override {
    std::unique_lock lock(mutex_);
    await_writer(lock, kLongestFlush);
  }

  void set_pattern(const std::string& pattern) override {
    set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
  }

  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    const std::lock_guard lock(mutex_);
    formatter_ = std::move(formatter);
  }

  [[noreturn]] void keep_writing() {
    std::unique_lock lock(mutex_);
    while (true) {
      writing_since_ = Time::max();
      has_lines_.wait(lock, [this] { return !queue_.empty(); });
      writing_since_ = Clock::now();
      const std::string lines = std::exchange(queue_, {});
      const uint64_t dropped = std::exchange(dropped_, 0);
      lock.unlock();
      write_to_stderr(lines);
      if (dropped > 0) {
        write_to_stderr(fmt::format("dropped {} lines here, since the log had stalled\n", dropped));
      }
      lock.lock();
      written_bytes_ += lines.size();
      has_written_.notify_all();
    }
  }

 private:
  void await_writer(std::unique_lock<std::mutex>& lock, Duration longest) {
    has_written_.wait_for(lock, longest,
                          [this, end = queued_bytes_] { return written_bytes_ >= end; });
  }

  std::mutex mutex_;
  std::condition_variable has_lines_;
  std::condition_variable has_written_;
  std::unique_ptr<spdlog::formatter> formatter_ = std::make_unique<spdlog::pattern_formatter>();
  std::string queue_;
  uint64_t queued_bytes_ = 0;  // These two count from the start.
  uint64_t written_bytes_ = 0;
  uint64_t dropped_ = 0;
  Time writing_since_ = Time::max();
  Duration budget_{};
  Time next_period_{};
};

}  // namespace

std::shared_ptr<spdlog::sinks::sink> make_log_sink() {
  auto sink = std::make_shared<LogSink>();
  std::thread([sink] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    pthread_setname_np(pthread_self(), "log");
    set_time_slice(kBriefSlice);
    sink->keep_writing();
  }).detach();
  is_sink_made = true;
  return sink;
}

bool has_log_sink() {
  return is_sink_made;
}

}  // namespace poolkv::service
