#pragma once

#include <future>
#include <vector>

#include "owner/ipc/worker.h"

namespace poolkv::owner {

// Frees the pages of removed workers' files, which would otherwise stay on the owner's account for
// as long as a worker kept them. That takes a lock which the worker can hold for as long as it
// likes, so each gets a thread of its own, and stays charged until that has ended.
class Reaper {
 public:
  void add(std::shared_ptr<Worker> worker);
  // Gives back the shares of those that are done, or will be within `patience` of their `add`.
  void collect(WorkerMemory& memory, Duration patience);

 private:
  struct Job {
    std::shared_ptr<Worker> worker;  // Until there is a thread for it.
    uint32_t mailboxes_charged = 0;
    Time added;
    std::future<void> done;
  };

  static void try_to_start(Job& job);

  std::vector<Job> jobs_;
};

}  // namespace poolkv::owner
