#include "consensus/snapshot/checkpoints.h"

#include "consensus/replica.h"

namespace poolkv::consensus {

Checkpoints::Checkpoints(Context& context, Disk& disk, const Replicas& replicas)
    : context_(context), disk_(disk), replicas_(replicas) {}

void Checkpoints::save_farewell(GroupId group, const LogSummary& farewell) {
  const SnapshotHeader header{.term = farewell.term,
                              .last = farewell.last,
                              .membership = {.voters = farewell.voters},
                              .is_farewell = true,
                              .membership_history = farewell.membership_history};
  add({.group = group, .snapshot = with_header(header, context_.log.format(), nullptr)});
}

void Checkpoints::add(Save save) {
  saving_.push_back(std::move(save));
  give_to_disk();
}

// In order, or an older snapshot could replace a newer one.
void Checkpoints::give_to_disk() {
  for (Save& save : saving_) {
    if (save.snapshot && !save.snapshot->is_ready()) {
      return;
    }
    if (save.snapshot) {
      disk_.save(save.group, std::move(save.snapshot));
    }
  }
}

void Checkpoints::tick(Time now) {
  give_to_disk();
  // A snapshot frees the log only together with the entries that were written again for it.
  while (!saving_.empty() && saving_.front().checkpoint.written <= context_.log.durable()) {
    const auto result = disk_.take_save_result();
    if (!result) {
      break;
    }
    on_result(saving_.front(), *result, now);
    saving_.pop_front();
    if (saving_.empty() && result->ok) {
      disk_.trim(std::min(context_.log.end() - log_bytes(), context_.runs.needs_from()));
    }
  }
  if (!saving_.empty() || now < retry_at_) {
    return;
  }
  const auto save = [&](GroupId group, Replica& replica) {
    add({group, replica.rejoin().life(), replica.state().checkpoint(), replica.state().snapshot()});
  };
  for (const auto& [group, replica] : replicas_) {
    if (replica->awaits_save()) {
      save(group, *replica);
    }
  }
  if (const auto group = next_due(); group && saving_.empty()) {
    context_.runs.write();
    save(*group, *replicas_.at(*group));
    last_turn_ = context_.log.end();
  }
}

void Checkpoints::on_result(const Save& save, const SaveResult& result, Time now) {
  if (!result.ok) {
    retry_at_ = now + 500ms;
    return;
  }
  ++context_.counters.snapshots_saved;
  sizes_[save.group] = result.bytes;
  const auto replica = replicas_.find(save.group);
  if (replica != replicas_.end() && replica->second->rejoin().life() == save.life) {
    replica->second->on_saved(save.checkpoint);
  }
}

std::optional<GroupId> Checkpoints::next_due() const {
  uint64_t all_snapshots = 0;
  for (const auto& [group, size] : sizes_) {
    all_snapshots += size;
  }
  // A restart takes several times as long over a byte of log as over a byte of snapshot.
  const uint64_t budget = std::max(context_.options.disk_log_bytes, all_snapshots / 2);
  const bool is_next_turn = (context_.log.end() - last_turn_) * replicas_.size() >= budget;
  const bool is_behind = log_bytes() > budget + budget / 2;
  return is_next_turn || is_behind ? holding_back_the_log() : std::nullopt;
}

std::optional<GroupId> Checkpoints::holding_back_the_log() const {
  std::optional<GroupId> oldest;
  Position oldest_need = 0;
  for (const auto& [group, replica] : replicas_) {
    const auto need = replica->state().needs_from();
    if (need && (!oldest || *need < oldest_need)) {
      oldest = group;
      oldest_need = *need;
    }
  }
  return oldest;
}

uint64_t Checkpoints::log_bytes() const {
  const auto group = holding_back_the_log();
  return group ? context_.log.end() - *replicas_.at(*group)->state().needs_from() : 0;
}

}  // namespace poolkv::consensus
