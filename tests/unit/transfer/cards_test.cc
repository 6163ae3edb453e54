#include <gtest/gtest.h>

#include <thread>

#include "transfer/cards/paths.h"
#include "transfer/cards/stall_detector.h"
#include "unit/transfer/test_owner.h"

namespace poolkv::transfer {
namespace {

using Texts = std::vector<std::string>;

net::Interface interface_at(const std::string& host) {
  return {"lo", *net::parse_address(host + ":0"), *net::parse_address("255.255.255.0:0")};
}

class Pairs : public testing::Test {
 protected:
  Paths& pair(const Texts& ours, Texts theirs, size_t turn = 0) {
    std::vector<Card*> own;
    for (const std::string& host : ours) {
      own.push_back(&cards_.emplace_back(interface_at(host)));
    }
    for (std::string& host : theirs) {
      host += ":1";
    }
    return paths_.emplace(Pairing{own, interface_at("10.0.0.1"), theirs, "10.0.0.2:1"}, turn);
  }

  static std::string name_of(const Path& path) {
    const auto host = [](const std::string& text) { return text.substr(3, text.find(':') - 3); };
    const Card* card = path.ends().card;
    return (card != nullptr ? host(card->interface.address.text()) : "") + ">" +
           host(path.ends().remote);
  }

  // Without the leading "10.". A bar comes before the spares.
  static std::string describe(Paths& paths) {
    std::string text;
    for (const Path& path : paths.all()) {
      text += (path.index() == paths.width() ? " | " : text.empty() ? "" : " ") + name_of(path);
    }
    return text;
  }

  std::deque<Card> cards_;
  std::optional<Paths> paths_;
};

TEST_F(Pairs, CardsMeetOnTheirSubnetsInAnyOrder) {
  EXPECT_EQ(describe(pair({"10.1.0.1", "10.2.0.1", "10.3.0.1"}, {"10.2.0.2", "10.1.0.2"})),
            "1.0.1>1.0.2 2.0.1>2.0.2");
}

TEST_F(Pairs, OnOneSubnetEveryCardOfBothEndsIsUsed) {
  EXPECT_EQ(describe(pair({"10.1.0.1", "10.1.0.2"}, {"10.1.0.5", "10.1.0.6", "10.1.0.7"})),
            "1.0.1>1.0.5 1.0.2>1.0.6 1.0.1>1.0.7 | 1.0.1>1.0.6 1.0.2>1.0.7");
}

TEST_F(Pairs, RoutedCardsKeepTheirPlacesBesideOneWithoutAnAddress) {
  EXPECT_EQ(describe(pair({"10.1.1.1", "10.2.1.1"}, {"eth1", "10.2.2.1"})),
            "2.1.1>2.2.1 | 1.1.1>2.2.1");
  EXPECT_TRUE(paths_->all().front().ends().binds_device);
}

TEST_F(Pairs, AnOwnerWithoutCardsMeetsOnlyThoseOnItsSubnet) {
  EXPECT_EQ(describe(pair({}, {"10.0.0.5", "10.1.0.5", "10.0.0.6"})), ">0.0.5 >0.0.6");
  EXPECT_EQ(describe(pair({"10.0.0.5", "10.1.0.5"}, {})), "0.0.5>0.0.2");
  EXPECT_EQ(describe(pair({}, {"10.1.0.5"})), ">0.0.2");
  EXPECT_EQ(describe(pair({"10.1.0.5"}, {})), ">0.0.2");
}

TEST_F(Pairs, ASpareServesWhenEachEndHasLostAnotherCard) {
  Paths& paths = pair({"10.1.0.1", "10.1.0.2"}, {"10.1.0.5", "10.1.0.6"});
  cards_[0].has_carrier = false;
  paths.all()[1].note_failure(Clock::now());
  EXPECT_EQ(name_of(paths.best(0)), "1.0.2>1.0.5");
  paths.all()[1].note_heard(Clock::now() + 1ms);
  EXPECT_EQ(name_of(paths.best(0)), "1.0.2>1.0.6");
}

TEST_F(Pairs, TheOnlyPathIsNeverDown) {
  Path& path = pair({"10.1.0.1"}, {"10.1.0.2"}).all().front();
  path.note_failure(Clock::now());
  EXPECT_FALSE(path.is_down() || path.is_doubted());
}

TEST(StallDetector, GoesOnlyByWhatTheKernelHasNotAcknowledged) {
  StallDetector stalls;
  const Time start = Time{} + 1h;
  const net::Traffic awaiting{.awaits_acknowledgement = true};
  EXPECT_FALSE(stalls.has_stalled({}, {}, 0, start - 1s));
  EXPECT_FALSE(stalls.has_stalled(awaiting, {}, 0, start));
  EXPECT_FALSE(stalls.has_stalled(awaiting, {}, 0, start + 50ms));
  EXPECT_FALSE(stalls.has_stalled(awaiting, start + 50ms, 0, start + 100ms));
  EXPECT_FALSE(stalls.has_stalled(awaiting, {}, 1, start + 100ms));
  EXPECT_TRUE(stalls.has_stalled(awaiting, {}, 0, start + 100ms));
}

// Its cards are on loopback, each on a subnet of its own.
class Host : public TestOwner {
 public:
  Host(size_t cards, size_t number) : TestOwner(options_for(cards, number)) {
    const uint16_t port = net::parse_address(peer().address)->port();
    for (const CardOption& card : options_for(cards, number).cards) {
      addresses_.push_back(card.interface.address.with_port(port).text());
    }
  }

  ~Host() override { transport().stop(); }  // Its threads must not see the object change its type.

  void plug(size_t card) { transport().accept_from(listen_as_new_peer(addresses_[card]).first); }
  void meet(const Host& other) {
    transport().learn_cards(other.peer().incarnation, other.addresses_);
  }

 private:
  static TcpOptions options_for(size_t cards, size_t number) {
    TcpOptions options{.threads = 1};
    for (size_t card = 0; card < cards; ++card) {
      options.cards.push_back(
          {interface_at("127.76." + std::to_string(card) + "." + std::to_string(number))});
    }
    return options;
  }

  Texts addresses_;
};

TEST(Cards, APullGoesRoundCardsThatRefuseAndUsesThemOnceTheyAreBack) {
  Host reader(3, 1);
  Host source(3, 2);
  reader.meet(source);
  source.plug(1);
  const protocol::Value value = source.store(kMiB);
  for (const Urgency lane : {Urgency::kSmallRead, Urgency::kLargeRead, Urgency::kSave}) {
    EXPECT_EQ(reader.result_of(reader.pull(source.peer(), value, lane)), PullResult::kComplete);
  }
  EXPECT_EQ(reader.counters().cards[1].bytes_received, 3 * kMiB);
  EXPECT_TRUE(reader.eventually([&](const auto&) {
    const auto cards = reader.counters().cards;
    return cards[0].is_dead && !cards[1].is_dead && cards[2].is_dead;
  }));

  source.plug(0);
  source.plug(2);
  ASSERT_TRUE(reader.eventually([&](const auto&) { return source.counters().connections == 9; }));
  for (int pulls = 0; pulls < 100; ++pulls) {
    EXPECT_EQ(reader.result_of(reader.pull(source.peer(), value, Urgency::kSave)),
              PullResult::kComplete);
  }
  for (const CardCounters& card : source.counters().cards) {
    EXPECT_GT(card.bytes_sent, 10 * kMiB);
  }
}

TEST(Cards, APullEndsOnceEveryCardHasRefused) {
  Host reader(3, 1);
  Host source(3, 2);
  reader.meet(source);
  EXPECT_EQ(reader.result_of(reader.pull(source.peer(), source.store(kKiB))),
            PullResult::kUnreachable);
}

TEST(Cards, ASourceThatOnlyWaitsIsNotTakenForADeadCard) {
  Host reader(2, 1);
  Host source(2, 2);
  reader.meet(source);
  source.plug(0);
  source.plug(1);
  const protocol::Value value = source.store(kKiB);
  auto stopped = source.hold_lock();
  const Pull pull = reader.pull(source.peer(), value);
  std::this_thread::sleep_for(5 * StallDetector::kLongestSilence);
  stopped.unlock();
  EXPECT_EQ(reader.result_of(pull), PullResult::kComplete);
  EXPECT_EQ(source.state().asked, 1U);
}

TEST(Cards, ALargeFleetHasOneLinkToEachPeerAndAsManyOnEachCard) {
  constexpr size_t kCards = 8;
  constexpr size_t kPeers = 40;
  Host reader(kCards, 1);
  std::deque<Host> peers;
  while (peers.size() < kPeers) {
    reader.meet(peers.emplace_back(kCards, peers.size() + 2));
    for (size_t card = 0; card < kCards; ++card) {
      peers.back().plug(card);
    }
  }
  for (const Host& peer : peers) {
    reader.transport().warm(peer.peer(), Urgency::kLargeRead);
  }
  for (Host& peer : peers) {
    const Pull pull = reader.pull(peer.peer(), peer.store(kKiB), Urgency::kLargeRead);
    EXPECT_EQ(reader.result_of(pull), PullResult::kComplete);
  }
  std::this_thread::sleep_for(1200ms);  // Two sweeps, which would open any others.
  EXPECT_EQ(reader.counters().connections_opened, kPeers);
  for (const CardCounters& card : reader.counters().cards) {
    EXPECT_EQ(card.bytes_received, kPeers / kCards * kKiB);
  }
}

}  // namespace
}  // namespace poolkv::transfer
