#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/clock.h"
#include "owner/core/masters/witness_record.h"

namespace poolkv::owner {

// The other end of a link.
struct DialledMaster {
  std::string name;
  std::string address;
};

// Which fleet this run of the owner belongs to, where its masters are, and which links lead to
// them. Masters of another founding may answer at the same addresses, with the same credentials.
class FleetSelector {
 public:
  using Addresses = std::set<std::string>;

  // Longer than an election, so that a fleet which still runs is not taken for gone.
  static constexpr Duration kRootGoneAfter = 3s;
  // As long as a silent link lasts, so that a master which only stalls is not given up.
  static constexpr Duration kMasterGoneAfter = 4s;

  // A run that follows its predecessor's fleet to a `successor` has nothing to choose. The record
  // is empty if it has yet to be read.
  explicit FleetSelector(Addresses configured, protocol::CheckInReply successor = {},
                         std::optional<WitnessRecord> witness_record = WitnessRecord{})
      : configured_(std::move(configured)),
        own_(std::move(successor)),
        is_record_unread_(!witness_record),
        witness_record_(std::move(witness_record).value_or(WitnessRecord{})) {}

  void on_link_up(LinkId link, DialledMaster master) { links_[link] = {std::move(master)}; }
  void on_check_in_reply(LinkId link, const protocol::CheckInReply& check_in_reply, Time now);
  void on_link_down(LinkId link) { links_.erase(link); }

  // Chooses, once, the fleet that most of the configured masters name. Silence decides nothing,
  // however long it lasts. True if it just did.
  bool choose(Time now);
  // An heir is of its predecessor's fleet, like an owner that was only paused. False if it is not.
  bool resume(protocol::FleetId fleet);
  // It has a kept pool of that fleet, which it would give up to join another.
  void note_kept_pool() { has_kept_pool_ = true; }
  void note_disk_of(protocol::FleetId fleet) { disks_fleet_ = fleet; }
  bool is_record_unread() const { return is_record_unread_; }
  void on_record_read(WitnessRecord record);
  // Once, when this run proves to be of the same fleet as the last.
  std::optional<WitnessRecord> take_own_witness_record();
  // The disk may yet object to the masters. So this owner helps no roll call, and chooses only a
  // fleet that has a leader without it.
  void set_opening_disk(bool is_opening) { is_opening_disk_ = is_opening; }
  bool has_chosen_without_disk() const { return is_opening_disk_ && has_chosen(); }
  bool has_chosen() const { return own_.fleet != protocol::FleetId{}; }
  protocol::FleetId fleet() const { return own_.fleet; }
  // The latest that any master of the fleet has told.
  const std::vector<protocol::MasterInfo>& masters() const { return own_.masters; }

  // Whether the root's leader answers at one of those addresses, and so can tell of the next
  // change.
  bool has_found_root() const;
  size_t masters_heard_after(Time time) const;  // Of its own fleet.
  bool is_orphaned(Time now) const;             // It has heard no master of its fleet for a while.

  // Whether it leads to a master of the fleet, at that master's address. Any other link only brings
  // news of the masters, so a master that is reached in two ways serves over one.
  bool is_own(LinkId link) const;
  protocol::CheckIn check_in(LinkId link, Time now) const;
  std::vector<LinkId> foreign_links() const;
  // Those to a master's address at which another disk answers than the root has there.
  std::vector<LinkId> links_to_other_disks() const;

  // The fleet that has taken the place of this one: a reset has made it out of this one, or it has
  // a root and most of this one's addresses, and this one's root is gone. Resets have an order, and
  // two fleets cannot each have most of the other's masters, so an owner never goes back and forth.
  std::optional<protocol::CheckInReply> successor(Time now) const;

 private:
  struct Link {
    DialledMaster master;
    protocol::CheckInReply said;
    MasterId disk{};
    Time heard;
    Time answered_in_time;
    // It stays so while the link lasts, since no message may be missed in the middle of a link.
    bool is_at_masters_address = false;
  };

  std::vector<MasterId> disks_heard(const Link& asker, Time now) const;
  bool is_kin(
      const protocol::CheckInReply& other) const;  // Only resets, by release 0.1, lie between.
  // Whether half of the configured masters are silent, and unknown to that one.
  bool may_be_outgrown(const Link& asker) const;
  bool may_lack_testimony() const;
  void speak_for_last_run(const Link& asker, protocol::CheckIn& check_in) const;
  void take_news();
  Addresses addresses_of_masters() const;
  bool has_most_of(const Addresses& addresses, protocol::FleetId fleet) const;

  Addresses configured_;
  // Those, and the masters' addresses at which this fleet has answered. To any other it may only be
  // about to move, so what answers there has taken nobody's place.
  Addresses held_ = configured_;
  protocol::CheckInReply own_;
  bool is_record_unread_;
  WitnessRecord witness_record_;  // The last run's. It has no say in the choice.
  protocol::FleetId disks_fleet_{};
  std::map<LinkId, Link> links_;
  Time root_heard_;
  bool has_heard_leader_ = false;
  bool has_kept_pool_ = false;
  bool is_opening_disk_ = false;
};

}  // namespace poolkv::owner
