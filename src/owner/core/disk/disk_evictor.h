#pragma once

#include "owner/core/copies/copies.h"
#include "owner/core/disk/found_moves.h"
#include "owner/core/disk/found_victims.h"

namespace poolkv::owner {

// Makes room on the disk. A value that is also in memory merely loses its copy here. Any other is
// evicted by its shard, as one in the pool would be. Unclaimed rows give way only to pins.
class DiskEvictor {
 public:
  DiskEvictor(Context& context, MasterLinks& links, Copies& copies, Lookups& lookups,
              const FoundMoves& found_moves)
      : context_(context),
        links_(links),
        copies_(copies),
        disk_(copies.disk()),
        found_(context, links, disk_, lookups),
        found_moves_(found_moves) {}

  // Restores the headroom, and has at least so many more pages on their way. False if none are.
  bool make_room(uint64_t pages, bool is_for_pin = false);
  // A smaller pin that the caller must move out of the stretch before that room can come.
  DiskCopy* take_pin_to_move();
  PageRun stretch() const { return stretch_.pages; }
  // It has no room for a second row, so the stretch is given up. True if another will be sought.
  bool on_no_room_for(const DiskCopy& pin);
  void evict(DiskCopy& victim);
  void on_spared(WriteId value);
  // What was asked in an earlier epoch may be lost.
  void on_serving(GroupId shard);
  // Before a stop. They would only have to be written again, and push out the next.
  void spare_copies_in_memory() { is_stopping_ = true; }

 private:
  // Pages in a row that are being freed for one value.
  struct Stretch {
    PageRun pages;
    QuotaOrder::Tier tier{};  // Values that would go later than this stay.
    bool takes_found = false;
    std::vector<WriteId> in_the_way;
    std::vector<WriteId> to_move;
  };

  bool make_room_from_cleared(uint64_t pages);          // False if it has made none.
  bool clear_stretch(uint32_t pages, bool is_for_pin);  // False if it finds none.
  uint32_t page_of_next_victim() const;
  // From the wanted pages on.
  std::optional<Stretch> find_stretch(const Stretch& wanted, bool may_move_pins) const;
  QuotaOrder::Tier tier_in_turn() const;
  bool can_move(const DiskCopy& copy, uint64_t for_pages) const;
  bool gives_way(const DiskCopy& copy, const Stretch& to) const;
  void displace(DiskCopy& copy);  // Evicts it, but at a stop one in memory is written again.
  uint64_t pages_coming() const;
  void ask_shard(const DiskCopy& victim);

  Context& context_;
  MasterLinks& links_;
  Copies& copies_;
  DiskCopies& disk_;
  FoundVictims found_;
  const FoundMoves& found_moves_;
  Stretch stretch_;
  bool is_stopping_ = false;
  // These two make a stop's search end. A pin has room cleared for it again only if another has
  // had that meanwhile. Otherwise all of its size stay where they are until the next eviction.
  absl::flat_hash_map<WriteId, size_t> helped_pins_;  // With how many there were at its last turn.
  uint32_t pages_of_stuck_pin_ = UINT32_MAX;
};

}  // namespace poolkv::owner
