// All that a replica has applied, on whichever side of a fork. It owes nothing to the term spans
// by which the masters tell histories apart.
#pragma once

#include <functional>
#include <map>

#include "consensus/groups.h"

namespace poolkv::sim {

// A row of entries. Zero is the empty one.
enum class Lineage : uint32_t {};

// The tree of all that there have been.
class Lineages {
 public:
  Lineage extend(Lineage before, LogIndex index, ByteSpan entry);
  bool begins_with(Lineage whole, Lineage part) const;

 private:
  std::vector<Lineage> parents_{Lineage{}};
  std::map<std::tuple<Lineage, LogIndex, uint32_t>, Lineage> children_;
};

// The lineage rides in a chunk of its own, ahead of the real ones.
std::unique_ptr<consensus::Snapshot> with_lineage(Lineage lineage,
                                                  std::unique_ptr<consensus::Snapshot> real);
std::unique_ptr<consensus::Restoration> taking_lineage(
    std::function<void(Lineage)> on_restored, std::unique_ptr<consensus::Restoration> real);

}  // namespace poolkv::sim
