#include "owner/core/disk/found_victims.h"

#include "base/sabotage.h"

namespace poolkv::owner {

namespace {

constexpr Duration kTimeToHearOfVictim = 500ms;  // Then other shards' rows have their turn.
constexpr Duration kTimeToEvict = 5ms;

}  // namespace

void FoundVictims::evict(const DiskCopy& found) {
  disk_.unlist_found(found);
  if (questions_.try_emplace(found.row.value.id, Question{found.pages()}).second) {
    pages_coming_ += found.pages();
    ask(found.row.value.key, found.row.value.id);
  }
}

void FoundVictims::ask(const Digest& key, WriteId value) {
  const Time deadline = context_.now + kTimeToHearOfVictim;
  const auto give_up = [this, value] { on_answer(value, {.is_refused = true}); };
  questions_.at(value).next = context_.alarms.set(deadline, give_up);
  lookups_.ask({key}, deadline, std::bind_front(&FoundVictims::on_answer, this, value));
}

void FoundVictims::on_answer(WriteId value, const Answer& answer) {
  const auto question = questions_.find(value);
  if (question == questions_.end()) {
    return;
  }
  if (DiskCopy* copy = disk_.find(value); copy != nullptr && copy->is_found()) {
    const bool lives = answer.found != nullptr && answer.found->record.value.id == value;
    if (answer.is_refused) {
      disk_.touch(value);
    } else if (lives && answer.found->record.pinned && enforced(Safeguard::kSpareFoundPins)) {
      disk_.learn_of_pin(*copy);
    } else if (lives && !answer.found->record.pinned) {
      ask_to_evict(copy->row.value, question->second);
      return;
    } else {
      disk_.end(*copy);
    }
  }
  pages_coming_ -= question->second.pages;
  questions_.erase(question);
}

// No record names this run, so no revocation will tell of the end. Another lookup does.
void FoundVictims::ask_to_evict(const protocol::Value& value, Question& question) {
  if (!std::exchange(question.is_counted, true)) {
    ++context_.counters.evictions;
    ++context_.counters.disk->evictions;
  }
  const GroupId shard = context_.shard_of(value.key);
  links_.send(shard, protocol::Evict{.key = value.key, .value = value.id, .asker = context_.self});
  links_.send(shard, protocol::Hurry{});
  question.next = context_.alarms.set(context_.now + kTimeToEvict,
                                      [this, key = value.key, id = value.id] { ask(key, id); });
}

}  // namespace poolkv::owner
