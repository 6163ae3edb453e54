#include "sim/network.h"

#include <utility>

namespace poolkv::sim {

namespace {

constexpr Duration kKeepalive = 3s;

}  // namespace

void Network::set_roughness(double loss, double lateness) {
  loss_ = loss;
  lateness_ = lateness;
}

Duration Network::latency() {
  if (world_.chance(lateness_)) {
    return world_.between(1ms, world_.chance(0.1) ? 1500ms : 60ms);
  }
  return world_.between(50us, 500us);
}

void Network::send(const Process& from, Process& to, Action arrive) {
  if (!is_cut(from, to) && !loses()) {
    const auto lag = lags_.find(&to);
    to.after(latency() + (lag != lags_.end() ? lag->second : 0s), std::move(arrive));
  }
}

Link::Link(World& world, Network& network, End first, End second)
    : world_(world),
      network_(network),
      sides_{Side{first, first.process->run()}, Side{second, second.process->run()}} {}

void Link::send(const Process& from, Action arrive) {
  const size_t to = &from == sides_[0].end.process ? 1 : 0;
  if (network_.loses() && world_.chance(0.1)) {
    break_off();
  }
  if (broken_) {
    return;
  }
  sides_[to].incoming.emplace_back(world_.now(), std::move(arrive));
  if (sides_[to].incoming.size() == 1) {
    world_.after(network_.latency(), [self = shared_from_this(), to] { self->carry(to); });
  }
}

void Link::break_off() {
  if (std::exchange(broken_, true)) {
    return;
  }
  // What is on its way may still arrive, up to the moment when its end notices.
  for (Side& side : sides_) {
    world_.after(network_.latency(), [self = shared_from_this(), &side] {
      side.closed = true;
      side.end.process->deliver(side.run, side.end.on_down);
    });
  }
}

void Link::carry(size_t to) {
  Side& side = sides_[to];
  if (side.closed) {
    return;
  }
  if (network_.is_cut(*sides_[1 - to].end.process, *side.end.process)) {
    if (world_.now() - side.incoming.front().first > kKeepalive) {
      break_off();
    }
    world_.after(100ms, [self = shared_from_this(), to] { self->carry(to); });
    return;
  }
  for (auto& [sent, arrive] : std::exchange(side.incoming, {})) {
    side.end.process->deliver(side.run, std::move(arrive));
  }
}

}  // namespace poolkv::sim
