#include "client/read/probes.h"

#include <list>

namespace poolkv::client {
namespace {

struct ProbedBatch {
  Keys keys;
  std::vector<Finding> findings = open_findings(keys);
  std::optional<Inquiry> inquiry;
};

}  // namespace

void for_each_probe(Connection& connection, Keys keys, Want want, Deadline& deadline,
                    const std::function<bool(const Finding&)>& take) {
  std::list<ProbedBatch> batches;
  const auto may_go_ahead = [&] {
    const std::optional<Inquiry>& last = batches.back().inquiry;
    return last && !last->owner().channel().is_crowded();
  };
  while (!keys.empty() || !batches.empty()) {
    while (!keys.empty() && batches.size() < kBatchesUnderWay &&
           (batches.empty() || may_go_ahead())) {
      ProbedBatch& batch = batches.emplace_back(batch_at(keys, 0));
      keys = keys.subspan(batch.keys.size());
      if (Result<AttachmentGuard> owner = connection.acquire(deadline)) {
        batch.inquiry.emplace(*std::move(owner), batch.keys, want, Inquiry::Options{}, deadline,
                              batch.findings);
      } else {
        fail_open_findings(batch.findings, owner.error());
      }
    }
    ProbedBatch& first = batches.front();
    if (first.inquiry && !first.inquiry->finish()) {
      first.inquiry.reset();
      settle_findings(connection, first.keys, want, deadline, {}, first.findings);
    }
    if (!std::ranges::all_of(first.findings, take)) {
      return;
    }
    batches.pop_front();
  }
}

}  // namespace poolkv::client
