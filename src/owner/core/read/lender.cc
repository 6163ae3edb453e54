#include "owner/core/read/lender.h"

#include <bit>

#include "base/sabotage.h"
#include "owner/core/read/attempts.h"

namespace poolkv::owner {

using protocol::LinkOutcome;

namespace {

// Each takes one of the worker's descriptors, of which a process often has only 1,024.
constexpr size_t kMostLinksOfAWorker = 128;

// Each ask is planned, signed and judged before the first byte leaves its holder.
constexpr Duration kTimeOfAnAsk = 5us;

// A read that finds no room in the pool has the pool's longest patience.
size_t attempt_of(protocol::Direct direct) {
  if (direct == protocol::Direct::kOnly) {
    return kWaitsForASource.size() - 1;
  }
  return direct == protocol::Direct::kAgain ? 1 : 0;
}

Duration patience_for(const PlannedLink& link, size_t attempt) {
  return std::max(wait_for_a_source(attempt, link.others_delay),
                  transfer::kRoundTripsToAnswer * link.spare.round_trip) +
         static_cast<int64_t>(link.items.size()) * kTimeOfAnAsk;
}

// A new link's window begins at ten segments, and doubles with each round trip.
Duration slow_start_of(const PlannedLink& link) {
  constexpr uint64_t kFirstWindow = 14 * kKiB;
  return static_cast<int64_t>(std::bit_width(link.bytes / kFirstWindow)) * link.spare.round_trip;
}

// For so long a stopped worker keeps blocks in place on other hosts. A read that is slower than
// this, 10 MB/s on all its links together once they have started, keeps what it has, and asks
// again.
Duration loan_time(std::span<const PlannedLink> links) {
  Duration time = 500ms;
  Duration start{};
  for (const PlannedLink& link : links) {
    time += static_cast<int64_t>(link.bytes) * 100ns;
    start = std::max(start, slow_start_of(link));
  }
  return time + start;
}

// So that a worker with fewer threads than links keeps all cards busy. Gives `Loan::cards`.
uint8_t interleave_cards(std::vector<PlannedLink>& links) {
  std::array<uint8_t, protocol::kMostCards> counts{};
  for (PlannedLink& link : links) {
    link.place_on_card = counts[link.spare.own_card]++;
  }
  const auto cards = static_cast<uint8_t>(counts.size() - std::ranges::count(counts, 0));
  if (cards == 1) {
    return 0;
  }
  std::ranges::stable_sort(links, {}, &PlannedLink::place_on_card);
  return cards;
}

}  // namespace

void Lender::lend(WorkerId worker, const protocol::Read& request, std::span<DirectItem> items) {
  const size_t attempt = attempt_of(*request.direct);
  const size_t most_links =
      std::min(protocol::kMostLinksInALoan, kMostLinksOfAWorker - loans_[worker].size());
  std::vector<PlannedLink> links =
      plan_loan(context_.transport, fleet_, context_.self, attempt, most_links, items);
  // The worker's threads take them in this order, so the longest begin first.
  std::ranges::stable_sort(links, std::greater(), [](const PlannedLink& link) {
    return std::pair(link.bytes, link.items.size());
  });
  for (; !links.empty() && links.back().items.empty(); links.pop_back()) {
    take_back_unused(links.back().spare.link);
  }
  if (links.empty()) {
    return;
  }

  // When holders are often silent they are all short of cores, and to leave one gains nothing.
  const size_t silences = silences_.allows_retry() ? attempt : kWaitsForASource.size() - 1;
  silences_.on_first_attempt(attempt == 0 ? links.size() : 0);
  protocol::Lent lent{request.id, {context_.now, context_.now + loan_time(links), fleet_.fences()}};
  lent.loan.cards = interleave_cards(links);
  for (const PlannedLink& link : links) {
    if (enforced(Safeguard::kLendWithinLease)) {
      lent.loan.until = std::min(lent.loan.until, context_.now + link.spare.lease);
    }
    lent.loan.links.push_back(link.spare.link);
    lent.loan.links.back().patience = patience_for(link, silences);
  }
  if (context_.host.lend_links(worker, lent)) {
    has_ever_lent_ = true;
    for (const PlannedLink& link : links) {
      ask(worker, link, lent.loan.until);
    }
    return;
  }
  std::ranges::for_each(lent.loan.links, std::bind_front(&Lender::take_back_unused, this));
  for (DirectItem& item : items) {
    item.fate = DirectItem::Fate::kNoLink;
  }
}

void Lender::on_return(WorkerId worker, const protocol::Return& returned) {
  for (const protocol::ReturnedLink& link : returned.links) {
    auto& counts = context_.direct_counts.returned_links;
    if (raw(link.outcome) >= counts.size()) {
      continue;
    }
    if (const auto loan = loans_[worker].extract(link.loan)) {
      ++counts[raw(link.outcome)];
      judge_holder(loan.mapped(), link);
      end_loan(loan.mapped(), link);
    }
  }
}

void Lender::on_worker_gone(WorkerId worker) {
  for (const auto& loans = loans_[worker]; !loans.empty();) {
    cut_off(worker, loans.begin()->first);
  }
  loans_.erase(worker);
}

const Lender::UnderWay* Lender::under_way(const Digest& key) const {
  const auto found = under_way_.find(key);
  return found != under_way_.end() ? &found->second : nullptr;
}

void Lender::ask(WorkerId worker, const PlannedLink& link, Time until) {
  const protocol::LoanId id = link.spare.link.loan;
  Loan& loan = loans_[worker][id];
  loan.holder = link.holder;
  loan.expiry = context_.alarms.set(until, [=, this] { cut_off(worker, id); });
  std::vector<transfer::Part> parts;
  for (const protocol::LentPiece& piece : link.spare.link.pieces) {
    const auto& [value, holders, is_hint] = link.items[parts.size()]->where;
    const transfer::Route route{
        .source = link.holder,
        .key = value.key,
        .value = value.id,
        .size = value.size,
        .reader = context_.self,
        .delivery = is_hint ? transfer::Delivery::kHinted : transfer::Delivery::kDirect};
    parts.push_back({route, piece.offset, piece.size});
    loan.pieces.push_back({piece.position, piece.size, value});
    UnderWay& under_way = under_way_[value.key];
    under_way = {value.size, under_way.pieces + 1, under_way.bytes + piece.size};
  }
  context_.transport.ask(id, std::move(parts));
}

void Lender::take_back_unused(const protocol::LentLink& link) {
  context_.transport.take_back({link.loan, LinkOutcome::kDrained, link.replies});
}

void Lender::cut_off(WorkerId worker, protocol::LoanId id) {
  ++context_.direct_counts.links_cut_off;
  end_loan(loans_[worker].extract(id).mapped(), {id, LinkOutcome::kBroken});
}

void Lender::end_loan(const Loan& loan, const protocol::ReturnedLink& link) {
  for (const Piece& piece : loan.pieces) {
    const auto found = under_way_.find(piece.value.key);
    found->second.bytes -= piece.size;
    if (--found->second.pieces == 0) {
      under_way_.erase(found);
    }
  }
  context_.transport.take_back(link);
}

void Lender::judge_holder(const Loan& loan, const protocol::ReturnedLink& link) {
  if (link.bytes > 0) {
    fleet_.hear_backlog(loan.holder, link.backlog);
  }
  if (link.outcome == LinkOutcome::kDrained) {
    fleet_.trust(loan.holder);
  } else if (link.outcome == LinkOutcome::kSilent) {
    fleet_.suspect(loan.holder, kDoubtAfterHedge);
    silences_.on_retry();
  } else if (link.outcome == LinkOutcome::kBroken) {
    fleet_.suspect(loan.holder);
  }
  std::vector<uint16_t> corrupt = link.corrupt;
  std::ranges::sort(corrupt);
  for (const auto& [position, size, value] : loan.pieces) {
    if (std::ranges::binary_search(corrupt, position)) {
      ++context_.direct_counts.corrupt;
      fleet_.post(loan.holder, protocol::Suspect{value.key, value.id, context_.self});
    }
  }
}

}  // namespace poolkv::owner
