#include <poolkv/queue.h>

#include <bit>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "client/copy/buffer_loan.h"
#include "client/deadline.h"
#include "client/fork_guard.h"
#include "client/threads.h"

namespace poolkv {
namespace client {

class Runner {
 public:
  Runner(size_t max_threads, EventFd event) : max_threads_(max_threads), event_(std::move(event)) {}
  ~Runner();

  Result<> start();
  Ticket post(Timeout timeout, std::function<void(Timeout)> call);
  void interrupt(Ticket ticket);
  std::vector<Ticket> drain();
  int fd() const { return event_.fd(); }

 private:
  struct Job {
    Time due;
    std::function<void(Timeout)> call;
    BufferLoan loan;  // Revoking it interrupts the call.
  };

  void work();
  void expire();
  void run(Ticket ticket, std::unique_lock<std::mutex>& lock);
  void interrupt_locked(Ticket ticket, Job& job);

  const size_t max_threads_;
  const EventFd event_;
  const ForkGuard fork_guard_;

  std::mutex mutex_;
  std::condition_variable job_posted_;
  std::condition_variable backlog_changed_;
  Ticket last_ticket_ = 0;
  std::map<Ticket, Job> jobs_;  // Waiting or running.
  std::set<Ticket> waiting_;
  std::set<std::pair<Time, Ticket>> due_;  // The same jobs, by deadline.
  std::vector<Ticket> completed_;
  size_t idle_threads_ = 0;
  bool closing_ = false;
  std::vector<std::thread> threads_;  // The first only ends the jobs that are overdue.
};

Result<> Runner::start() {
  for (void (Runner::*body)() : {&Runner::expire, &Runner::work}) {
    Result<std::thread> thread = start_thread("poolkv-queue", [this, body] { (this->*body)(); });
    if (!thread) {
      return thread.error();
    }
    threads_.push_back(*std::move(thread));
  }
  return {};
}

Runner::~Runner() {
  std::unique_lock lock(mutex_);
  closing_ = true;
  for (auto& [ticket, job] : jobs_) {
    interrupt_locked(ticket, job);
  }
  job_posted_.notify_all();
  backlog_changed_.notify_all();
  lock.unlock();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

Ticket Runner::post(Timeout timeout, std::function<void(Timeout)> call) {
  if (!fork_guard_.is_this_process()) {
    call(Timeout());  // There are no threads here, and the client has the error to give.
    return 0;
  }
  const std::lock_guard lock(mutex_);
  // The threads then need no memory to complete a call.
  completed_.reserve(std::bit_ceil(completed_.size() + jobs_.size() + 1));
  const Ticket ticket = ++last_ticket_;
  Job& job = jobs_[ticket];
  job.due = Clock::now() + Deadline(timeout).left();
  job.call = std::move(call);
  waiting_.insert(ticket);
  due_.emplace(job.due, ticket);
  if (waiting_.size() > idle_threads_) {
    backlog_changed_.notify_one();
    if (threads_.size() <= max_threads_ && !closing_) {
      // If there is no thread to be had, the job waits for one of the others.
      if (Result<std::thread> thread = start_thread("poolkv-queue", [this] { work(); })) {
        threads_.push_back(*std::move(thread));
      }
    }
  }
  job_posted_.notify_one();
  return ticket;
}

void Runner::interrupt(Ticket ticket) {
  if (!fork_guard_.is_this_process()) {
    return;
  }
  const std::lock_guard lock(mutex_);
  if (const auto job = jobs_.find(ticket); job != jobs_.end()) {
    interrupt_locked(ticket, job->second);
  }
}

void Runner::interrupt_locked(Ticket ticket, Job& job) {
  job.loan.revoke();
  if (due_.erase({job.due, ticket}) > 0) {
    job.due = Time();
    due_.emplace(job.due, ticket);
    backlog_changed_.notify_one();
  }
}

std::vector<Ticket> Runner::drain() {
  if (!fork_guard_.is_this_process()) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  std::vector<Ticket> completed = completed_;
  completed_.clear();
  event_.clear();
  return completed;
}

void Runner::work() {
  std::unique_lock lock(mutex_);
  while (!closing_ || !waiting_.empty()) {
    if (waiting_.empty()) {
      ++idle_threads_;
      job_posted_.wait(lock);
      --idle_threads_;
    } else {
      run(*waiting_.begin(), lock);
    }
  }
}

// A call that has no time left does not wait, so one thread is enough for all of those.
void Runner::expire() {
  std::unique_lock lock(mutex_);
  while (!closing_) {
    if (due_.empty()) {
      backlog_changed_.wait(lock);
    } else if (const auto [due, ticket] = *due_.begin(); due > Clock::now()) {
      backlog_changed_.wait_for(lock, due - Clock::now());
    } else {
      run(ticket, lock);
    }
  }
}

void Runner::run(Ticket ticket, std::unique_lock<std::mutex>& lock) {
  Job& job = jobs_.at(ticket);
  waiting_.erase(ticket);
  due_.erase({job.due, ticket});
  lock.unlock();
  const Interruptible interruptible([&] { return job.loan.is_revoked(); });
  const BufferLoan::Scope under_loan(&job.loan);
  const WaitLimit wait_limit(job.due);
  std::exchange(job.call, nullptr)(std::max(job.due - Clock::now(), Duration()));
  lock.lock();
  jobs_.erase(ticket);
  completed_.push_back(ticket);
  event_.signal();
}

}  // namespace client

Queue::Queue(std::shared_ptr<client::Runner> runner) : runner_(std::move(runner)) {}
Queue::Queue(Queue&&) noexcept = default;
Queue& Queue::operator=(Queue&&) noexcept = default;
Queue::~Queue() = default;

Result<Queue> Queue::open(size_t max_threads) {
  Result<client::EventFd> event = client::EventFd::make();
  if (!event) {
    return event.error();
  }
  std::shared_ptr<client::Runner> runner(new client::Runner(max_threads, *std::move(event)),
                                         client::UnlessInherited());
  if (const Result<> started = runner->start(); !started) {
    return started.error();
  }
  return Queue(std::move(runner));
}

Ticket Queue::post(Timeout timeout, std::function<void(Timeout)> call) {
  return runner_->post(timeout, std::move(call));
}

void Queue::interrupt(Ticket ticket) {
  runner_->interrupt(ticket);
}

int Queue::fd() const {
  return runner_->fd();
}

std::vector<Ticket> Queue::drain() {
  return runner_->drain();
}

}  // namespace poolkv
