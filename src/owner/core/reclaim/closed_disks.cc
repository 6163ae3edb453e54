#include "owner/core/reclaim/closed_disks.h"

#include "base/sabotage.h"

namespace poolkv::owner {

void ClosedDisks::on_closing(const protocol::Closing& closing) {
  if (fleet_.find(closing.sender) == nullptr || context_.format < protocol::ReadBack::kSince) {
    return;
  }
  std::erase_if(disks_, [&](const auto& entry) { return fleet_.is_fenced(entry.first); });
  Disk& disk = disks_[closing.sender];
  for (const WriteId value : closing.good) {
    if (disk.wanted.erase(value) > 0) {
      disk.is_good[value] = true;
    }
  }
  for (const WriteId value : closing.bad) {
    disk.wanted.erase(value);
  }
  if (disk.wanted.empty()) {
    find_wanted(closing.sender, disk);
  }
  protocol::ReadBack request{context_.self};
  std::copy_n(disk.wanted.begin(), std::min(disk.wanted.size(), protocol::kMostValuesInNote),
              std::back_inserter(request.values));
  fleet_.post(closing.sender, request);
}

void ClosedDisks::find_wanted(Incarnation holder, Disk& disk) const {
  const bool is_own_disk_well =
      own_disk_.is_sound() && tier_.operations().state() == protocol::DiskState::kWorking;
  for (const Copy& copy : copies_.by_slot()) {
    const WriteId value = copy.value.id;
    const bool is_shared =
        copy.role == Role::kSaved && !copy.ended && protocol::names(copy.holders, holder);
    if (is_shared && !(is_own_disk_well && is_written(value)) &&
        disk.is_good.emplace(value, false).second) {
      disk.wanted.insert(value);
    }
  }
}

bool ClosedDisks::can_count_on(Incarnation holder, const protocol::Value& value) const {
  const protocol::Member* member = fleet_.live_machines() == 0 ? fleet_.find(holder) : nullptr;
  if (member == nullptr || holder == context_.self || !fleet_.knows_every_fence(value.key) ||
      !*member->pool->is_all_on_disk) {
    return false;
  }
  const auto disk = disks_.find(holder);
  const bool was_wanted = disk != disks_.end() && disk->second.is_good.contains(value.id);
  return (was_wanted ? disk->second.is_good.at(value.id) : is_written(value.id)) ||
         !enforced(Safeguard::kReadBackForOthers);
}

bool ClosedDisks::is_written(WriteId value) const {
  const DiskCopy* copy = copies_.disk().find(value);
  return copy != nullptr && copy->is_saved();
}

}  // namespace poolkv::owner
