#include "owner/core/copies/inheritance.h"

#include "base/sabotage.h"

namespace poolkv::owner {

Inheritance::Inheritance(Context& context, Copies& copies)
    : context_(context), kept_(context.table.found().size()) {
  const std::vector<CopyTable::Entry>& entries = context.table.found();
  if (entries.empty()) {
    return;
  }
  copies.restore(entries, [this](const Hold& copy, const Row& row) {
    guard(copy, row);
    if (row.value != WriteId{}) {
      kept_.add(copy);
    }
  });
  context.table.forget_found();
  hits_end_ = context.alarms.set(context.former_hits_end, [this] { shown_ = {}; });
  transfers_end_ = context.alarms.set(context.former_transfers_end, [this] { sent_.clear(); });
}

void Inheritance::guard(const Hold& copy, const Row& row) {
  if (context_.former_hits_end != Time{} && enforced(Safeguard::kOutlastOldIndex)) {
    shown_.push_back(copy);
  }
  if (row.is_being_sent && enforced(Safeguard::kOutlastOldTransfers)) {
    sent_.emplace_back(copy, context_.table);
  }
  if (std::ranges::count(context_.former_workers, row.filler) > 0 &&
      enforced(Safeguard::kKeepOldReservations)) {
    reserved_[row.filler].push_back(copy);
  }
}

}  // namespace poolkv::owner
