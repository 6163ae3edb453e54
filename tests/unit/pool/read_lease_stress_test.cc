// Readers in processes of their own take local hits, and are stopped and killed at random, while
// the owner recycles a few slots as fast as it can.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <deque>
#include <thread>

#include "base/random.h"
#include "unit/client/harness.h"
#include "unit/client/lone_owner.h"

namespace poolkv::test {
namespace {

constexpr size_t kReaders = 8;
constexpr std::array<Key, 3> kKeys = {"a", "b", "c"};
constexpr size_t kWords = 16;

// What every process sees.
struct Tally {
  std::array<std::atomic<uint64_t>, kKeys.size()> newest;  // The last stamp stored, for each key.
  std::atomic<uint64_t> stores;
  std::atomic<uint64_t> hits;
  std::atomic<uint64_t> faults;
  std::atomic<uint64_t> wrong;
  std::atomic<bool> readers_are_gone;
};

// A value is one stamp over and over, and a stamp's remainder is its key.
uint64_t stamp_of(const View& view) {
  std::array<uint64_t, kWords> words{};
  std::memcpy(words.data(), view.bytes().data(), std::min(sizeof words, view.bytes().size()));
  return std::ranges::count(words, words[0]) == kWords ? words[0] : 0;
}

[[noreturn]] void keep_reading(const std::string& socket, Tally& tally, uint64_t seed) {
  Client client = *Client::connect(socket, 4 * kPatience);
  Random random(seed);
  std::deque<std::pair<View, uint64_t>> held;
  while (true) {
    const size_t key = random.below(kKeys.size());
    const uint64_t at_least = tally.newest[key];
    if (std::optional<View> view = client.get_if_local(kKeys[key])) {
      const uint64_t stamp = stamp_of(*view);
      tally.wrong += stamp == 0 || stamp < at_least || stamp % kKeys.size() != key ? 1 : 0;
      ++tally.hits;
      held.emplace_back(*std::move(view), stamp);
    }
    for (const size_t keep = random.below(4); held.size() > keep; held.pop_front()) {
      tally.wrong += stamp_of(held.front().first) != held.front().second ? 1 : 0;
    }
  }
}

int keep_storing(const std::string& socket, Tally& tally, bool honour_leases) {
  LoneOwner owner(socket,
                  {.pool_bytes = kMiB, .slot_bytes = 16 * kKiB, .honour_leases = honour_leases});
  for (uint64_t stamp = 1; !tally.readers_are_gone; ++stamp) {
    std::array<uint64_t, kWords> words{};
    words.fill(stamp);
    if (owner.store(kKeys[stamp % kKeys.size()], std::as_bytes(std::span(words)))) {
      tally.newest[stamp % kKeys.size()] = stamp;
      ++tally.stores;
    }
  }
  return eventually([&] { return owner.leased() == 0; }) ? 0 : 1;
}

// Gives the number of wrong reads.
uint64_t stress(bool honour_leases) {
  const TemporaryFolder folder;
  const std::string socket = folder / "socket";
  auto memory = *pool::share_memory("tally", sizeof(Tally), pool::Writers::kAnyone);
  madvise(memory.mapping.bytes().data(), sizeof(Tally), MADV_DOFORK);
  Tally& tally = *memory.mapping.at<Tally>(0);

  Process owner([&] { return keep_storing(socket, tally, honour_leases); });
  EXPECT_TRUE(eventually([&] { return tally.stores > 0; }));
  Random random(1);
  std::vector<std::optional<Process>> readers(kReaders);
  const auto enough = [&] {
    return tally.faults >= 1500 && tally.stores >= 200'000 && tally.hits >= 200'000;
  };
  const Time deadline = Clock::now() + 4 * kPatience;
  for (; tally.wrong == 0 && !enough() && Clock::now() < deadline; ++tally.faults) {
    std::optional<Process>& reader = readers[random.below(kReaders)];
    if (const uint64_t dice = random.below(8); !reader || dice == 0) {
      reader.emplace([&, seed = random.next()]() -> int { keep_reading(socket, tally, seed); });
    } else {
      reader->signal(dice < 4 ? SIGSTOP : SIGCONT);
    }
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_TRUE(enough() || tally.wrong > 0);
  readers.clear();
  tally.readers_are_gone = true;
  EXPECT_EQ(owner.wait(), 0) << "the leases of dead readers must come back";
  std::cout << tally.hits << " hits, " << tally.stores << " stores, " << tally.faults
            << " faults\n";
  return tally.wrong;
}

TEST(ReadLease, NoReaderSeesStaleTornOrRecycledBytes) {
  EXPECT_EQ(stress(/*honour_leases=*/true), 0);
}

TEST(ReadLease, TheTestNoticesAnOwnerThatIgnoresLeases) {
  EXPECT_GT(stress(/*honour_leases=*/false), 0);
}

}  // namespace
}  // namespace poolkv::test
