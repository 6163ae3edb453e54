#pragma once

#include <map>

#include "owner/core/context.h"
#include "owner/core/masters/master_links.h"

namespace poolkv::owner {

// Asks the root's leader for room in a namespace's quota for pins.
class PinClaims {
 private:
  struct Withdraw {
    uint64_t number;
    void operator()(PinClaims* claims) const;
  };

 public:
  // It must last until its put is decided.
  using Claim = std::unique_ptr<PinClaims, Withdraw>;
  using Done = std::function<void(bool is_granted)>;

  PinClaims(Context& context, MasterLinks& links) : context_(context), links_(links) {}

  bool is_needed(protocol::NamespaceId space) const;
  // `done` is never called at once, nor after the claim has been destroyed.
  [[nodiscard]] Claim claim(protocol::NamespaceId space, uint32_t size, Done done);
  void on_verdicts(const protocol::PinVerdicts& verdicts);
  void poll();

 private:
  struct Entry {
    protocol::ClaimPins::Claim claim;
    Done done;  // Until there is a verdict.
  };

  void decide(uint64_t number, bool is_granted);

  Context& context_;
  MasterLinks& links_;
  std::map<uint64_t, Entry> claims_;
  uint64_t last_number_ = 0;
  bool has_news_ = false;
  Time sent_at_;
};

}  // namespace poolkv::owner
