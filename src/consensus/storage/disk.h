#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "consensus/groups.h"

namespace poolkv::consensus {

// A place in a master's log: the number of bytes appended before it.
using Position = uint64_t;

struct SaveResult {
  bool ok = false;
  uint64_t bytes = 0;
};

// One log for all groups, and one snapshot for each. Nothing that writes ever blocks. What is read
// back may be old, as from a backup, but it is never damaged.
class Disk {
 public:
  virtual ~Disk() = default;

  // Reading comes first, once.
  virtual std::vector<GroupId> groups_with_snapshots() = 0;
  // False if the snapshot is damaged, or `add` returned false.
  virtual bool read_snapshot(GroupId group, const std::function<bool(ByteSpan chunk)>& add) = 0;
  // Passes on the appends in order, but for any that are lost. Returns where the log goes on.
  virtual Position read_log(const std::function<void(Position start, ByteSpan)>& add) = 0;

  // Appends become durable whole and in order. A disk that is full or failing just makes no
  // headway.
  virtual void append(Bytes bytes) = 0;
  virtual Position durable() const = 0;
  // False while some of what it has written is not where the next run would look for it.
  virtual bool is_whole() const { return true; }
  // Nothing before `position` is needed any more.
  virtual void trim(Position position) = 0;

  // Replaces the group's snapshot, all at once. Each save has one result, in order.
  virtual void save(GroupId group, std::unique_ptr<Snapshot> snapshot) = 0;
  virtual std::optional<SaveResult> take_save_result() = 0;
};

}  // namespace poolkv::consensus
