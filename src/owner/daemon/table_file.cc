#include "owner/daemon/table_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include "pool/shared_index_writer.h"

namespace poolkv::owner {

// It needs no seals, since no worker gets it.
Result<TableFile> TableFile::create(uint64_t pool_bytes) {
  return open(Fd(memfd_create("poolkv-table", MFD_CLOEXEC)), pool_bytes);
}

Result<TableFile> TableFile::open(Fd file, uint64_t pool_bytes) {
  const uint64_t bytes = std::max(
      pool::size_of(file), kLastWordsBytes + CopyTable::bytes_for(pool::slot_limit(pool_bytes)));
  if (ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) {
    return errno_error("cannot create the table of copies");
  }
  Result<pool::Mapping> mapping = pool::Mapping::of(file, bytes, pool::Access::kReadWrite);
  if (!mapping) {
    return mapping.error();
  }
  return TableFile({std::move(file), *std::move(mapping)});
}

}  // namespace poolkv::owner
