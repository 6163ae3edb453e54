#include "client/read/shared_checksums.h"

#include <gmock/gmock.h>
#include <poolkv/client.h>

#include "base/checksum.h"

namespace poolkv::client {
namespace {

using testing::ElementsAre;

class SharedChecksumsTest : public testing::Test {
 protected:
  std::optional<Checksum> take(Timeout timeout = 1h) {
    Deadline deadline(timeout);
    return checksums_.take(std::array{ByteSpan(value_)}, deadline).at(0);
  }

  // Runs `handler` in the midst of a pass, as a signal's would be.
  std::optional<Checksum> take_with(const std::function<void()>& handler) {
    bool has_run = false;
    const Interruptible interruptible([&] {
      if (!std::exchange(has_run, true)) {
        handler();
      }
      return false;
    });
    Deadline deadline(1h);
    std::this_thread::sleep_for(200ms);  // An Interruptible is asked only so often.
    const auto checksum =
        deadline.run([&] { return checksums_.take(std::array{ByteSpan(value_)}, deadline).at(0); });
    EXPECT_TRUE(has_run);
    return checksum;
  }

  Bytes value_ = Bytes(1000, std::byte{1});
  CopyThreads threads_;
  SharedChecksums checksums_{threads_};
};

TEST_F(SharedChecksumsTest, GivesEachValueItsOwn) {
  const ByteSpan whole(value_);
  Deadline deadline(0s);
  EXPECT_THAT(checksums_.take(std::array{whole, whole.first(0), whole.first(7), whole}, deadline),
              ElementsAre(Checksum::of(whole), Checksum(), Checksum::of(whole.first(7)),
                          Checksum::of(whole)));
}

TEST_F(SharedChecksumsTest, NoneTakesAPassThatBeganBeforeItCame) {
  take_with([&] {
    EXPECT_EQ(take(), Checksum::of(value_));
    value_[0] = std::byte{2};
    EXPECT_EQ(take(), Checksum::of(value_));
  });
}

TEST_F(SharedChecksumsTest, APassThatIsThrownOutOfLeavesNoResult) {
  EXPECT_THROW(take_with([] { throw std::runtime_error("interrupted"); }), std::runtime_error);
  EXPECT_EQ(take(), Checksum::of(value_));
}

TEST_F(SharedChecksumsTest, ACrowdGetsTheRightOne) {
  value_.resize(8 * kMiB, std::byte{3});
  const Checksum expected = Checksum::of(value_);
  std::vector<std::jthread> crowd;
  while (crowd.size() < 16) {
    crowd.emplace_back([&] {
      for (int round = 0; round < 10; ++round) {
        EXPECT_EQ(take(), expected);
      }
    });
  }
}

}  // namespace
}  // namespace poolkv::client
