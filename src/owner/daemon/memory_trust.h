#pragma once

#include <filesystem>

#include "pool/pool.h"

namespace poolkv::owner {

// Tells workers whether they may take views without verifying them. The first sign that the pool's
// bytes can change ends that for the rest of this run. See journal/trusting-memory.md.
class MemoryTrust {
 public:
  // `setting` is that of --trust-memory. A poisoned page sets `has_failed`, for the next owner.
  MemoryTrust(const pool::Pool& pool, std::string_view setting, std::filesystem::path edac_folder,
              std::atomic<bool>& has_failed);
  MemoryTrust(const MemoryTrust&) = delete;
  ~MemoryTrust();

  // Reads files, so it is not for the core's lock. For one thread at a time.
  void look_for_failures();
  void withdraw(std::string_view reason) const;

 private:
  std::optional<std::string> reason_for_doubt() const;

  const pool::Pool& pool_;
  const std::filesystem::path edac_folder_;
  uint64_t uncorrected_errors_;
};

// From now on the process withdraws that trust and exits once the kernel has poisoned any page that
// it maps, whoever has touched it. Such a page would kill every worker that came to it.
void exit_at_poisoned_pages();

}  // namespace poolkv::owner
