#include "client/copy/copy_threads.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <map>
#include "base/checksum.h"
#include "base/scheduling.h"
#include "client/copy/checked_copy.h"
#include "client/threads.h"

namespace poolkv::client {
namespace {

constexpr size_t kMostHelpers = protocol::kMostStreams - 1;
constexpr Duration kLongestChunk = 100us;
// Each thread wakes so many more, so that the caller pays for few wake-ups and all come soon.
constexpr size_t kCalledByEach = 2;

void copy_now(Chunk& chunk) {
  chunk.checksum =
      chunk.to != nullptr ? copy_out_of_pool(chunk.from, chunk.to) : crc32c(chunk.from);
  chunk.is_copied = true;
}

}  // namespace

void add_chunks(ByteSpan from, std::byte* to, std::vector<Chunk>& chunks) {
  for (size_t offset = 0; offset < from.size(); offset += kMostChunkBytes) {
    const size_t length = std::min(from.size() - offset, kMostChunkBytes);
    chunks.push_back({from.subspan(offset, length), to != nullptr ? to + offset : nullptr});
  }
}

uint32_t checksum_of(std::span<const Chunk> chunks) {
  uint32_t checksum = 0;
  for (const Chunk& chunk : chunks) {
    checksum = crc32c_share(checksum, chunk.from.size()) ^ chunk.checksum;
  }
  return checksum;
}

void copy_chunk(Chunk& chunk, CopyThreads::Permit& permit) {
  permit.step(chunk.from.size(), [&] { copy_now(chunk); });
}

size_t bytes_in(std::span<const Chunk> chunks) {
  size_t bytes = 0;
  for (const Chunk& chunk : chunks) {
    bytes += chunk.from.size();
  }
  return bytes;
}

struct CopyThreads::Paused {
  explicit Paused(size_t count) : unfinished(count) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = SIZE_MAX}};
    epoll_ctl(epoll.get(), EPOLL_CTL_ADD, bell.get(), &event);
  }
  void add(size_t index, Pause pause) {
    {
      const std::lock_guard lock(mutex);
      until[index] = pause.until;
      size = until.size();
    }
    epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.u64 = index}};
    if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, pause.input, &event) != 0) {
      epoll_ctl(epoll.get(), EPOLL_CTL_MOD, pause.input, &event);
    }
  }
  void notice(int timeout_ms) {
    if (epoll_event event; epoll_wait(epoll.get(), &event, 1, timeout_ms) == 1) {
      const std::lock_guard lock(mutex);
      if (const auto found = until.find(uint64_t{event.data.u64}); found != until.end()) found->second = {};
    }
  }
  std::optional<size_t> take_due() {
    const std::lock_guard lock(mutex);
    for (const auto [index, time] : until) {
      if (time <= Clock::now()) {
        until.erase(index);
        size = until.size();
        return index;
      }
    }
    return std::nullopt;
  }
  std::optional<size_t> take() {
    if (size == 0) return std::nullopt;
    if (auto index = take_due()) return index;
    notice(0);
    return take_due();
  }
  Duration left() {
    const std::lock_guard lock(mutex);
    Duration least = 5ms;
    for (const auto [index, time] : until) least = std::clamp(time - Clock::now(), Duration(), least);
    return least;
  }

  Fd epoll{epoll_create1(EPOLL_CLOEXEC)};
  Fd bell{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex;
  std::map<size_t, Time> until;
  std::atomic<size_t> size = 0, sleepers = 0, unfinished;
  bool is_dismissed = false;
};

void CopyThreads::Job::work(Deadline* deadline) {
  Permit permit(until, deadline);
  // A helper that is out of time must leave the next task to the caller.
  while (!permit.is_over() && (deadline != nullptr || Clock::now() < permit.until())) {
    const auto resumed = paused ? paused->take() : std::nullopt;
    const size_t index = resumed ? *resumed : next++;
    if (index >= count) {
      return;
    }
    std::optional<Pause> pause = task(index, permit);
    if (paused) {
      pause ? paused->add(index, *pause) : void(--paused->unfinished);
      continue;
    }
    for (; pause; pause = task(index, permit)) {
      pollfd input{pause->input, POLLIN, 0};
      await_ready({&input, 1}, std::max(pause->until - Clock::now(), Duration()));
    }
  }
}

CopyThreads::~CopyThreads() {
  std::unique_lock lock(mutex_);
  closing_ = true;
  helper_left_.wait(lock, [this] { return starting_ == 0; });
  lock.unlock();
  invited_.notify_all();
  std::ranges::for_each(threads_, &std::thread::join);
}

void CopyThreads::run(size_t count, size_t threads, Deadline& deadline, const Task& task) {
  threads = std::min(threads, count);
  const size_t helpers =
      threads < 2 || deadline.has_passed() ? 0 : std::min<size_t>(threads, usable_cores()) - 1;
  Job job{task, count, deadline.at(), BufferLoan::current(), helpers};
  if (helpers == 0) {
    job.work(&deadline);
    return;
  }
  // Also if an Interruptible throws.
  const auto end = [this](Job* shared) { dismiss(*shared); };
  const std::unique_ptr<Job, decltype(end)> invitation(&job, end);
  if (trial('d')) job.paused = std::make_shared<Paused>(count);
  invite(job);
  job.work(&deadline);
  while (job.paused && job.paused->unfinished > 0 && !deadline.has_passed()) {
    Paused& paused = *job.paused;
    if (paused.size == 0 && spin_until([&] { return paused.unfinished == 0; }, kLongestChunk)) break;
    std::array<pollfd, 1> inputs{{{paused.epoll.get(), POLLIN, 0}}};
    await_ready(inputs, paused.left());
    job.work(&deadline);
  }
  job.next = count;
  if (!spin_until([&] { return job.helpers == 0; }, kLongestChunk)) {
    deadline.wait([&](Duration longest) { return await_helpers(job, longest); });
  }
}

void CopyThreads::copy(std::span<Chunk> chunks, Deadline& deadline) {
  run(chunks.size(), protocol::streams_for(bytes_in(chunks)), deadline,
      [&](size_t index, Permit& permit) { copy_chunk(chunks[index], permit); return std::nullopt; });
}

void CopyThreads::invite(Job& job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(&job);
  call_helpers(std::move(lock));
}

void CopyThreads::call_helpers(std::unique_lock<std::mutex> lock) {
  size_t vacancies = 0;
  for (const Job* job : jobs_) {
    vacancies += job->vacancies;
  }
  const size_t to_call = std::min(trial('w') ? 24 : kCalledByEach, vacancies - std::min(vacancies, called_));
  while (asleep_ < to_call && add_thread(lock)) {
  }
  const size_t to_wake = std::min(to_call, asleep_);
  asleep_ -= to_wake;
  called_ += to_wake;
  lock.unlock();
  for (size_t woken = 0; woken < to_wake; ++woken) {
    invited_.notify_one();
  }
}

// Lets go of the lock meanwhile. Without the thread, jobs only take longer.
bool CopyThreads::add_thread(std::unique_lock<std::mutex>& lock) {
  if (closing_ || threads_.size() + starting_ >= kMostHelpers) {
    return false;
  }
  ++starting_;
  lock.unlock();
  Result<std::thread> thread = start_thread("poolkv-copy", [this] { serve(); });
  lock.lock();
  --starting_;
  helper_left_.notify_all();
  if (!thread) {
    return false;
  }
  threads_.push_back(*std::move(thread));
  ++asleep_;
  return true;
}

bool CopyThreads::await_helpers(Job& job, Duration longest) {
  std::unique_lock lock(mutex_);
  return helper_left_.wait_for(lock, longest, [&] { return job.helpers == 0; });
}

void CopyThreads::dismiss(Job& job) {
  job.until = Time();
  std::unique_lock lock(mutex_);
  std::erase(jobs_, &job);
  if (job.paused) {
    job.paused->is_dismissed = true;
  }
  helper_left_.wait(lock, [&] { return job.helpers == 0; });
}

void CopyThreads::serve() {
  keep_apart();
  for (std::unique_lock lock(mutex_);; ++asleep_) {
    invited_.wait(lock, [this] { return closing_ || called_ > 0; });
    if (closing_) {
      return;
    }
    --called_;
    std::erase_if(jobs_, [](const Job* job) { return job->next >= job->count; });
    if (jobs_.empty()) {
      continue;
    }
    Job& job = *jobs_.front();
    ++job.helpers;
    if (--job.vacancies == 0) {
      jobs_.erase(jobs_.begin());
    }
    call_helpers(std::move(lock));
    const std::shared_ptr<Paused> paused = job.paused;
    bool is_last = false;
    for (;;) {
      {
        const BufferLoan::Scope under_loan(job.loan);
        job.work(nullptr);
      }
      lock = std::unique_lock(mutex_);
      const bool has_time = Clock::now() < job.until.load();
      is_last = --job.helpers == 0;
      if (!paused) break;
      const bool stays = has_time && paused->sleepers < paused->size;
      paused->sleepers += stays ? 1 : 0;
      lock.unlock();
      if (is_last) helper_left_.notify_all();
      if (paused->unfinished == 0) eventfd_write(paused->bell.get(), 1);
      if (stays) paused->notice(std::chrono::ceil<std::chrono::milliseconds>(paused->left()).count());
      lock.lock();
      paused->sleepers -= stays ? 1 : 0;
      if (!stays || paused->is_dismissed) break;
      ++job.helpers;
      lock.unlock();
    }
    if (is_last) {
      lock.unlock();
      helper_left_.notify_all();
      lock.lock();
      // While nobody waits, rather than in the midst of the first large read.
      while (threads_.size() + starting_ + 1 < usual_threads_ && add_thread(lock)) {
      }
    }
    lock.unlock();
    trial_place();
    trial_slice(trial('h') ? 500us : 0us, Waking::kAtOnce);
    lock.lock();
  }
}

}  // namespace poolkv::client
