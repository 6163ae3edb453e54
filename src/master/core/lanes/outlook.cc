#include "master/core/lanes/outlook.h"

#include <absl/container/flat_hash_set.h>

#include <functional>

namespace poolkv::master {

Outlook::Outlook(Term term, Roster roster, std::vector<Incarnation> overdue,
                 std::vector<Incarnation> mirrors)
    : term_(term),
      roster_(std::move(roster)),
      overdue_(std::move(overdue)),
      mirrors_(std::move(mirrors)) {
  // Of the owners of one machine only the first, since a record may name two.
  absl::flat_hash_set<uint32_t> machines;
  for (const Roster::Entry& entry : roster_.entries) {
    if (const size_t age = raw(roster_.newest) - raw(entry.incarnation); age < is_well_.size()) {
      is_well_[age] = !roster_.is_away(entry.incarnation) && machines.insert(entry.machine).second;
    }
  }
}

bool Outlook::is_well(Incarnation owner) const {
  const uint64_t age = uint64_t{raw(roster_.newest)} - raw(owner);
  return age < is_well_.size() && is_well_[age];
}

bool Outlook::are_all_well(const protocol::Holders& holders) const {
  const auto is_well = std::bind_front(&Outlook::is_well, this);
  return holders.front() != Incarnation{} && std::ranges::all_of(protocol::named(holders), is_well);
}

protocol::Found Outlook::found(const protocol::Record& record, Incarnation asker,
                               std::optional<protocol::Sources> sources, bool is_covered) const {
  const bool is_degraded = !are_all_well(record.holders) && roster_.is_degraded(record.holders);
  protocol::Found found{record, sources.has_value(), is_degraded,
                        sources.value_or(protocol::Sources{}), is_covered};
  auto& [first, second] = found.sources;
  if (std::ranges::binary_search(overdue_, first) &&
      !std::ranges::binary_search(overdue_, second)) {
    std::swap(first, second);
  }
  const bool may_name_fenced = found.degraded || found.granted;
  if (may_name_fenced && !roster_.is_fenced(asker)) {  // Or it would drop a copy that is named.
    roster_.hide_fenced(found.record.holders);
    roster_.hide_fenced(found.sources);
  }
  return found;
}

}  // namespace poolkv::master
