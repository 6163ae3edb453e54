#pragma once

#include "bench/replay/stores/peer.h"
#include "bench/replay/stores/pipeline.h"

namespace poolkv::bench {

// A server for each host, with keys hashed over them by the workers. It keeps one copy, in an R-th
// of the memory: as much for each copy as the others have, and none of their work for the other
// copies.
class ShardedPeer : public Peer {
 public:
  struct Address {
    std::string host;
    uint16_t port = 0;
  };

  ShardedPeer(const StoreOptions& options, Dialect dialect) : Peer(options), dialect_(dialect) {}

  ~ShardedPeer() override;

  Result<> start() override;
  StoreShape shape() const final { return {0, options_.hosts, server_bytes() * options_.hosts, 1}; }
  Result<std::unique_ptr<Session>> connect(const Needs& needs) const final;
  std::optional<Fill> fill() const final;

 protected:
  virtual std::vector<std::string> command(uint16_t port) const = 0;
  virtual std::optional<double> stored_bytes(uint16_t port) const = 0;

  uint64_t server_bytes() const { return options_.pool_bytes / options_.replicas; }
  const std::vector<uint16_t>& ports() const { return ports_; }  // Of this machine's servers.
  bool is_apart() const { return !options_.servers.empty(); }

  net::Credentials credentials_;  // With these, workers speak TLS.

 private:
  Result<> start_server_at(uint16_t port);

  Dialect dialect_;
  std::vector<uint16_t> ports_;
  std::vector<Address> servers_;
};

}  // namespace poolkv::bench
