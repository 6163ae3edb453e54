// A worker's reads into its own buffers: what it does with the links that it is lent.
#include "base/checksum.h"
#include "sim/worker.h"

namespace poolkv::sim {

using protocol::Direct;
using protocol::LinkOutcome;

// The thread may be stopped before it looks, even until long after the loan's end.
void Worker::borrow(const protocol::Loan& loan, const protocol::LentLink& link,
                    const std::shared_ptr<LentSocket>& socket) {
  if (!on_reply_ || reading_.direct == Direct::kNo) {
    world_.require(false, "a loan came for no read that takes one");
    return;
  }
  for (const protocol::LentPiece& piece : link.pieces) {
    reading_.lent.insert(piece.position);
  }
  ++views_;
  const Duration longest = world_.chance(0.1) ? (world_.chance(0.3) ? 3s : 300ms) : link.patience;
  const auto look = [=, this, reading = reading_, pool = pool_, id = id_, life = life_] {
    if (life != life_) {
      return;
    }
    --views_;
    const bool is_owner_there = owner_.is_running() && pool == owner_.pool();
    protocol::ReturnedLink returned{link.loan, LinkOutcome::kUnfinished};
    if (is_in_force(loan, owner_.clock(), pool->fences())) {
      if (is_owner_there) {
        const owner::Fleet& fleet = owner_.core().fleet();
        world_.require(
            fleet.fences() == loan.fences && !fleet.is_fenced(socket->at(0)->route.source),
            "a worker believed a loan after its owner had heard of a fence");
      }
      returned = drain(link, *socket, reading);
    }
    if (is_owner_there && world_.chance(0.98)) {  // Its socket may be full.
      owner_.request(id, protocol::Return{{returned}});
    }
  };
  world_.after(world_.between(link.patience / 4, longest), look);
}

// No value here is large enough to be cut into pieces.
protocol::ReturnedLink Worker::drain(const protocol::LentLink& link, const LentSocket& socket,
                                     const Reading& reading) {
  protocol::ReturnedLink returned{link.loan, LinkOutcome::kDrained};
  std::vector<Digest> lacking;
  for (size_t index = 0; const protocol::LentPiece& piece : link.pieces) {
    const LentAsk& ask = *socket.at(index++);
    const Digest& key = reading.keys.at(piece.position);
    if (!ask.has_arrived || !ask.pool) {
      returned.outcome = ask.has_arrived ? returned.outcome : LinkOutcome::kSilent;
      lacking.push_back(key);
      continue;
    }
    world_.require(*ask.is_leased, "a worker believed bytes that their holder had let go of");
    const ByteSpan bytes = ask.pool->bytes(ask.from);
    if (Checksum::of(bytes).matches(piece.value_checksum)) {
      ++world_.tally.direct_reads;
      world_.tally.hinted_reads += *ask.route.delivery == transfer::Delivery::kHinted ? 1 : 0;
      cluster_.oracle.saw_bytes(key, reading.floors.at(piece.position), bytes);
    } else {
      world_.require(cluster_.oracle.is_rotten(bytes), "a holder sent other bytes than were asked");
      returned.corrupt.push_back(piece.position);
      lacking.push_back(key);
    }
  }
  if (!lacking.empty()) {
    follow_up_ = {lacking, reading.direct == Direct::kIfCold ? Direct::kAgain : Direct::kNo};
  }
  return returned;
}

}  // namespace poolkv::sim
