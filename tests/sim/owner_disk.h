#pragma once

#include <deque>

#include "owner/core/disk/disk_copies.h"
#include "sim/owner_drive.h"

namespace poolkv::sim {

// An owner's drives. Each run gets them in another order.
class OwnerDisk {
 public:
  OwnerDisk(Cluster& cluster, OwnerProcess& owner) : cluster_(cluster), owner_(owner) {}

  void add_drive(uint64_t bytes);  // The next run has it.
  std::deque<OwnerDrive>& drives() { return drives_; }
  const std::deque<OwnerDrive>& drives() const { return drives_; }
  OwnerDrive& any_drive();
  std::vector<owner::Drive*> list_for_new_run();

  // Those that the present run uses.
  std::vector<const OwnerDrive*> in_use() const;
  bool is_intact(const owner::DiskCopy& copy) const;
  // Whether a read of it would fail, on a drive that has given the present run cause to try one.
  bool is_bad_after_warning(const owner::DiskCopy& copy) const;

  bool is_fresh() const { return std::ranges::any_of(drives_, &OwnerDrive::is_fresh); }
  bool keeps(WriteId value) const;
  std::vector<DiskImage> images() const;

  // Each of these acts on every drive.
  void set_faults(const OwnerDrive::Faults& faults);
  void on_kill() { std::ranges::for_each(drives_, &OwnerDrive::on_kill); }
  void lose_power() { std::ranges::for_each(drives_, &OwnerDrive::lose_power); }
  void empty() { std::ranges::for_each(drives_, &OwnerDrive::empty); }
  void replace(std::vector<DiskImage> images);  // Blank ones make up the number.

 private:
  Cluster& cluster_;
  OwnerProcess& owner_;
  std::deque<OwnerDrive> drives_;
  std::vector<OwnerDrive*> listed_;
};

}  // namespace poolkv::sim
