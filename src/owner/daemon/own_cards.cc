#include "owner/daemon/own_cards.h"

#include <spdlog/spdlog.h>

#include "net/io/socket.h"

namespace poolkv::owner {
namespace {

using net::Interface;
using transfer::CardOption;

template <class... Arguments>
Error bad_cards(fmt::format_string<Arguments...> text, Arguments&&... arguments) {
  return {ErrorCode::kInvalidArgument,
          "--cards: " + fmt::format(text, std::forward<Arguments>(arguments)...)};
}

// A host must be able to start with a dead card, and some systems take such a card's address away.
Result<Interface> card_named(const std::string& name, uint16_t port,
                             const std::vector<Interface>& all) {
  for (const int family : {AF_INET, AF_INET6}) {
    for (const Interface& one : all) {
      if (one.name == name && one.address.storage.ss_family == family) {
        return Interface{name, one.address.with_port(port), one.mask};
      }
    }
  }
  if (net::has_carrier(name)) {
    return bad_cards("{} has no address; give it one, or leave it out", name);
  }
  spdlog::warn("the card {} has no carrier and no address; restart this owner once it has", name);
  return Interface{name, {.size = 0}, {.size = 0}};
}

Result<Interface> find_card(const std::string& text, uint16_t port,
                            const std::vector<Interface>& all) {
  const bool has_colon = text.find(':') != std::string::npos;
  if (!has_colon && net::interface_exists(text)) {
    return card_named(text, port, all);
  }
  const std::string with_port = fmt::format("{}:{}", text, port);
  const auto parts = net::split_typed_address(with_port);
  const Result<net::Address> address = parts ? net::parse_address(with_port) : parts.error();
  const auto found = address ? net::interface_with(*address, all) : std::nullopt;
  if (!found) {
    return bad_cards(
        "'{}' is neither an interface of this machine nor the IP address of one; see `ip -brief "
        "address`, and give no port, since that is --listen's",
        text);
  }
  return *found;
}

// Gives whether another interface is on the card's subnet.
Result<bool> check_subnet(const Interface& card, const std::vector<Interface>& all) {
  const auto is_neighbour = [&](const Interface& other) {
    // An interface without a subnet of its own, as a balancer's, only borrows an address.
    return other.name != card.name && card.is_on_subnet(other.address) &&
           other.is_on_subnet(card.address);
  };
  const auto neighbour = std::ranges::find_if(all, is_neighbour);
  if (neighbour == all.end()) {
    return false;
  }
  const auto mixes_up = [&](const Interface& other) {
    return is_neighbour(other) && !net::keeps_to_own_addresses(other.name);
  };
  const auto culprit = std::ranges::find_if(all, mixes_up);
  if (card.address.storage.ss_family == AF_INET && culprit != all.end()) {
    return bad_cards(
        "{} and {} are on one subnet, and Linux lets {} answer for both, so values would arrive by "
        "either; run `sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2`",
        card.name, culprit->name, culprit->name);
  }
  return true;
}

Result<> check_reach(const Interface& card, const Options& options, const net::Address& listening) {
  const std::string name = transfer::name_of_card(card);
  if (card.address.is_loopback() && !listening.is_loopback()) {
    return bad_cards("other machines cannot reach {}", name);
  }
  if (!card.address.is_loopback() && options.daemon.credentials.empty() &&
      !options.daemon.insecure) {
    return bad_cards(
        "{} can be reached from other machines, and there are no credentials; give --credentials "
        "(see `poolkv credentials`), or --insecure to let anybody in",
        name);
  }
  return {};
}

// A socket that is bound to the card answers by it. Whatever comes for its address by another way
// goes to one that is not bound.
Result<> listen_on_card(const Interface& card, const Fd& listening, std::vector<Fd>& listeners) {
  const net::Address own = net::local_address(listening.get());
  const bool is_covered =
      own.endpoint() == card.address.endpoint() ||
      (own.is_wildcard() && (own.storage.ss_family == AF_INET6 ||
                             own.storage.ss_family == card.address.storage.ss_family));
  const auto keep = [&](Result<Fd> opened) -> Result<> {
    if (!opened) {
      return Error{opened.error().code, "--cards: " + opened.error().message};
    }
    listeners.push_back(std::move(*opened));
    return {};
  };
  if (Result<> kept = is_covered ? Result<>() : keep(net::listen_on(card.address)); !kept) {
    return kept;
  }
  const int unbound = is_covered ? listening.get() : listeners.back().get();
  return card.address.is_loopback() ? Result<>()
                                    : keep(net::listen_beside(unbound, card.address, card.name));
}

Result<> add_card(const Interface& card, const Options& options, const Fd& listening,
                  const std::vector<Interface>& all, OwnCards& own) {
  const std::string name = transfer::name_of_card(card);
  const auto name_of = [](const CardOption& one) { return transfer::name_of_card(one.interface); };
  if (std::ranges::count(own.cards, name, name_of) > 0) {
    return bad_cards("{} is given twice", name);
  }
  if (card.address.size == 0) {
    own.cards.push_back({card});
    return {};
  }
  const Result<> reach = check_reach(card, options, net::local_address(listening.get()));
  const Result<bool> shares_subnet = reach ? check_subnet(card, all) : reach.error();
  if (!shares_subnet) {
    return shares_subnet.error();
  }
  own.cards.push_back({card, *shares_subnet});
  return listen_on_card(card, listening, own.listeners);
}

}  // namespace

std::vector<std::string> OwnCards::addresses() const {
  std::vector<std::string> texts;
  for (const auto& [interface, shares_subnet] : cards) {
    texts.push_back(interface.address.size > 0 ? interface.address.text() : interface.name);
  }
  return texts;
}

Result<OwnCards> open_cards(const Options& options, const Fd& listening) {
  if (options.cards.size() > protocol::kMostCards) {
    return bad_cards("{} are given, and the most is {}", options.cards.size(),
                     protocol::kMostCards);
  }
  const std::vector<Interface> all = net::list_interfaces();
  OwnCards own;
  for (const std::string& text : options.cards) {
    const Result<Interface> card = find_card(text, net::local_address(listening.get()).port(), all);
    const Result<> added = card ? add_card(*card, options, listening, all, own) : card.error();
    if (!added) {
      return added.error();
    }
  }
  const auto has_address = [](const CardOption& one) { return one.interface.address.size > 0; };
  if (!own.cards.empty() && std::ranges::none_of(own.cards, has_address)) {
    return bad_cards("none of them has an address");
  }
  return own;
}

}  // namespace poolkv::owner
