#include "owner/core/disk/found_victims.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

constexpr Duration kTimeToHearOfVictim = 500ms;  // Then other shards' rows have their turn.

}  // namespace

void FoundVictims::evict(const DiskCopy& found) {
  const WriteId value = found.row.value.id;
  disk_.unlist_found(found);
  if (questions_.contains(value)) {
    return;
  }
  const Time deadline = context_.now + kTimeToHearOfVictim;
  const auto give_up = [this, value] { on_answer(value, {.is_refused = true}); };
  questions_[value] = {found.pages(), context_.alarms.set(deadline, give_up)};
  pages_coming_ += questions_[value].pages;
  lookups_.ask({found.row.value.key}, deadline,
               std::bind_front(&FoundVictims::on_answer, this, value));
}

void FoundVictims::on_answer(WriteId value, const Answer& answer) {
  if (const auto question = questions_.extract(value)) {
    pages_coming_ -= question.mapped().pages;
  }
  DiskCopy* copy = disk_.find(value);
  if (copy == nullptr || !copy->is_found()) {
    return;
  }
  if (answer.is_refused) {
    disk_.touch(value);
    return;
  }
  if (answer.found != nullptr && answer.found->record.value.id == value) {
    const protocol::Record& record = answer.found->record;
    if (record.pinned && enforced(Safeguard::kSpareFoundPins)) {
      disk_.learn_of_pin(*copy);
      return;
    }
    if (!answer.copy) {  // Or it would count as lost.
      ++context_.counters.evictions;
      ++context_.counters.disk->evictions;
      const Digest& key = record.value.key;
      links_.send(context_.shard_of(key),
                  protocol::Evict{.key = key, .value = value, .asker = context_.self});
    }
  }
  disk_.end(*copy);
}

}  // namespace poolkv::owner
