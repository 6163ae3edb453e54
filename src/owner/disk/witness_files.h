// Keeps an owner's witness record, in two files that are overwritten in place. Writes go to one
// until it has been synced, and then to the other. So a power cut tears at most one, and takes
// about a second's news. A crash takes only what the thread has yet to be given.
#pragma once

#include <filesystem>
#include <memory>

#include "base/system.h"
#include "owner/core/masters/witness_record.h"

namespace poolkv::owner {

// What each file has, behind its size and checksum.
struct StoredWitnessRecord {
  uint64_t number = 0;  // The later has the greater.
  WitnessRecord record;
};

class WitnessFiles {
 public:
  // Fails only for an unfit folder, since a full system disk must keep no owner from its values.
  // A file that is damaged counts as empty, as both do if `is_fresh`.
  static Result<std::unique_ptr<WitnessFiles>> open(const std::filesystem::path& folder,
                                                    const std::string& owner_name, bool is_fresh);
  ~WitnessFiles();

  const WitnessRecord& found() const { return found_; }
  // Neither this nor the destructor waits for the device, which may hang.
  void keep(WitnessRecord record);
  void await_written();  // Before the process ends. For a second at most.

 private:
  class Writer;

  WitnessFiles(WitnessRecord found, std::shared_ptr<Writer> writer)
      : found_(std::move(found)), writer_(std::move(writer)) {}

  const WitnessRecord found_;
  const std::shared_ptr<Writer> writer_;  // Shared with its thread.
};

}  // namespace poolkv::owner
