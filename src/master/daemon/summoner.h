#pragma once

#include <future>

#include "master/core/master.h"
#include "net/tls/credentials.h"

namespace poolkv::master {

// Sends a protocol::Summons to the owners that stay without a link to this master.
class Summoner {
 public:
  explicit Summoner(net::Credentials credentials) : credentials_(std::move(credentials)) {}

  // It never waits: the calls are made on a thread of their own.
  void poll(const Master& master, Time now);

 private:
  const net::Credentials credentials_;
  Ticker rounds_{2s};
  std::set<std::string> absent_;  // In the last round.
  std::future<void> calls_;
};

}  // namespace poolkv::master
