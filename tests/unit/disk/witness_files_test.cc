#include "owner/disk/witness_files.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

namespace poolkv::owner {
namespace {

class WitnessFilesTest : public testing::Test {
 protected:
  using FleetId = protocol::FleetId;

  void TearDown() override {
    std::filesystem::remove_all(folder_);
    std::filesystem::remove_all(spare_);
  }

  std::unique_ptr<WitnessFiles> open(bool is_fresh = false) const {
    return *WitnessFiles::open({folder_ / "o0"}, is_fresh);
  }

  void run_in(FleetId fleet) const {
    open()->keep({fleet, {{.term = Term{7}}}});
    for (const Time deadline = Clock::now() + 60s; open()->found()->fleet != fleet;) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
  }

  const std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("poolkv-witness-" + std::to_string(entropy()));
  const std::filesystem::path spare_ = folder_.string() + "-spare";
};

TEST_F(WitnessFilesTest, EachRunFindsTheRecordOfTheLast) {
  EXPECT_EQ(open()->found()->fleet, FleetId{});
  for (const uint64_t fleet : {1, 2, 3}) {
    run_in(FleetId{fleet});
  }
  EXPECT_EQ(open()->found()->observed_commits.at(0).term, Term{7});
}

TEST_F(WitnessFilesTest, ATornWriteLeavesTheRecordBefore) {
  run_in(FleetId{1});
  run_in(FleetId{2});
  std::fstream(folder_ / "o0.witness1").seekp(20) << "torn";
  EXPECT_EQ(open()->found()->fleet, FleetId{1});
}

TEST_F(WitnessFilesTest, AFreshStartForgetsForGood) {
  run_in(FleetId{1});
  run_in(FleetId{2});
  EXPECT_EQ(open(/*is_fresh=*/true)->found()->fleet, FleetId{});
  EXPECT_EQ(open()->found()->fleet, FleetId{});
}

TEST_F(WitnessFilesTest, AFolderThatOthersCanWriteToIsRefused) {
  std::filesystem::create_directory(folder_);
  std::filesystem::permissions(folder_, std::filesystem::perms::all);
  EXPECT_FALSE(WitnessFiles::open({folder_ / "o0"}, false));
  EXPECT_TRUE(WitnessFiles::open({folder_ / "o0", spare_ / "o0"}, false));
  EXPECT_TRUE(std::filesystem::is_empty(folder_));
}

}  // namespace
}  // namespace poolkv::owner
