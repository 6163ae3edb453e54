#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "transfer/cards/paths.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::transfer {

// This owner's cards, and its paths to every peer. Thread-safe.
class Cards {
 public:
  explicit Cards(const TcpOptions& options);

  std::span<Card* const> own() const { return own_; }
  size_t place_of(const Card* card) const;  // Zero for null.
  Card* with_address(const net::Address& address) const;

  void learn(Incarnation peer, std::span<const std::string> cards);
  // The same object for as long as anybody has it, unless the peer's cards become known.
  std::shared_ptr<Paths> paths_to(const Peer& peer, Incarnation self);

  // Twice a second. A card is dead if it has no carrier, or if it brings nothing at all, and
  // some peer that it fails to reach answers by another path.
  void sweep(Time now);

 private:
  std::deque<Card> cards_;
  std::vector<Card*> own_;
  const std::optional<net::Interface> home_;

  std::mutex mutex_;
  absl::flat_hash_map<Incarnation, std::vector<std::string>> peers_cards_;
  absl::flat_hash_map<Incarnation, std::shared_ptr<Paths>> paths_;
};

}  // namespace poolkv::transfer
