#include "bench/table/shard_traffic.h"

#include "base/scramble.h"

namespace poolkv::bench::table {
namespace {

// A record's size depends on how its fields vary, so these are an old fleet's. Each owner has
// restarted some times, and has made up to a month of puts.
constexpr uint32_t kRunsOfAnOwner = 8;
constexpr uint64_t kMostEarlierPuts = uint64_t{1} << 30;
constexpr uint32_t kSizeStep = 256 * kKiB;
constexpr uint32_t kSizes = 32;
constexpr uint64_t kLastUses = uint64_t{1} << 29;
// One put in so many brings back a key that was evicted not long before.
constexpr uint64_t kPutsForAReturn = 4;

enum Purpose : uint8_t { kHigh, kLow, kChecksum, kRun, kAge, kLastUse, kPurposes };

Incarnation incarnation_of(uint64_t owner) {
  return static_cast<Incarnation>(1 + owner * kRunsOfAnOwner + scramble(owner) % kRunsOfAnOwner);
}

}  // namespace

master::Roster ShardTraffic::roster() const {
  master::Roster roster{.version = LogIndex{1}, .format = kNewestFormat};
  for (uint32_t owner = 0; owner < options_.owners; ++owner) {
    roster.newest = incarnation_of(owner);
    roster.entries.push_back({roster.newest, protocol::OwnerState::kLive, owner});
  }
  return roster;
}

protocol::Put ShardTraffic::put(uint64_t number) const {
  const uint64_t run = draw(number / options_.run_blocks, kRun);
  const uint64_t writer = (run & UINT16_MAX) % options_.owners;
  const uint64_t other = writer + 1 + (run >> 16 & UINT16_MAX) % (options_.owners - 1);
  const WriteId id{incarnation_of(writer), 1 + draw(writer, kAge) % kMostEarlierPuts + number};
  const auto size = static_cast<uint32_t>(kSizeStep * (1 + (run >> 32) % kSizes));
  const uint64_t sums = draw(number, kChecksum);
  const Checksum checksum{static_cast<uint32_t>(sums), static_cast<uint32_t>(sums >> 32) | 1};
  return {.value = {key(number), id, size, checksum},
          .holders = {id.writer, incarnation_of(other % options_.owners)},
          .floor = id.sequence - number % options_.run_blocks};
}

protocol::Evict ShardTraffic::eviction(uint64_t number) const {
  const protocol::Value value = put(number).value;
  const auto last_use = static_cast<protocol::LastUse>(1 + draw(number, kLastUse) % kLastUses);
  return {value.key, value.id, last_use, value.id.writer};
}

uint64_t ShardTraffic::draw(uint64_t number, uint64_t purpose) const {
  return scramble((number * options_.shards + raw(shard_)) * kPurposes + purpose);
}

Digest ShardTraffic::key(uint64_t number) const {
  // The earlier put is never itself a return, and has been evicted.
  const uint64_t back = (options_.keys * 5 / 4 / kPutsForAReturn + 1) * kPutsForAReturn + 1;
  if (number % kPutsForAReturn == 0 && number >= back) {
    number -= back;
  }
  const uint64_t width = (uint64_t{UINT32_MAX} / options_.shards) << 32;
  return {first_digest_of(shard_, options_.shards).high + draw(number, kHigh) % width,
          draw(number, kLow)};
}

}  // namespace poolkv::bench::table
