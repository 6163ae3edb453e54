#include "sim/owner_disk.h"

#include "sim/owner_process.h"

namespace poolkv::sim {

void OwnerDisk::add_drive(uint64_t bytes) {
  const bool is_fresh = this->is_fresh();
  drives_.emplace_back(cluster_, owner_, bytes, "drive " + std::to_string(drives_.size()));
  if (is_fresh) {
    drives_.back().empty();
  }
}

OwnerDrive& OwnerDisk::any_drive() {
  return drives_[drives_.size() > 1 ? cluster_.world.random.below(drives_.size()) : 0];
}

// The operator drops --fresh once a run has labelled any drive.
std::vector<owner::Drive*> OwnerDisk::list_for_new_run() {
  const bool is_fresh = std::ranges::all_of(drives_, &OwnerDrive::is_fresh);
  listed_.clear();
  for (OwnerDrive& drive : drives_) {
    if (!drive.faults.is_left_out) {
      const uint64_t place = listed_.empty() ? 0 : cluster_.world.random.below(listed_.size() + 1);
      listed_.insert(listed_.begin() + static_cast<ptrdiff_t>(place), &drive);
    }
  }
  if (listed_.empty()) {
    listed_.push_back(&drives_.front());
  }
  for (const owner::DriveId id : owner::drive_ids(listed_.size())) {
    listed_[raw(id)]->on_listed(id, is_fresh);
  }
  return {listed_.begin(), listed_.end()};
}

std::vector<const OwnerDrive*> OwnerDisk::in_use() const {
  using enum protocol::DiskState;
  const protocol::DiskReport disk = *owner_.core().report(owner_.clock()).disk;
  std::vector<const OwnerDrive*> used;
  for (size_t place = 0; place < listed_.size(); ++place) {
    const protocol::DiskState state =
        listed_.size() > 1 ? disk.drives->at(place).state : disk.state;
    if (state != kUnusable && (state != kOpening || listed_.size() == 1)) {
      used.push_back(listed_[place]);
    }
  }
  return used;
}

bool OwnerDisk::is_intact(const owner::DiskCopy& copy) const {
  return listed_.at(raw(copy.drive))->image().is_intact(copy.row);
}

bool OwnerDisk::is_bad_after_warning(const owner::DiskCopy& copy) const {
  const OwnerDrive& drive = *listed_.at(raw(copy.drive));
  return drive.has_shown_harm() && (drive.faults.fails_reads || !is_intact(copy));
}

bool OwnerDisk::keeps(WriteId value) const {
  return std::ranges::any_of(drives_, [&](const OwnerDrive& drive) { return drive.keeps(value); });
}

std::vector<DiskImage> OwnerDisk::images() const {
  std::vector<DiskImage> images;
  std::ranges::transform(drives_, std::back_inserter(images), &OwnerDrive::image);
  return images;
}

void OwnerDisk::set_faults(const OwnerDrive::Faults& faults) {
  for (OwnerDrive& drive : drives_) {
    drive.faults = faults;
  }
}

void OwnerDisk::replace(std::vector<DiskImage> images) {
  images.resize(drives_.size());
  for (size_t index = 0; index < drives_.size(); ++index) {
    drives_[index].replace(images[index]);
  }
}

}  // namespace poolkv::sim
