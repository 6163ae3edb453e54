#pragma once

#include <map>
#include <set>

#include "owner/core/disk/disk_tier.h"
#include "owner/core/peers/fleet.h"

namespace poolkv::owner {

// Before an owner closes its disk, it reads the copies that other holders may come to count on.
// Of a holder that does not say which, it reads all that they share. ClosedDisks is their side.
class ReadBacks {
 public:
  ReadBacks(const Context& context, Fleet& fleet, Copies& copies, DiskTier& tier)
      : context_(context), fleet_(fleet), copies_(copies), tier_(tier) {}

  // Call it several times a second, once all is written. True when nobody wants more.
  bool try_to_finish();
  void on_request(const protocol::ReadBack& request);
  void on_closing(const protocol::Closing& closing);
  // Once the disk is closed with every copy.
  void tell_of_closing();
  const std::vector<protocol::NameDigest>& read_for() const { return read_for_; }

 private:
  struct Partner {
    Time heard_at;
    Time asked_at = Time::min();
    std::vector<WriteId> to_read;
    std::vector<WriteId> to_read_again;  // Once all is written.
    size_t being_read = 0;
    protocol::Closing question;
    bool is_content = false;
    bool is_absent = false;
    bool spares_none = false;
    bool has_unread = false;

    bool is_being_served() const {
      return being_read > 0 || !to_read.empty() || !to_read_again.empty();
    }
  };

  void find_partners();
  const protocol::Member* member_for(Incarnation holder) const;  // Itself, or its heir.
  void read_all_for(Incarnation holder, Partner& partner);
  void serve(Incarnation holder, Partner& partner);
  void judge(WriteId value, Partner& partner) const;
  void ask(Incarnation holder, Partner& partner);

  const Context& context_;
  Fleet& fleet_;
  Copies& copies_;
  DiskTier& tier_;
  bool has_begun_ = false;
  std::map<Incarnation, Partner> partners_;
  std::set<Incarnation> closed_;  // By their own word, so nothing need be read for them.
  std::vector<protocol::NameDigest> read_for_;
};

}  // namespace poolkv::owner
