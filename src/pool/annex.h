// The layout of the index, the lease tables and the mailboxes is frozen, since engines keep their
// clients for long. What an owner has come to share with its workers since then is in this memfd,
// which only the owner can write.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/format.h"
#include "base/sabotage.h"
#include "pool/shared_index_writer.h"
#include "protocol/namespaces.h"

namespace poolkv::pool {

// It grows only at its end. An owner that does not know of a field leaves it zero, so zero must be
// safe.
struct Annex {
  FormatRange formats;  // Of protocol/worker.h.
  bool unused = false;
  std::atomic<uint64_t> fences = 0;   // Of any owner, that this one has heard of.
  std::atomic<Duration> save_wait{};  // For which a save would stand in line now.
  // By the id that a worker was told: the index may still show values that a clear has ended. A
  // name can come back under any id, so this is set for all but the default one.
  std::array<std::atomic<bool>, protocol::kMaxNamespaces> hits_suspended{};
  // For a namespace with a line of its own: one more than its `save_wait`, in milliseconds.
  alignas(64) std::array<std::atomic<uint16_t>, protocol::kMaxNamespaces> own_save_waits{};
  // A bit for each id that such values were saved under.
  std::array<std::atomic<uint64_t>, protocol::kMaxNamespaces / 64> cleared_ids{};
  std::atomic<bool> trusts_memory = false;  // If not, workers verify each view.

  void show_cleared(const ClearedIds& ids) {
    for (size_t word = 0; word < cleared_ids.size(); ++word) {
      cleared_ids[word] = (ids >> word * 64 & ClearedIds(UINT64_MAX)).to_ullong();
    }
    std::fill(hits_suspended.begin() + 1, hits_suspended.end(), ids.any());
  }
  bool may_be_cleared(protocol::NamespaceId of_entry, protocol::NamespaceId of_worker) const {
    if (!enforced(Safeguard::kJudgeHitsByEntry)) {
      of_entry = of_worker;
    }
    return hits_suspended[raw(of_worker)] &&
           (cleared_ids.at(raw(of_entry) / 64) >> raw(of_entry) % 64 & 1) != 0;
  }

  Duration save_wait_of(protocol::NamespaceId id) const {
    const uint16_t own = own_save_waits.at(raw(id));
    return own == 0 ? save_wait.load() : (own - 1) * 1ms;
  }
  void set_own_save_wait(protocol::NamespaceId id, std::optional<Duration> wait) {
    own_save_waits.at(raw(id)) = wait ? std::min<int64_t>(*wait / 1ms + 1, UINT16_MAX) : 0;
  }
};

inline constexpr uint64_t kAnnexBytes = 4 * kKiB;
static_assert(sizeof(Annex) <= kAnnexBytes);

}  // namespace poolkv::pool
