#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/checked_copy.h"
#include "base/checksum.h"
#include "bench/limits/limits.h"
#include "bench/remote/bare_tcp.h"

namespace poolkv::bench {
namespace {

constexpr size_t kPassBytes = 256 * kKiB;

struct Pass {
  const char* name;
  void (*run)(ByteSpan from, std::byte* to);
};

constexpr Pass kPasses[] = {
    {"copy", [](ByteSpan from, std::byte* to) { std::memcpy(to, from.data(), from.size()); }},
    {"uncached_copy", copy_uncached},
    {"checksum", [](ByteSpan from, std::byte* to) { *to = static_cast<std::byte>(crc32c(from)); }},
    {"checked_copy", [](ByteSpan from, std::byte* to) { copy_out_of_pool(from, to); }},
};

// Each thread goes round a part of its own, and all count the bytes of one common stretch of time.
double rate_of(const Pass& pass, ByteSpan from, MutableByteSpan to, unsigned threads,
               Duration length) {
  const size_t part = from.size() / threads / kPassBytes * kPassBytes;
  std::atomic<uint64_t> total = 0;
  const Time began = Clock::now();
  std::vector<std::jthread> running;
  for (unsigned thread = 0; thread < threads; ++thread) {
    running.emplace_back([&, first = thread * part] {
      uint64_t done = 0;
      for (; done == 0 || Clock::now() < began + length; done += kPassBytes) {
        const size_t at = first + done % part;
        pass.run(from.subspan(at, kPassBytes), &to[at]);
      }
      total += done;
    });
  }
  running.clear();
  return ratio(total.load(), (Clock::now() - began) / 1ns);
}

}  // namespace

Report measure_memory(Duration length) {
  const pool::SharedMemory from = make_cold_pool();
  const pool::SharedMemory to = make_cold_pool();
  const std::pair<const char*, unsigned> crowds[] = {
      {".one_thread", 1}, {".four_threads", 4}, {".all_cores", usable_cores()}};
  Report report;
  for (const Pass& pass : kPasses) {
    for (const auto& [crowd, threads] : crowds) {
      report.set(std::string(pass.name) + crowd,
                 rate_of(pass, from.mapping.bytes(), to.mapping.bytes(), threads, length));
    }
  }
  return report;
}

}  // namespace poolkv::bench
