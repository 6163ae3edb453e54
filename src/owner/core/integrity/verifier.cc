#include "owner/core/integrity/verifier.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

// After this the asker looks at the record again, and a holder that has not begun need not.
Duration timeout_for(uint32_t size) {
  constexpr uint64_t kSlowestReading = 128 * kMiB;  // In a second.
  return 1s + std::chrono::milliseconds(uint64_t{size} * 1000 / kSlowestReading);
}

}  // namespace

void Verifier::verify(const protocol::Record& record, Done done) {
  if (!enforced(Safeguard::kAskHolders)) {
    done(true);
    return;
  }
  const protocol::VerificationId id = last_id_ = successor(last_id_);
  const auto holders = protocol::named(record.holders);
  verifications_[id] = {{holders.begin(), holders.end()},
                        std::move(done),
                        context_.alarms.set(context_.now + timeout_for(record.value.size),
                                            [this, id] { finish(id, false); })};
  const protocol::Verify request{id, record.value.key, record.value.id, context_.self};
  for (const Incarnation holder : holders) {
    if (holder == context_.self) {
      on_verify(request);
    } else {
      fleet_.post(holder, request);
    }
  }
}

void Verifier::on_verify(const protocol::Verify& request) {
  if (fleet_.find(request.sender) == nullptr) {
    fleet_.want_news();  // The answer needs the address of an owner that has just joined.
  }
  if (!counts_as_holder(request.value)) {
    lost_copy_reports_.ask_shard(request.key);  // If the record does name this owner, it must stop.
    answer(request, false);
  } else if (!enforced(Safeguard::kVerifyBytes)) {
    answer(request, true);
  } else if (loader_.is_source_of(request.value)) {
    loader_.load(request.value, request.sender, Loader::Purpose::kUpkeep,
                 [this, request] { answer_once_read(request); });
  } else {
    copies_.note_use_on_disk(request.value);  // So the copy that is read is no mere cache.
    const Time expires = context_.now + timeout_for(copies_.peek(request.value)->value.size);
    scrubber_.verify(request.value, expires, [this, request] { answer_once_read(request); });
  }
}

bool Verifier::counts_as_holder(WriteId value) const {
  return copies_.holds(value) && !lost_copy_reports_.is_under_way(value);
}

// A copy that has failed its check or its load is not in memory now.
void Verifier::answer_once_read(const protocol::Verify& request) {
  const Copy* copy = copies_.peek(request.value);
  answer(request, copy != nullptr && copy->whole && counts_as_holder(request.value));
}

void Verifier::answer(const protocol::Verify& request, bool ok) {
  const protocol::Verified verified{request.id, ok, context_.self};
  if (request.sender == context_.self) {
    on_verified(verified);
  } else {
    fleet_.post(request.sender, verified);
  }
}

void Verifier::on_verified(const protocol::Verified& answer) {
  const auto found = verifications_.find(answer.id);
  if (found == verifications_.end() || std::erase(found->second.unheard, answer.sender) == 0) {
    return;
  }
  if (!answer.ok || found->second.unheard.empty()) {
    finish(answer.id, answer.ok);
  }
}

void Verifier::finish(protocol::VerificationId id, bool has_all_copies) {
  const auto entry = verifications_.extract(id);
  entry.mapped().done(has_all_copies);
}

}  // namespace poolkv::owner
