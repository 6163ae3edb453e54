#include "transfer/cards/cards.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace poolkv::transfer {
namespace {

// Longer than a quiet card goes without a test.
constexpr Duration kSilenceOfADeadCard = 3s;
// After this long without a link or a failure, a peer's paths are forgotten.
constexpr Duration kKeepFailures = 30s;

// Adds the cards of those paths that keep failing, though the peer has answered by another since.
void add_cards_at_fault(Paths& paths, absl::flat_hash_set<const Card*>& at_fault) {
  Time answered{};
  for (const Path& path : paths.all()) {
    answered = std::max(answered, path.is_down() ? Time{} : path.heard());
  }
  for (const Path& path : paths.all()) {
    if (path.failures() > 1 && path.down_since() < answered) {
      at_fault.insert(path.ends().card);
    }
  }
}

void set_verdict(Card& card, bool is_dead) {
  if (card.is_dead.exchange(is_dead) == is_dead) {
    return;
  }
  const std::string name = name_of_card(card.interface);
  if (is_dead) {
    spdlog::warn("the card {} {}", name, card.has_carrier ? "reaches no peer" : "has no carrier");
  } else {
    spdlog::info("the card {} is back", name);
  }
}

}  // namespace

std::string name_of_card(const net::Interface& card) {
  return card.address.size > 0 ? card.name + " (" + card.address.text() + ")" : card.name;
}

Cards::Cards(const TcpOptions& options) : home_(options.home) {
  for (const auto& [interface, shares_subnet] : options.cards) {
    own_.push_back(&cards_.emplace_back(interface, shares_subnet));
    own_.back()->has_carrier = own_.back()->has_address();
  }
}

size_t Cards::place_of(const Card* card) const {
  return card != nullptr ? std::ranges::find(own_, card) - own_.begin() : 0;
}

Card* Cards::with_address(const net::Address& address) const {
  const auto found = std::ranges::find(own_, address.endpoint().host, [](const Card* card) {
    return card->interface.address.endpoint().host;
  });
  return found != own_.end() ? *found : nullptr;
}

void Cards::learn(Incarnation peer, std::span<const std::string> cards) {
  const std::lock_guard lock(mutex_);
  cards = cards.first(std::min(cards.size(), protocol::kMostCards));
  if (cards.empty()) {
    peers_cards_.erase(peer);
  } else if (auto& known = peers_cards_[peer]; !std::ranges::equal(known, cards)) {
    known.assign(cards.begin(), cards.end());
    paths_.erase(peer);
  }
}

std::shared_ptr<Paths> Cards::paths_to(const Peer& peer, Incarnation self) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Paths>& paths = paths_[peer.incarnation];
  if (!paths) {
    Pairing pairing{own_, home_, {}, peer.address};
    if (const auto known = peers_cards_.find(peer.incarnation); known != peers_cards_.end()) {
      pairing.theirs = known->second;
    }
    paths = std::make_shared<Paths>(pairing, size_t{raw(self)} + raw(peer.incarnation));
  }
  return paths;
}

void Cards::sweep(Time now) {
  absl::flat_hash_set<const Card*> at_fault;
  std::unique_lock lock(mutex_);
  absl::erase_if(paths_, [&](const auto& entry) {
    add_cards_at_fault(*entry.second, at_fault);
    return entry.second.use_count() == 1 &&
           std::ranges::all_of(entry.second->all(), [&](const Path& path) {
             return !path.is_down() || now - path.failed() > kKeepFailures;
           });
  });
  lock.unlock();
  for (Card& card : cards_) {
    card.has_carrier = card.has_address() && net::has_carrier(card.interface.name);
    set_verdict(card, !card.has_carrier || (at_fault.contains(&card) &&
                                            now - card.heard.load() > kSilenceOfADeadCard));
  }
}

}  // namespace poolkv::transfer
