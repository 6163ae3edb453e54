#pragma once

#include <map>

#include "owner/core/read/loan_plan.h"

namespace poolkv::owner {

// Asks holders for values in a worker's name, and lends it the links on which they answer. Such a
// read takes no room and no grant. A worker that stops or dies costs only the links that it has.
class Lender {
 public:
  Lender(Context& context, Fleet& fleet) : context_(context), fleet_(fleet) {}

  // Sets each item's fate.
  void lend(WorkerId worker, const protocol::Read& request, std::span<DirectItem> items);
  void on_return(WorkerId worker, const protocol::Return& returned);
  void on_worker_gone(WorkerId worker);
  bool is_under_way(const Digest& key) const { return pieces_under_way_.contains(key); }

 private:
  struct Loan {
    Incarnation holder{};
    std::vector<std::pair<uint16_t, protocol::Value>> values;  // By position.
    Alarms::Handle expiry;
  };

  void ask(WorkerId worker, const PlannedLink& link, Time until);
  void take_back_unused(const protocol::LentLink& link);
  void cut_off(WorkerId worker, protocol::LoanId id);
  void end_loan(const Loan& loan, const protocol::ReturnedLink& link);
  void judge_holder(const Loan& loan, const protocol::ReturnedLink& link);

  Context& context_;
  Fleet& fleet_;
  std::map<WorkerId, std::map<protocol::LoanId, Loan>> loans_;
  absl::flat_hash_map<Digest, size_t> pieces_under_way_;
};

}  // namespace poolkv::owner
