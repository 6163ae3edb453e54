// Says whose disk this is, and the newest format of anything on it. A program reads it before all
// else, so one that is too old refuses the disk, and never takes it for a damaged one.
#pragma once

#include <mutex>

#include "base/format.h"
#include "base/ids.h"
#include "consensus/storage/record_file.h"

namespace poolkv::consensus {

inline constexpr const char* kLabelFile = "label";

// Its encoding never changes.
struct Label {
  static Label of(Format format, std::string master_name, MasterId id);
  Format format() const;

  uint32_t version = 0;
  std::string master_name;
  MasterId id{};
};

// An error unless it is this master's, and of a format that this program reads.
Result<Label> check_label(const Folder& folder, ByteSpan bytes, const std::string& master_name);
Result<> write_label(const Folder& folder, const Label& label);

// The label of an open disk, for any of its threads.
class LabelFile {
 public:
  LabelFile(Folder folder, Label label) : folder_(std::move(folder)), label_(std::move(label)) {}

  MasterId id() const;
  Result<> set_id(MasterId id);
  // Makes the label durably name this format or a later one, before anything of it is written.
  Result<> cover(Format format);

 private:
  Result<> replace(Format format, MasterId id);

  const Folder folder_;
  mutable std::mutex mutex_;
  Label label_;
};

}  // namespace poolkv::consensus
