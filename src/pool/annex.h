// The layout of the index, the lease tables and the mailboxes is frozen, since engines keep their
// clients for long. What an owner has come to share with its workers since then is in this memfd,
// which only the owner can write.
#pragma once

#include <array>
#include <atomic>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/format.h"
#include "protocol/namespaces.h"

namespace poolkv::pool {

// It grows only at its end. An owner that does not know of a field leaves it zero, so zero must be
// safe.
struct Annex {
  FormatRange formats;                      // Of protocol/worker.h.
  std::atomic<bool> trusts_memory = false;  // If not, workers verify each view.
  std::atomic<uint64_t> fences = 0;         // Of any owner, that this one has heard of.
  std::atomic<Duration> save_wait{};        // For which a save would stand in line now.
  // By namespace: the index may still show values that a clear has ended, so ask the owner.
  std::array<std::atomic<bool>, protocol::kMaxNamespaces> hits_suspended{};
};

inline constexpr uint64_t kAnnexBytes = 4 * kKiB;
static_assert(sizeof(Annex) <= kAnnexBytes);

// Stands in for that of an owner of release 0.1, which has none.
inline constexpr Annex kNoAnnex{.formats = {Format::k10, Format::k10}};

}  // namespace poolkv::pool
