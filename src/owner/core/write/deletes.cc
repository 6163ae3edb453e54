#include "owner/core/write/deletes.h"

namespace poolkv::owner {

using protocol::WriteOutcome;

void Deletes::start(WorkerId worker, const protocol::Erase& request) {
  auto receipts = WriteReceipt::for_request(context_.host, worker, request.id, request.keys.size());
  for (size_t index = 0; index < receipts.size(); ++index) {
    const Digest key = request.keys[index];
    if (writes_.is_overloaded(key)) {
      receipts[index].answer(WriteOutcome::kOverloaded);
      continue;
    }
    const WriteId id = writes_.begin(key);
    const auto time_out = [this, key, id] {
      answer(id, writes_.withdraw(key, id) ? WriteOutcome::kNoQuorum : WriteOutcome::kUnknown);
    };
    unanswered_[id] = {receipts[index],
                       context_.alarms.set(deadline_of(worker, request), time_out)};
    writes_.submit(key, id, protocol::Delete{id, key},
                   [this, id](WriteOutcome outcome) { answer(id, outcome); });
  }
}

void Deletes::answer(WriteId id, WriteOutcome outcome) {
  if (auto entry = unanswered_.extract(id)) {
    entry.mapped().receipt.answer(outcome);
  }
}

}  // namespace poolkv::owner
