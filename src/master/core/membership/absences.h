#pragma once

#include <poolkv/result.h>

#include <set>

#include "consensus/groups.h"
#include "consensus/recovery/stoppage.h"
#include "protocol/admin.h"

namespace poolkv::master {

// Whom one master's roll call waits for, by name, and whether an order may excuse them. It refers
// to all that it is made from.
class Absences {
 public:
  // `listed` is the master's command line, which may still have some of the `removed`. `excused`
  // has an id of each name in earlier orders.
  Absences(const protocol::MasterStatus& own, const consensus::Stoppage& stoppage,
           const std::vector<protocol::MasterInfo>& listed, const std::vector<std::string>& removed,
           const std::vector<MasterId>& excused)
      : own_(own), stoppage_(stoppage), listed_(listed), removed_(removed), excused_(excused) {}

  protocol::RollCall roll_call() const;
  std::vector<std::string> rivals() const;
  // The masters that the command line or the owners know of, but neither the disk nor any link.
  std::set<std::string> strangers() const;
  // Whether the command line has one that no order has excused.
  bool lacks_strangers() const;
  // Says why not. The code is kRetry if waiting may help.
  Result<> check(const protocol::RecoveryOrder& order) const;

 private:
  std::string name_of(MasterId disk) const;
  std::set<std::string> only_listed() const;
  std::set<std::string> silent_masters() const;
  bool has_log() const;
  bool knows_master(const std::string& name) const;
  Result<> check_names(const protocol::RecoveryOrder& order) const;
  Result<> check_masters_are_gone(const std::vector<std::string>& names) const;

  const protocol::MasterStatus& own_;
  const consensus::Stoppage& stoppage_;
  const std::vector<protocol::MasterInfo>& listed_;
  const std::vector<std::string>& removed_;
  const std::vector<MasterId>& excused_;
};

}  // namespace poolkv::master
