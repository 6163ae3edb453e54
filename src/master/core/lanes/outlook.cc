#include "master/core/lanes/outlook.h"

namespace poolkv::master {

protocol::Found Outlook::found(const protocol::Record& record, Incarnation asker,
                               std::optional<protocol::Sources> sources) const {
  protocol::Found found{record, sources.has_value(), roster.is_degraded(record.holders),
                        sources.value_or(protocol::Sources{})};
  auto& [first, second] = found.sources;
  if (std::ranges::binary_search(overdue, first) && !std::ranges::binary_search(overdue, second)) {
    std::swap(first, second);
  }
  const bool may_name_fenced = found.degraded || found.granted;
  if (may_name_fenced && !roster.is_fenced(asker)) {  // Or it would drop a copy that is named.
    roster.hide_fenced(found.record.holders);
    roster.hide_fenced(found.sources);
  }
  return found;
}

}  // namespace poolkv::master
