#include "admin/order_files.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "base/system.h"

namespace poolkv::admin {
namespace {

class OrderFilesTest : public testing::Test {
 protected:
  OrderFilesTest() { std::filesystem::create_directory(folder_); }
  ~OrderFilesTest() override { std::filesystem::remove_all(folder_); }

  // A master's run 7 answers first, and `last` follows once the order names that run.
  Result<std::string> recover_with(AnswerFile last) {
    const std::jthread master([&] {
      for (bool is_for_this_run = false; !is_for_this_run; std::this_thread::sleep_for(1ms)) {
        if (const std::optional<OrderFile> file = read_order(folder_)) {
          is_for_this_run = file->run == 7;
          last.nonce = file->nonce;
          EXPECT_THAT(file->order.masters, testing::ElementsAre("c"));
          EXPECT_TRUE(write_answer(folder_, is_for_this_run ? last : AnswerFile{file->nonce, 7}));
        }
      }
    });
    return recover_through(folder_, {.masters = {"c"}}, 1min);
  }

  const std::filesystem::path folder_ = testing::TempDir() + "order-" + std::to_string(entropy());
};

TEST_F(OrderFilesTest, AnOrderNamesTheRunThatAnswersAndLeavesNothingBehind) {
  const auto master = recover_with({.run = 7, .master = "a", .state = OrderState::kDone});
  ASSERT_TRUE(master);
  EXPECT_EQ(*master, "a");
  EXPECT_TRUE(std::filesystem::is_empty(folder_));
}

TEST_F(OrderFilesTest, AnOrderIsNotPassedOnToTheNextRun) {
  const auto master = recover_with({.run = 8, .master = "a"});
  ASSERT_FALSE(master);
  EXPECT_THAT(master.error().message, testing::HasSubstr("a has restarted"));
}

TEST_F(OrderFilesTest, AFolderThatIsMissingIsNamed) {
  const auto master = recover_through(folder_ / "missing", {.masters = {"c"}}, 1min);
  ASSERT_FALSE(master);
  EXPECT_THAT(master.error().message, testing::HasSubstr("cannot write " + folder_.string()));
}

TEST_F(OrderFilesTest, GarbageIsNoOrder) {
  for (const char* text : {"", "{", "[]", R"({"nonce": "x"})"}) {
    std::ofstream(folder_ / "recover-order.json") << text;
    EXPECT_FALSE(read_order(folder_));
  }
}

}  // namespace
}  // namespace poolkv::admin
