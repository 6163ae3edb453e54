#include "owner/core/reclaim/closed_disks.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void ClosedDisks::on_closing(const protocol::Closing& closing) {
  if (fleet_.find(closing.sender) == nullptr) {
    return;
  }
  Disk& disk = disks_[closing.sender];
  for (const WriteId value : closing.good) {
    if (disk.wanted.erase(value) > 0) {
      disk.is_good[value] = true;
    }
  }
  for (const WriteId value : closing.bad) {
    disk.wanted.erase(value);
  }
  disk.is_closed |= closing.is_closed;
  if (disk.is_closed) {
    return;
  }
  if (disk.wanted.empty()) {
    find_wanted(closing.sender, disk);
  }
  protocol::ReadBack request{.sender = context_.self, .spares_none = !is_own_disk_well()};
  std::copy_n(disk.wanted.begin(), std::min(disk.wanted.size(), protocol::kMostValuesInNote),
              std::back_inserter(request.values));
  fleet_.post(closing.sender, request);
}

void ClosedDisks::on_repair(const protocol::Record& record) {
  for (const Incarnation holder : protocol::named(record.holders)) {
    if (const protocol::Member* member = fleet_.find(holder);
        member != nullptr && member->pool->is_shutting_down &&
        enforced(Safeguard::kNoteLateRepairs)) {
      disks_[holder].late.insert(record.value.id);
    }
  }
}

void ClosedDisks::on_fleet_update() {
  std::erase_if(disks_, [&](const auto& entry) { return fleet_.is_fenced(entry.first); });
}

void ClosedDisks::find_wanted(Incarnation holder, Disk& disk) const {
  const bool spares_written = is_own_disk_well();
  for (const Copy& copy : copies_.by_slot()) {
    const WriteId value = copy.value.id;
    const bool is_shared =
        copy.role == Role::kSaved && !copy.ended && protocol::names(copy.holders, holder);
    if (is_shared && !(spares_written && tier_.trust().counts(value)) &&
        disk.is_good.emplace(value, false).second) {
      disk.wanted.insert(value);
    }
  }
}

bool ClosedDisks::can_count_on(Incarnation holder, const protocol::Value& value) const {
  const protocol::Member* member = fleet_.live_machines() == 0 ? fleet_.find(holder) : nullptr;
  if (member == nullptr || holder == context_.self || !*member->pool->is_all_on_disk) {
    return false;
  }
  const auto disk = disks_.find(holder);
  const bool was_wanted = disk != disks_.end() && disk->second.is_good.contains(value.id);
  const protocol::Member* self = fleet_.find(context_.self);
  const bool may_be_late = self == nullptr || *self->pool->shares_unread ||
                           (disk != disks_.end() && disk->second.late.contains(value.id));
  return has_read(holder, value.id) || (!was_wanted && tier_.trust().counts(value.id)) ||
         (!may_be_late && was_read_for_pool(*member)) || !enforced(Safeguard::kReadBackForOthers);
}

bool ClosedDisks::has_read(Incarnation holder, WriteId value) const {
  const auto disk = disks_.find(holder);
  return disk != disks_.end() && disk->second.is_good.contains(value) &&
         disk->second.is_good.at(value);
}

// An heir cannot tell which of its copies came late, so it stays so until those holders are back.
bool ClosedDisks::shares_unread() const {
  const protocol::Member* self = fleet_.find(context_.self);
  return self != nullptr &&
         std::ranges::any_of(fleet_.members(), [&](const protocol::Member& holder) {
           return was_read_for_pool(holder) &&
                  (*self->pool->shares_unread || shares_late_value_with(holder.incarnation));
         });
}

bool ClosedDisks::shares_late_value_with(Incarnation holder) const {
  const auto is_shared = [&](WriteId value) {
    return copies_.is_saved_in_memory(value) &&
           protocol::names(copies_.peek(value)->holders, holder) && !has_read(holder, value);
  };
  const auto disk = disks_.find(holder);
  return disk != disks_.end() && std::ranges::any_of(disk->second.late, is_shared);
}

bool ClosedDisks::is_own_disk_well() const {
  return own_disk_.is_sound() && tier_.operations().state() == protocol::DiskState::kWorking;
}

bool ClosedDisks::was_read_for_pool(const protocol::Member& holder) const {
  return std::ranges::count(*holder.pool->read_for, name_) > 0;
}

}  // namespace poolkv::owner
