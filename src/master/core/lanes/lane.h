#pragma once

#include <memory>

#include "base/spinning_mutex.h"
#include "consensus/groups.h"
#include "master/core/lanes/errands.h"
#include "master/core/lanes/notices.h"
#include "master/core/lanes/outlook.h"
#include "master/core/lanes/tab.h"
#include "master/core/shard_state/stripes.h"

namespace poolkv::master {

// What a writer shows its link threads, as of its last pass.
struct View {
  std::shared_ptr<const Outlook> outlook;  // Null unless the shard is led here.
  std::shared_ptr<const consensus::VoterView> voter_view = std::make_shared<consensus::VoterView>();
  protocol::Renewed renewal;  // But for its `sent`.
  Stripes uncovered;          // See MirrorFeeds.
  Time proposals_held_since = Time::max();
};

// Where one link thread and one shard's writer meet. Nobody else touches it, and the writer only in
// passing, so its lock mostly stays in the link thread's cache. src/master/README.md has the rules.
struct alignas(64) Lane {
  SpinningMutex mutex;  // For all that follows.
  // Either side may have read its clock long before it got the lock. If it went by that, a lease
  // could be extended after the writer had ended it, or a fence be timed from before a renewal.
  Time latest;

  // From the link thread.
  Errands errands;
  Tab tab;
  uint64_t awaited_after = 0;  // It has already waited for the pass after this one.

  // From the writer.
  Time passed;
  std::atomic<uint64_t> passes = 0;  // It may be watched without the lock.
  Notices notices;
  View view;
  Stripes named;  // It is changing these, so they must not be read.
};

}  // namespace poolkv::master
