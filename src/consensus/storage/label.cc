#include "consensus/storage/label.h"

#include "base/codec.h"

namespace poolkv::consensus {
namespace {

// Release 0.1 numbered its disks' formats apart from its messages'.
constexpr uint32_t kVersionOfFormat10 = 7;

bool is_readable(uint32_t version) {
  const Format format = Label{version}.format();
  return is_spoken(format) && Label::of(format, {}, {}).version == version;
}

}  // namespace

Label Label::of(Format format, std::string master_name, MasterId id) {
  return {format == Format::k10 ? kVersionOfFormat10 : raw(format), std::move(master_name), id};
}

Format Label::format() const {
  return version == kVersionOfFormat10 ? Format::k10 : static_cast<Format>(version);
}

Result<Label> check_label(const Folder& folder, ByteSpan bytes, const std::string& master_name) {
  const uint32_t version = decode_first<uint32_t>(bytes).value_or(0);
  const std::optional<Label> label = decode<Label>(bytes);
  if (!is_readable(version) || !label) {
    return Error{ErrorCode::kInvalidArgument,
                 folder.path().string() + " has format " + std::to_string(version) +
                     ", and this program reads only format " + to_string(kOldestFormat) + " to " +
                     to_string(kNewestFormat) +
                     "; run the release that wrote it, or the one after"};
  }
  if (label->master_name != master_name) {
    return Error{ErrorCode::kInvalidArgument, folder.path().string() + " belongs to the master '" +
                                                  label->master_name +
                                                  "'; give this one a data folder of its own"};
  }
  return *label;
}

Result<> write_label(const Folder& folder, const Label& label) {
  return replace_file(folder / kLabelFile, encode(label));
}

MasterId LabelFile::id() const {
  const std::lock_guard lock(mutex_);
  return label_.id;
}

Result<> LabelFile::set_id(MasterId id) {
  const std::lock_guard lock(mutex_);
  return replace(label_.format(), id);
}

Result<> LabelFile::cover(Format format) {
  const std::lock_guard lock(mutex_);
  return format > label_.format() ? replace(format, label_.id) : Result<>();
}

Result<> LabelFile::replace(Format format, MasterId id) {
  const Label label = Label::of(format, label_.master_name, id);
  Result<> written = write_label(folder_, label);
  if (written) {
    label_ = label;
  }
  return written;
}

}  // namespace poolkv::consensus
