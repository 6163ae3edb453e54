#include "transfer/cards/paths.h"

#include <algorithm>
#include <tuple>

namespace poolkv::transfer {
namespace {

// A try at a dead path costs one SYN, and one at a path that is back costs a handshake. With 600
// hosts, some 200 make theirs within this time of a card's return.
constexpr Duration kPauseBetweenTries = 2s;

// By then a path that is dead has stalled a link, and is down.
constexpr Duration kDoubt = 200ms;

struct Remote {
  net::Address address;
  uint8_t place = 0;
};

// Cards of which any may reach any.
struct Group {
  std::vector<Card*> ours;
  std::vector<Remote> theirs;
};

// The address has no size if the card cannot be dialled.
std::vector<Remote> parse_remotes(std::span<const std::string> texts) {
  std::vector<Remote> remotes;
  for (const std::string& text : texts) {
    const Result<net::Address> address = net::parse_address(text);
    remotes.push_back(
        {address ? *address : net::Address{.size = 0}, static_cast<uint8_t>(remotes.size())});
  }
  return remotes;
}

std::vector<Remote> on_subnet_of(const net::Interface& ours, std::vector<Remote> remotes) {
  std::erase_if(remotes, [&](const Remote& remote) {
    return remote.address.size == 0 || !ours.is_on_subnet(remote.address);
  });
  return remotes;
}

std::vector<Group> group_by_subnet(const Pairing& pairing, const std::vector<Remote>& remotes) {
  std::vector<Group> groups;
  const auto add = [&](Card* card, const net::Interface& interface) {
    std::vector<Remote> theirs = on_subnet_of(interface, remotes);
    if (theirs.empty()) {
      return;
    }
    const auto known = std::ranges::find(groups, theirs.front().place,
                                         [](const Group& one) { return one.theirs.front().place; });
    Group& group = known != groups.end() ? *known : groups.emplace_back(Group{{}, theirs});
    group.ours.push_back(card);
  };
  for (Card* card : pairing.ours) {
    add(card, card->interface);
  }
  if (pairing.ours.empty() && pairing.home) {
    add(nullptr, *pairing.home);
  }
  return groups;
}

// The routes choose the right card for a subnet that only it is on. A socket that is bound to a
// card also hears nothing by another, so none is bound without need.
bool needs_device(const Card& card, const net::Address& remote, std::span<Card* const> ours) {
  const auto has_it = [&](const Card* one) {
    return one->interface.address.endpoint().host == remote.endpoint().host;
  };
  return (card.shares_subnet || !card.interface.is_on_subnet(remote)) &&
         std::ranges::none_of(ours, has_it);
}

// The k-th of ours goes with the (k + shift)-th of theirs, and the shorter list repeats.
void pair_up(const Group& group, size_t shift, const Pairing& pairing,
             std::vector<Path::Ends>& found) {
  for (size_t k = 0; k < std::max(group.ours.size(), group.theirs.size()); ++k) {
    Card* const card = group.ours[k % group.ours.size()];
    const auto& [address, place] = group.theirs[(k + shift) % group.theirs.size()];
    const bool can_meet =
        card == nullptr || (card->has_address() &&
                            card->interface.address.storage.ss_family == address.get()->sa_family);
    const auto is_it = [&](const Path::Ends& ends) {
      return ends.card == card && ends.remote_card == place;
    };
    if (can_meet && std::ranges::none_of(found, is_it)) {
      found.push_back({card, address.text(), place,
                       card != nullptr && needs_device(*card, address, pairing.ours)});
    }
  }
}

}  // namespace

Result<Fd> Path::start_connect(const net::Address& remote) const {
  if (ends_.card == nullptr) {
    return net::start_connect(remote);
  }
  const net::Interface& own = ends_.card->interface;
  return net::start_connect_from(own.address, ends_.binds_device ? own.name : "", remote);
}

void Path::note_heard(Time when) {
  heard_ = std::max(heard(), when);
  if (ends_.card != nullptr) {
    ends_.card->heard = std::max(ends_.card->heard.load(), when);
  }
}

bool Path::note_failure(Time now) {
  const unsigned earlier = failures();
  failures_ = earlier + 1;
  failed_ = now;
  down_since_ = earlier == 0 ? now : down_since();
  if (Card* card = ends_.card; card != nullptr && earlier == 0) {
    card->failed = now;
    ++card->failures;
  }
  return earlier == 0;
}

bool Path::is_down() const {
  return has_rivals_ && (failed() > heard() || (ends_.card != nullptr && !ends_.card->has_carrier));
}

bool Path::is_doubted() const {
  const Card* card = ends_.card;
  const bool is_in_doubt = doubted_.load() > heard() && Clock::now() - doubted_.load() < kDoubt;
  return has_rivals_ &&
         (is_in_doubt || (card != nullptr && card->failed.load() > card->heard.load()));
}

bool Path::may_be_tried(Time now) const {
  const bool has_carrier = ends_.card == nullptr || ends_.card->has_carrier;
  return !is_down() || (has_carrier && now - failed() >= kPauseBetweenTries);
}

Paths::Paths(const Pairing& pairing, size_t turn) : turn_(turn) {
  const std::vector<Remote> remotes =
      parse_remotes(pairing.theirs.empty() ? std::span(&pairing.address, 1) : pairing.theirs);
  std::vector<Group> groups = group_by_subnet(pairing, remotes);
  if (groups.empty() && !pairing.ours.empty() && !pairing.theirs.empty()) {
    groups.push_back({{pairing.ours.begin(), pairing.ours.end()}, remotes});  // Routers join them.
  }
  std::vector<Path::Ends> found;
  for (size_t shift = 0; shift < 2; ++shift) {
    for (const Group& group : groups) {
      pair_up(group, shift, pairing, found);
    }
    width_ = width_ > 0 ? width_ : found.size();
  }
  if (found.empty()) {
    found.push_back({.remote = pairing.address});
    width_ = 1;
  }
  for (Path::Ends& ends : found) {
    paths_.emplace_back(std::move(ends), paths_.size(), found.size() > 1);
  }
}

bool Paths::has(const Path& path) const {
  return path.index() < paths_.size() && &paths_[path.index()] == &path;
}

bool Paths::has_one_up() const {
  return !std::ranges::all_of(paths_, &Path::is_down);
}

size_t Paths::place_of(const Path& path, size_t user) const {
  return has(path) && path.index() < width_
             ? (path.index() + width_ - (turn_ + user) % width_) % width_
             : width_;
}

Path& Paths::best(size_t user) {
  return *std::ranges::min_element(paths_, {}, [&](const Path& path) {
    const size_t place = place_of(path, user);
    const bool has_no_carrier = path.ends().card != nullptr && !path.ends().card->has_carrier;
    return std::tuple(has_no_carrier, path.is_down() ? path.failed() : Time{}, place == width_,
                      path.is_doubted(), place);
  });
}

}  // namespace poolkv::transfer
