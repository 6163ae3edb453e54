#pragma once

#include <future>
#include <thread>

#include "admin/status.h"
#include "master/daemon/server.h"

namespace poolkv::master {

// Holds a master's stop back while the fleet works or may resume, and would not without it. The
// master shows that it is about to go before it asks the others, so of two that ask at once, at
// least one sees the other. If both do, they try again at different times.
class StopGate {
 public:
  StopGate(Server& server, std::string name, admin::Access access)
      : server_(server), name_(std::move(name)), access_(std::move(access)) {}

  // Call it again and again, from when the stop is asked for until it is true. It never waits.
  bool opens(Time now);

 private:
  enum class Verdict { kStay, kGo, kGoWithAll };

  void ask_masters();
  Verdict judge(const protocol::MasterStatus& before) const;  // On the asker's thread.

  Server& server_;
  const std::string name_;
  const admin::Access access_;
  Time next_try_;
  Time next_complaint_;
  std::optional<Time> opens_at_;
  std::future<Verdict> verdict_;
  std::jthread asker_;
};

}  // namespace poolkv::master
