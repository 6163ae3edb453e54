#pragma once

#include <absl/container/btree_map.h>

#include "master/core/by_owner.h"
#include "master/core/membership/roster.h"
#include "protocol/shard.h"

namespace poolkv::master {

// A value on its way from some disks to others. A holder that is replaced stays a *former* holder:
// it serves nothing, but keeps its row until no place in the record waits.
struct Handover {
  enum class Place : uint8_t {
    // Its holder was there before the handover began, or has since said that its row is durable.
    // For an unpinned value, it is enough that the holder has said that it cannot write one.
    kSettled,
    // It has changed hands, and the new holder has yet to say either. An heir inherits the wait.
    kWaiting,
  };

  std::vector<Incarnation> formers;  // Oldest first. None is a holder, and none is gone.
  std::array<Place, protocol::kMaxReplicas> places{};  // In the order of the record's holders.

  bool is_waiting() const { return std::ranges::count(places, Place::kWaiting) > 0; }
  bool waits_for(const protocol::Record& record, Incarnation holder) const;
  // Whether the report would settle a place, or take a former holder off the list.
  bool is_news(const protocol::Record& record, const protocol::RowReport& report) const;
};

// A shard's handovers, by key. They lie beside the records and not in them, since few values move
// at a time. A handover begins with its first former holder, and ends with its last.
class HandoverTable {
 public:
  const absl::btree_map<Digest, Handover>& all() const { return handovers_; }
  const Handover* find(const Digest& key) const;  // Null if there is none.
  bool is_former(const Digest& key, Incarnation owner) const;
  // Of how many values each incarnation is a former holder.
  const ByOwner<uint64_t>& copies() const { return copies_; }

  void add_former(const Digest& key, Incarnation former);
  // These three do nothing if the key has no handover.
  void set(const Digest& key, size_t place, Handover::Place state);
  void drop_former(const Digest& key, Incarnation former);
  std::vector<Incarnation> end(const Digest& key);  // Returns its former holders.

  void drop_gone(const Roster& roster);
  void restore(const Digest& key, const Handover& handover);

 private:
  void uncount(Incarnation former);

  absl::btree_map<Digest, Handover> handovers_;
  ByOwner<uint64_t> copies_;
};

}  // namespace poolkv::master
