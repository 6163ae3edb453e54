#include "consensus/recovery/witness.h"

#include "base/sabotage.h"

namespace poolkv::consensus {

bool Witness::accepts(const Lineage& lineage) const {
  const bool satisfies_masters =
      (lineage.has(own_) && lineage.has(heard_)) || !enforced(Safeguard::kMastersWitness);
  return satisfies_masters && satisfies_owners(lineage);
}

bool Witness::is_supplanted_by(const Lineage& lineage) const {
  const auto is_news = [&](const Sighting& seen) { return !own_in_.has(seen.stamp); };
  return !lineage.has(own_) && satisfies_owners(lineage) && std::ranges::any_of(owners_, is_news);
}

void Witness::remember(const Lineage& lineage, LogIndex applied) {
  if (const Stamp stamp = lineage.newest_committed(applied); stamp > own_) {
    own_ = stamp;
    own_in_ = lineage;
  }
}

void Witness::hear(const Lineage& lineage, LogIndex applied) {
  if (const Stamp stamp = lineage.newest_committed(applied); stamp > heard_ && accepts(lineage)) {
    heard_ = stamp;
    heard_in_ = lineage;
  }
}

// The master that was heard may have had a false history, which must not keep the true one out.
void Witness::take_owners_word(std::vector<Sighting> sightings) {
  owners_ = std::move(sightings);
  if (!satisfies_owners(heard_in_)) {
    heard_ = {};
  }
}

std::optional<Past> Witness::past_of(MasterId master) const {
  const auto found = pasts_.find(master);
  return found != pasts_.end() ? std::optional(found->second) : std::nullopt;
}

Term Witness::highest_term_near(Term own) const {
  constexpr uint64_t kSpan = kLeastResetLeap / 2;
  Term highest = own;
  for (const Sighting& seen : owners_) {
    if (raw(seen.term) / kSpan == raw(own) / kSpan) {
      highest = std::max(highest, seen.term);
    }
  }
  return highest;
}

bool Witness::satisfies_owners(const Lineage& lineage) const {
  return std::ranges::all_of(owners_,
                             [&](const Sighting& seen) { return lineage.has(seen.stamp); });
}

}  // namespace poolkv::consensus
