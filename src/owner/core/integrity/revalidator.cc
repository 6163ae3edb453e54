#include "owner/core/integrity/revalidator.h"

namespace poolkv::owner {

namespace {

// One that is still on its way without a current grant would otherwise stay, unheard of, for ever.
bool is_here_or_due(const Copy& copy) {
  return !copy.ended && (copy.whole || copy.grant != Epoch{} || copy.is_from_quorum);
}

AuditPlan::Kind kind_of(const Copy& copy) {
  using enum AuditPlan::Kind;
  if (!copy.whole) {
    return kArriving;
  }
  return copy.role == Role::kSaved ? kSaved : copy.role == Role::kPending ? kUndecided : kCached;
}

AuditPlan::Item item_of(const protocol::Record& record, AuditPlan::Kind kind, bool has_grant) {
  return {record.value.id, kind, has_grant, protocol::bucket_of(record.value.key),
          fingerprint_of(record)};
}

}  // namespace

Revalidator::Revalidator(Context& context, MasterLinks& links, Copies& copies, Lookups& lookups)
    : context_(context),
      links_(links),
      copies_(copies),
      lookups_(lookups),
      plan_(context, links,
            {.list = std::bind_front(&Revalidator::list, this),
             .grant_again = std::bind_front(&Revalidator::grant_again, this),
             .look_up = std::bind_front(&Revalidator::look_up, this)}) {}

std::vector<AuditPlan::Item> Revalidator::list(GroupId shard) const {
  std::vector<AuditPlan::Item> items;
  for (const SlotId slot : copies_.in_shard(shard)) {
    if (const Copy& copy = copies_.by_slot()[raw(slot)]; is_here_or_due(copy)) {
      items.push_back(item_of(copy.record(), kind_of(copy), copies_.has_current_grant(copy)));
    }
  }
  for (const DiskCopy* copy : copies_.disk().saved_in(shard)) {
    if (!copies_.is_saved_in_memory(copy->row.value.id)) {
      items.push_back(
          item_of(copy->record(), AuditPlan::Kind::kSaved, copies_.has_current_grant(*copy)));
    }
  }
  return items;
}

// The leader has told of every change to the record since its sums, as it does to any holder.
void Revalidator::grant_again(GroupId /*shard*/, WriteId value) {
  if (const Hold copy = copies_.find(value); copy && copy->role == Role::kSaved) {
    copies_.apply_record(*copy, copy->record(), /*granted=*/true);
  }
  if (const DiskCopy* copy = copies_.disk().find(value)) {
    copies_.apply_record_on_disk(copy->record(), /*granted=*/true);
  }
}

bool Revalidator::look_up(GroupId /*shard*/, WriteId value) {
  if (const DiskCopy* copy = copies_.disk().find(value);
      copy != nullptr && copy->is_saved() && !copies_.has_current_grant(*copy)) {
    return ask(copy->row.value, /*was_committed=*/true);
  }
  const Copy* copy = copies_.peek(value);
  return copy != nullptr && audit(*copy);
}

void Revalidator::keep_as_cache(Copy& copy, Role former) {
  if (copy.role != former) {
    return;
  }
  copy.role = Role::kCached;
  copy.evicting = false;
  copies_.refresh(copy);
  audit(copy);
}

bool Revalidator::audit(const Copy& copy) {
  // A pending copy's put may not have happened yet, so a lookup can confirm it but not refute it.
  return is_here_or_due(copy) && !copies_.has_current_grant(copy) &&
         ask(copy.value, /*was_committed=*/copy.role != Role::kPending);
}

bool Revalidator::ask(const protocol::Value& value, bool was_committed) {
  const GroupId shard = context_.shard_of(value.key);
  if (!links_.can_ask(shard)) {
    return false;
  }
  lookups_.ask({.key = value.key, .wants_grant = true}, Time::max(),
               [this, shard, was_committed, id = value.id](const Answer& answer) {
                 const bool is_current = answer.found && answer.found->record.value.id == id;
                 if (answer.is_refused) {
                   plan_.on_refused(shard, id);
                 } else if (was_committed && !is_current) {
                   copies_.end_everywhere(id);
                 }
               });
  return true;
}

}  // namespace poolkv::owner
