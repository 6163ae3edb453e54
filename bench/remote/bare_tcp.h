// The yardsticks: what the kernel alone takes to move bytes from another process's pool to ours,
// and to wake a process and hear back. No lookup, no framing, no checksum.
#pragma once

#include <atomic>
#include <thread>

#include "base/system.h"
#include "bench/common/process.h"
#include "bench/remote/sealed_end.h"
#include "pool/memory.h"

namespace poolkv::bench {

// The same memory as an owner's, huge pages included, and much larger than the caches.
pool::SharedMemory make_cold_pool();

// kSealed has the cipher and the chunks of a sealed link, and opens each straight into its place.
enum class Sending : uint32_t { kCopy, kSendfile, kSealed };

// One thread at a time. It forks, so make it before any thread or client.
class BareTcp {
 public:
  static constexpr unsigned kMaxStreams = 32;

  struct Connection {
    Fd receiver;
    Fd source;
  };

  static Connection connect_over_tcp();

  BareTcp();
  ~BareTcp();

  // Moves the pool's next bytes, an equal part on each stream, and afterwards compares them.
  Duration copy(uint64_t bytes, unsigned streams, Sending sending);
  Duration round_trip();

 private:
  struct Order {
    uint64_t offset = 0;
    uint64_t size = 0;
    Sending sending{};
  };

  static Connection connect_locally();
  Result<> be_source();
  void send_when_asked(unsigned stream, ByteSpan pool);
  void receive_when_sent(unsigned stream);
  void receive_part(unsigned stream);

  pool::SharedMemory from_;
  pool::SharedMemory into_;
  std::vector<Connection> streams_;
  std::vector<SealedEnd> sealed_ends_;  // Of each stream. The fork makes the source's.
  Connection echo_ = connect_locally();
  Child source_;

  std::atomic<uint64_t> offset_ = 0;
  std::atomic<uint64_t> part_bytes_ = 0;
  std::atomic<Sending> sending_{};
  std::atomic<unsigned> parts_left_ = 0;
  std::vector<std::jthread> receivers_;
};

}  // namespace poolkv::bench
