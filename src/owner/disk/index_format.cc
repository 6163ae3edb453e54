#include "owner/disk/index_format.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"

namespace poolkv::owner {
namespace {

using Checksum = uint32_t;

struct StoredRow {
  uint64_t sequence = 0;
  protocol::Value value;
  std::array<PageRun, kMostRunsPerValue> runs{};  // The unused ones are empty.
};

template <class T>
Bytes seal(const T& fields, size_t size) {
  Bytes bytes(sizeof(Checksum));
  encode(fields, bytes);
  POOLKV_CHECK(bytes.size() <= size);
  bytes.resize(size);
  const Checksum checksum = crc32c(ByteSpan(bytes).subspan(sizeof checksum));
  std::memcpy(bytes.data(), &checksum, sizeof checksum);
  return bytes;
}

template <class T>
std::optional<T> unseal(ByteSpan bytes) {
  Decoder decoder(bytes);
  Checksum checksum = 0;
  T fields;
  if (decoder.read(checksum) && checksum == crc32c(bytes.subspan(sizeof checksum)) &&
      decoder.read(fields)) {
    return fields;
  }
  return std::nullopt;
}

}  // namespace

Bytes encode_header(const IndexHeader& header) {
  return seal(header, kIndexHeaderBytes);
}

std::optional<IndexHeader> decode_header(ByteSpan bytes) {
  return unseal<IndexHeader>(bytes);
}

Bytes encode_row(const IndexRow& row) {
  POOLKV_CHECK(row.entry.runs.size() <= kMostRunsPerValue);
  StoredRow stored{row.sequence, row.entry.value};
  std::ranges::copy(row.entry.runs, stored.runs.begin());
  return seal(stored, kIndexRowBytes);
}

std::optional<IndexRow> decode_row(ByteSpan bytes, SlotId row, uint64_t pages) {
  const std::optional<StoredRow> stored = unseal<StoredRow>(bytes);
  if (!stored) {
    return std::nullopt;
  }
  IndexRow decoded{stored->sequence, {row, stored->value}};
  uint64_t room = 0;
  for (const PageRun& run : stored->runs) {
    if (uint64_t{run.first} + run.count > pages) {
      return std::nullopt;
    }
    if (run.count > 0) {
      decoded.entry.runs.push_back(run);
      room += run.count * kDiskPageBytes;
    }
  }
  if (room < stored->value.size || room - stored->value.size >= kDiskPageBytes) {
    return std::nullopt;
  }
  return decoded;
}

}  // namespace poolkv::owner
