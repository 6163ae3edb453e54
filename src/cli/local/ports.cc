#include "cli/local/ports.h"

#include "net/io/socket.h"

namespace poolkv::local {
namespace {

// Below the range that the kernel lends to outgoing connections, so that a stopped node's port is
// still free when it comes back.
constexpr unsigned kFirstPort = 10'000;
constexpr unsigned kBlockPorts = 32;
constexpr unsigned kBlocks = 22'000 / kBlockPorts;

Result<Fd> try_port(unsigned port) {
  return net::listen_on(*net::parse_address("127.0.0.1:" + std::to_string(port)));
}

}  // namespace

uint16_t PortPicker::pick() {
  if (next_ == end_) {
    take_block();
  }
  return static_cast<uint16_t>(next_++);
}

// If no block is free, the last one tried is used, and a node will say why it cannot listen.
void PortPicker::take_block() {
  const uint64_t start = entropy() % kBlocks;
  for (unsigned attempt = 0; attempt < kBlocks; ++attempt) {
    const unsigned first = kFirstPort + (start + attempt) % kBlocks * kBlockPorts;
    next_ = first + 1;
    end_ = first + kBlockPorts;
    Result<Fd> guard = try_port(first);
    bool is_free = guard.ok();
    for (unsigned port = next_; is_free && port < end_; ++port) {
      is_free = try_port(port).ok();
    }
    if (is_free) {
      guards_.push_back(std::move(*guard));
      return;
    }
  }
}

}  // namespace poolkv::local
