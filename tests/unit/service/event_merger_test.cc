#include <gmock/gmock.h>

#include "admin/event_stream.h"

namespace poolkv::admin {
namespace {

using testing::ElementsAre;

class EventMergerTest : public testing::Test {
 protected:
  void receive(std::initializer_list<uint64_t> sequences) {
    for (const uint64_t sequence : sequences) {
      merger_.on_event({.group = kShard, .sequence = sequence});
    }
  }

  static constexpr GroupId kShard{7};
  std::vector<std::string> told_;
  EventMerger merger_{[&](const EventOrGap& item) {
    if (std::holds_alternative<Founding>(item)) {
      told_.emplace_back("founding");
      return;
    }
    const auto* gap = std::get_if<Gap>(&item);
    told_.push_back(gap != nullptr ? "gap of " + std::to_string(gap->events)
                                   : std::to_string(std::get<protocol::Event>(item).sequence));
  }};
};

TEST_F(EventMergerTest, TellsEachOnceAndInOrder) {
  merger_.on_count({kShard, 10});
  receive({9, 12, 11, 11, 12, 13});
  EXPECT_THAT(told_, ElementsAre("11", "12", "13"));
  EXPECT_EQ(merger_.subscription().seen.at(0).events, 13);
}

TEST_F(EventMergerTest, AsksAgainAndThenNamesWhatIsMissing) {
  receive({1, 4});
  merger_.on_count({kShard, 9});
  int asks = 0;
  for (int i = 0; i < 100; ++i) {
    asks += merger_.review() ? 1 : 0;
  }
  EXPECT_EQ(asks, 2);
  EXPECT_THAT(told_, ElementsAre("1", "gap of 2", "4", "gap of 5"));
}

TEST_F(EventMergerTest, TellsAFoundingAndThenTheNewFleetsEventsFromTheFirst) {
  receive({8});
  merger_.on_founding(raw(kShard));
  merger_.on_count({kShard, 2});
  receive({2, 1});
  EXPECT_THAT(told_, ElementsAre("8", "founding", "1", "2"));
}

}  // namespace
}  // namespace poolkv::admin
