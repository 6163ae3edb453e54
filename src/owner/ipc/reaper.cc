#include "owner/ipc/reaper.h"

#include "base/thread.h"

namespace poolkv::owner {
namespace {

void free_pages(const std::shared_ptr<Worker>& worker) {
  while (worker.use_count() > 1) {  // A reply that is on its way would touch them again.
    std::this_thread::sleep_for(100us);
  }
  worker->leases->free_memory();
  worker->mailboxes.free_memory();
}

}  // namespace

void Reaper::add(std::shared_ptr<Worker> worker) {
  const uint32_t charged = worker->mailboxes_charged;
  jobs_.push_back({std::move(worker), charged, Clock::now()});
  try_to_start(jobs_.back());
}

void Reaper::try_to_start(Job& job) {
  std::packaged_task<void()> task(
      [worker = job.worker]() mutable { free_pages(std::exchange(worker, nullptr)); });
  job.done = task.get_future();
  if (std::jthread thread = try_thread(std::move(task)); thread.joinable()) {
    job.worker.reset();
    thread.detach();
  }
}

void Reaper::collect(WorkerMemory& memory, Duration patience) {
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    if (job->worker) {
      try_to_start(*job);
    }
    const Duration left = std::max(job->added + patience - Clock::now(), Duration());
    if (!job->worker && job->done.wait_for(left) == std::future_status::ready) {
      memory.remove_worker(job->mailboxes_charged);
      job = jobs_.erase(job);
    } else {
      ++job;
    }
  }
}

}  // namespace poolkv::owner
