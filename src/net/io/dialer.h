#pragma once

#include <map>
#include <set>

#include "base/random.h"
#include "net/io/followed_name.h"
#include "net/io/socket.h"
#include "net/io/timer.h"

namespace poolkv::net {

// Keeps connecting to a set of addresses, with a short pause that grows while they fail. A name
// may have several, and they take turns.
class Dialer {
 public:
  // Gets a socket from `start_connect`, or why there is none. Either way it must call `ended`
  // once that attempt or connection is over.
  using Handler = std::function<void(const std::string& address, Result<Fd> socket)>;

  Dialer(EventLoop& loop, Handler handler);

  void set_addresses(const std::vector<std::string>& addresses);
  bool wants(const std::string& address) const { return wanted_.contains(address); }

  // True if this is news, and not the same trouble as the last time. A failure to connect is
  // none while the name has further addresses.
  bool ended(const std::string& address, const std::string& reason);
  // Before `ended`, if the other host has answered. The same address is then tried first.
  void note_connected(const std::string& address);
  // For the next connections to an address that has yet to be `ended`.
  void set_packets(const std::string& address, PacketSize size) {
    targets_.at(address).packets = size;
  }

 private:
  struct Target {
    FollowedName name;
    Time due;  // Time::max() while the handler has it.
    Time started;
    Duration pause{};
    std::string last_reason;
    PacketSize packets = PacketSize::kLargest;
    std::vector<Endpoint> tried;  // Its addresses that have had their turn in this round.
    bool has_untried = false;
  };

  void dial_those_due();
  void dial(const std::string& address, Target& target, Time now);

  Handler handler_;
  std::set<std::string> wanted_;
  std::map<std::string, Target> targets_;  // Also unwanted ones, until they have ended.
  Random random_;
  Timer timer_;
};

}  // namespace poolkv::net
