#include "consensus/storage/manifest.h"

#include "base/codec.h"

namespace poolkv::consensus {

std::optional<Manifest> read_manifest(const Folder& folder) {
  RecordReader reader(folder / kManifestFile);
  const std::optional<ByteSpan> record = reader.next(0);
  return record ? decode<Manifest>(*record) : std::nullopt;
}

Result<> write_manifest(const Fd& file, const Manifest& manifest) {
  Bytes record;
  append_record(0, encode(manifest), record);
  return write_at(file, 0, record);
}

}  // namespace poolkv::consensus
