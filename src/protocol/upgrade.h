// What decides whether the fleet's format may be raised.
#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/format.h"

namespace poolkv::protocol {

// What a master knows of one node's program.
struct NodeFormat {
  std::string name;
  bool is_linked = false;
  Format newest{};  // That both speak, if it is linked.
};

struct FormatStatus {
  Format fleet = Format::k10;
  std::vector<NodeFormat> masters;
  std::vector<NodeFormat> owners;
  HintSince<Format::k12, bool> is_finishing;  // A `finish` has been accepted.
  HintSince<Format::k12, Time> told_at;       // By this master's clock.
};

// A `finish` counts only this long after the status that it rests on. One that a link has held up
// would otherwise act long after the tool had ended, and the status had let nodes go back.
inline constexpr Duration kFinishHoldsFor = 2s;

// In words, the nodes that are not known to speak `format`. Empty if all are.
inline std::string obstacles_to(Format format, const FormatStatus& status) {
  std::string old;
  std::string unheard;
  for (const auto* nodes : {&status.masters, &status.owners}) {
    for (const NodeFormat& node : *nodes) {
      if (!node.is_linked || node.newest < format) {
        std::string& names = node.is_linked ? old : unheard;
        names += (names.empty() ? "" : ", ") + node.name;
      }
    }
  }
  if (old.empty() && unheard.empty()) {
    return "";
  }
  std::string text = "the upgrade is not finished, since every node must speak format " +
                     to_string(format) + " first";
  if (!old.empty()) {
    text += "\n  upgrade these: " + old;
  }
  if (!unheard.empty()) {
    text += "\n  start these, or remove them with `poolkv remove` or `poolkv remove-master`: " +
            unheard;
  }
  return text;
}

}  // namespace poolkv::protocol
