#pragma once

#include "bench/common/process.h"
#include "bench/replay/store.h"

namespace poolkv::bench {

// A store that is compared with poolkv. It owns the processes that it starts, and all of them count
// towards its CPU time.
class Peer : public Store {
 public:
  explicit Peer(StoreOptions options) : options_(std::move(options)) {}

  virtual Result<> start() = 0;
  std::vector<StoreProcess> processes() const final;

 protected:
  // The program of that name in the peers' folder, or else the one on the PATH.
  std::string program(const std::string& name) const;
  // Appends --server-flags, which thereby override the benchmark's own.
  std::vector<std::string> with_server_flags(std::vector<std::string> argv) const;
  // Waits until it listens on `port`. Its output goes to the scratch folder.
  Result<> start_server(const std::string& kind, const std::vector<std::string>& argv,
                        uint16_t port);
  // Fails if a server ends meanwhile, or it takes too long.
  Result<> await(const std::function<bool()>& is_ready);

  const StoreOptions options_;

 private:
  struct Server {
    std::string kind;
    std::string log_path;
    Child child;
  };

  std::vector<Server> servers_;
};

Result<std::unique_ptr<Store>> started(std::unique_ptr<Peer> peer);

}  // namespace poolkv::bench
