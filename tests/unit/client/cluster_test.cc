// The client, and workers that are up to no good, against real daemons.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "base/codec.h"
#include "base/random.h"
#include "cli/local/launch.h"
#include "unit/client/fixture.h"
#include "unit/client/raw_worker.h"

namespace poolkv::test {
namespace {

using namespace protocol;

constexpr uint64_t kPoolBytes = 32 * kMiB;

class WithCluster : public testing::Test {
 protected:
  void SetUp() override {
    const char* build = std::getenv("POOLKV_BUILD");
    auto cluster =
        local::launch({.dir = folder_ / "cluster",
                       .owners = 3,
                       .pools = {kPoolBytes},
                       .programs = std::string(build != nullptr ? build : "build") + "/bin"});
    ASSERT_THAT(cluster, IsOk());
    cluster_ = *cluster;
  }

  void TearDown() override {
    for (const local::Node& node : cluster_.nodes()) {
      EXPECT_THAT(local::check_running(node), IsOk());
    }
    EXPECT_THAT(local::stop(cluster_), IsOk());
  }

  Client connect(size_t owner) {
    return *Client::connect(cluster_.owners[owner].socket, kPatience);
  }

  // More than fits, so this fails unless the first owner can evict.
  void expect_service() {
    Client here = connect(0);
    Client there = connect(1);
    for (uint64_t i = 0; i < 3 * kPoolBytes / kMiB; ++i) {
      const std::string key = "service" + std::to_string(i);
      const Bytes value = pattern(kMiB, i);
      ASSERT_TRUE(eventually([&] { return here.put(key, value, {.pin = true}).ok(); }));
      ASSERT_TRUE(holds(there.get(key, kPatience), value));
      ASSERT_THAT(here.put(key, value, {}, kPatience), IsOk());
    }
  }

  TemporaryFolder folder_;
  local::Cluster cluster_;
};

// Only a sanitizer is sure to see a use of what the thread's other destructors have freed.
TEST_F(WithCluster, AThreadsLastDestructorMayReadIntoBuffers) {
  const Chain chain("block", 40, 300 * kKiB);
  ASSERT_THAT(connect(1).put_many(chain.keys, chain.blocks, {}, kPatience), testing::Each(IsOk()));
  const auto read = [&, client = connect(0)](size_t first) mutable {
    for (size_t i = first; i < chain.keys.size(); i += 2) {
      Bytes buffer(chain.blocks[i].size());
      const Scatter places{buffer};
      EXPECT_THAT(client.get_many_into({&chain.keys[i], 1}, {&places, 1}, kPatience).at(0), IsOk());
      EXPECT_EQ(buffer, chain.values[i]);
    }
  };
  struct Session {
    std::function<void(size_t)> read;
    ~Session() { read(1); }
  };
  std::thread([&] {
    thread_local const Session session{read};
    session.read(0);
  }).join();
}

// Each thread has keys of its own, so it knows what every read must give.
TEST_F(WithCluster, ThreadsShareAClientThroughRestartsOfItsOwner) {
  Client client = connect(0);
  std::atomic<int> rounds = 0;
  const auto work = [&](const std::stop_token& stop, int thread) {
    const Chain names("thread" + std::to_string(thread) + "/", 4, 0);
    while (!stop.stop_requested()) {
      const Chain values("round" + std::to_string(entropy()), 4, 20 * kKiB);
      if (!std::ranges::all_of(client.put_many(names.keys, values.blocks, {.pin = true}),
                               &Result<>::ok)) {
        continue;
      }
      const auto got = client.get_many(names.keys, kPatience);
      for (size_t i = 0; i < got.size(); ++i) {
        EXPECT_TRUE(code_of(got[i]) == ErrorCode::kRetry || holds(got[i], values.blocks[i]));
      }
      ++rounds;
    }
  };
  const auto goes_on = [&] {
    return eventually([&, goal = rounds + 100] { return rounds >= goal; });
  };

  const Bytes first = pattern(kMiB, 1);
  ASSERT_THAT(client.put("held", first, {.pin = true}, kPatience), IsOk());
  const auto held = client.get("held", kPatience);
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 8; ++thread) {
    threads.emplace_back(work, thread);
  }
  for (int restart = 0; restart < 2; ++restart) {
    ASSERT_TRUE(goes_on());
    ASSERT_THAT(local::kill_nodes({cluster_.owners[0]}), IsOk());
    ASSERT_THAT(local::start_node(cluster_.owners[0], local::Lifetime::kWithCaller), IsOk());
  }
  EXPECT_TRUE(goes_on());
  EXPECT_TRUE(holds(held, first));
  EXPECT_TRUE(holds(client.get("held", kPatience), first));
}

// Each chain is read once, so it is cold, and the reader's owner holds about half of its blocks.
TEST_F(WithCluster, ThreadsRestoreDirectlyWithAnyTimeoutThroughRestarts) {
  Client writer = connect(0);
  Client reader = connect(1);
  std::atomic<int> chains = 0;
  const auto work = [&](const std::stop_token& stop) {
    for (Random random(entropy()); !stop.stop_requested();) {
      const Chain chain(std::to_string(random.next()), 4, random.below(600 * kKiB));
      std::ignore = writer.save(chain.keys, chain.blocks);
      std::ignore = reader.match(std::span(chain.keys).first(random.below(5)));
      std::vector<Bytes> pages(chain.keys.size(), Bytes(chain.values[0].size()));
      std::vector<Scatter> buffers;
      for (Bytes& page : pages) {
        buffers.push_back({page});
      }
      const Duration timeout = 100us * (1 << random.below(14));
      if (const auto sizes = reader.restore_into(chain.keys, buffers, timeout)) {
        pages.resize(sizes->size());
        EXPECT_TRUE(std::ranges::equal(pages, std::span(chain.values).first(pages.size())));
        chains += pages.size() == chain.keys.size() ? 1 : 0;
      }
    }
  };
  const auto goes_on = [&] {
    return eventually([&, goal = chains + 50] { return chains >= goal; });
  };

  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back(work);
  }
  for (const size_t owner : {2, 1}) {
    ASSERT_TRUE(goes_on());
    ASSERT_THAT(local::kill_nodes({cluster_.owners[owner]}), IsOk());
    ASSERT_THAT(local::start_node(cluster_.owners[owner], local::Lifetime::kWithCaller), IsOk());
  }
  EXPECT_TRUE(goes_on());
}

// Well-formed, and otherwise as wrong as can be.
WorkerRequest nonsense(Random& random) {
  const std::array deadlines = {Time::min(), Time(), Clock::now() + 1s, Time::max()};
  const std::array<uint32_t, 5> numbers = {0, static_cast<uint32_t>(random.below(40)), 5000,
                                           static_cast<uint32_t>(random.next()), UINT32_MAX};
  const RequestId id{random.next()};
  const Time deadline = deadlines[random.below(deadlines.size())];
  const uint32_t number = numbers[random.below(numbers.size())];
  const size_t count = random.below(4);
  const Digest key{random.below(4) << 62, random.below(4)};
  switch (random.below(6)) {
    case 0:
      return Read{id, deadline, ReadMode(random.below(6)), random.next(), std::vector(count, key)};
    case 1:
      return Reserve{id, deadline, std::vector(count, number)};
    case 2: {
      const FilledSlot slot{SlotId{number}, key, {}, {uint16_t(random.next()), uint16_t(number)}};
      return Commit{id, deadline, false, random.below(2) == 0, std::vector(count, slot)};
    }
    case 3:
      return Abandon{std::vector(count, SlotId{number})};
    case 4:
      return Erase{id, deadline, std::vector(count, key)};
    default:
      return Locate{id, deadline, key};
  }
}

TEST_F(WithCluster, NonsenseRequestsDoNoHarm) {
  Random random(1);
  for (int connection = 0; connection < 10; ++connection) {
    RawWorker worker(cluster_.owners[0].socket);
    for (int request = 0; request < 3000; ++request) {
      worker.send(encode(nonsense(random), kNewestFormat));
    }
  }
  expect_service();
}

TEST_F(WithCluster, GarbageInAWorkersOwnMemoryDoesNoHarm) {
  expect_service();
  RawWorker worker(cluster_.owners[0].socket);
  for (const Fd* file : {&worker.lease_table(), &worker.mailboxes()}) {
    struct stat status {};
    ASSERT_EQ(fstat(file->get(), &status), 0);
    ASSERT_EQ(fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, status.st_size),
              0);
    const Bytes garbage = pattern(std::min<size_t>(status.st_size, kMiB), 1);
    ASSERT_EQ(pwrite(file->get(), garbage.data(), garbage.size(), 0), garbage.size());
  }
  worker.send(encode(WorkerRequest(Locate{.deadline = Time::max()}), kNewestFormat));
  expect_service();
  EXPECT_TRUE(eventually([&] { return worker.was_hung_up_on(); }));
}

}  // namespace
}  // namespace poolkv::test
