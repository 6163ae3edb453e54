#include "admin/status.h"
#include "bench/remote/scenarios.h"

namespace poolkv::bench {
namespace {

constexpr Duration kUntilReported = 1s;     // Owners' counts come with their heartbeats.
constexpr uint64_t kBarePieceBytes = kGiB;  // Large, since each waits for its slowest stream.
// A restore takes up to `protocol::kMostStreams`, so the yardstick must have no fewer.
constexpr unsigned kBareStreams[] = {4, 8, 16, 24, BareTcp::kMaxStreams};

Result<uint64_t> count_evictions(const local::Cluster& cluster) {
  std::this_thread::sleep_for(kUntilReported);
  const Result<admin::Access> access = cluster.access();
  const auto status = access ? admin::fetch_status(*access) : access.error();
  if (!status) {
    return status.error();
  }
  uint64_t evictions = 0;
  for (const protocol::OwnerStatus& owner : status->owners) {
    evictions += owner.report.evictions;
  }
  return evictions;
}

// A restore can evict only from a pool that is full of values, as a real host's is.
Result<> fill_readers_pool(Testbed& testbed) {
  constexpr size_t kBlocks = 8;
  for (uint64_t bytes = 0; bytes < kReadersPoolBytes * 3 / 2;
       bytes += kBlocks * kLongPrefixBlockBytes) {
    if (const auto saved = testbed.save(Testbed::kReaderHost, kBlocks, kLongPrefixBlockBytes, {});
        !saved) {
      return saved.error();
    }
  }
  return {};
}

double bare_gb_per_second(BareTcp& bare, uint64_t bytes, unsigned streams, Sending sending) {
  const uint64_t piece = std::min(bytes, kBarePieceBytes);
  bare.copy(piece, streams, sending);  // It opens the windows.
  Duration taken{};
  uint64_t moved = 0;
  for (; moved < bytes; moved += piece) {
    taken += bare.copy(piece, streams, sending);
  }
  return ratio(moved, in_seconds(taken) * 1e9);
}

}  // namespace

Result<> measure_long_prefix(Testbed& testbed, BareTcp& bare, uint32_t blocks, Report& report) {
  const uint64_t bytes = blocks * kLongPrefixBlockBytes;
  ColdBuffers buffers(bytes);
  const auto stock = testbed.stock(blocks, kLongPrefixBlockBytes);
  const Result<> filled = stock ? fill_readers_pool(testbed) : stock.error();
  const auto before = filled ? count_evictions(testbed.cluster()) : filled.error();
  const auto wait = before ? testbed.restore_into(*stock, buffers.take(bytes)) : before.error();
  const auto after = wait ? count_evictions(testbed.cluster()) : wait.error();
  if (!after) {
    return after.error();
  }
  report.set("prefix.bytes", bytes);
  report.set("prefix.gb_per_second", ratio(bytes, in_seconds(*wait) * 1e9));
  report.set("prefix.evictions", *after - *before);
  for (const unsigned streams : kBareStreams) {
    Report row;
    row.set("streams", streams);
    row.set("sealed_gb_per_second", bare_gb_per_second(bare, bytes, streams, Sending::kSealed));
    row.set("plain_gb_per_second", bare_gb_per_second(bare, bytes, streams, Sending::kSendfile));
    report.add_row("prefix.bare", row);
  }
  return {};
}

}  // namespace poolkv::bench
