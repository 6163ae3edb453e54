#pragma once

#include <map>

#include "owner/core/metadata/retry_budget.h"
#include "owner/core/read/loan_plan.h"

namespace poolkv::owner {

// Asks holders for values in a worker's name, and lends it the links on which they answer. Such a
// read takes no room and no grant. A worker that stops or dies costs only the links that it has.
class Lender {
 public:
  // Of one key, on all links that are lent.
  struct UnderWay {
    uint32_t size = 0;
    uint32_t pieces = 0;
    uint64_t bytes = 0;
  };

  Lender(Context& context, Fleet& fleet) : context_(context), fleet_(fleet) {}

  // Sets each item's fate.
  void lend(WorkerId worker, const protocol::Read& request, std::span<DirectItem> items);
  void on_return(WorkerId worker, const protocol::Return& returned);
  void on_worker_gone(WorkerId worker);
  const UnderWay* under_way(const Digest& key) const;  // Null if nothing is.
  bool has_ever_lent() const { return has_ever_lent_; }

 private:
  struct Piece {
    uint16_t position = 0;
    uint32_t size = 0;
    protocol::Value value;
  };

  struct Loan {
    Incarnation holder{};
    std::vector<Piece> pieces;  // By position.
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
  absl::flat_hash_map<Digest, UnderWay> under_way_;
  // Of links that are given up as silent, each of which costs a new link and another loan.
  RetryBudget silences_{{.burst = 16, .attempts_per_retry = 10}};
  bool has_ever_lent_ = false;
};

}  // namespace poolkv::owner
