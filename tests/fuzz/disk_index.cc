// An owner's disk: the header of its index, and the rows.
#include "input.h"
#include "owner/disk/operation.h"

namespace poolkv::fuzz {
namespace {

constexpr uint64_t kPages = 300;

// What the drive would do with a row that it believes.
void load(const owner::IndexRow& row) {
  Bytes pool(row.entry.value.size);
  const Bytes disk(kPages * owner::kDiskPageBytes);
  owner::PieceQueue queue;
  queue.add(std::make_shared<owner::Operation>(owner::DiskOpId{}, row, pool));
  while (!queue.empty()) {
    for (const auto& [operation, offset, pages] : queue.take().pieces) {
      operation->copy_to_pool(offset, ByteSpan(disk).subspan(pages.first * owner::kDiskPageBytes,
                                                             pages.count * owner::kDiskPageBytes));
    }
  }
}

Bytes mostly(Bytes bytes, Input& input) {
  const uint8_t choice = input.byte();
  if (choice == 255) {
    input.damage(bytes);
  } else if (choice == 254) {
    bytes.resize(input.byte());
  }
  return bytes;
}

}  // namespace

void run(Input& input) {
  (void)owner::decode_header(mostly(encode_header(input.make<owner::IndexHeader>()), input));
  owner::IndexRow row{input.make<uint64_t>(), {.value = input.make<protocol::Value>()}};
  for (const owner::PageRun run : input.make<std::vector<owner::PageRun>>()) {
    row.entry.runs.push_back(run);
    row.entry.value.size += run.count * owner::kDiskPageBytes;
  }
  row.entry.value.size -= input.byte();
  if (const auto decoded = owner::decode_row(mostly(encode_row(row), input), SlotId{}, kPages)) {
    load(*decoded);
  }
}

}  // namespace poolkv::fuzz
