// An owner's disk: the headers of its index, and the rows.
#include "input.h"
#include "owner/disk/index_format.h"
#include "owner/disk/value_io.h"

namespace poolkv::fuzz {
namespace {

using owner::kDiskPageBytes;

constexpr uint32_t kPages = 300;

void try_headers(Input& input) {
  Bytes both;
  for (size_t copy = 0; copy < owner::kHeaderCopies; ++copy) {
    Bytes header = encode_header(input.make<owner::IndexHeader>());
    if (input.byte() >= 128) {
      input.damage(header);
    }
    header.resize(owner::kHeaderBytes);
    both.insert(both.end(), header.begin(), header.end());
  }
  if (const auto chosen = owner::choose_header(both)) {
    POOLKV_CHECK(chosen->copy < owner::kHeaderCopies);
  }
}

// What the drive would do with a row that it believes.
void load(const owner::DiskRow& row) {
  Bytes pool(row.value.size);
  const Bytes disk(kPages * kDiskPageBytes);
  owner::ValueIo value({}, row, pool);
  for (size_t piece = 0; piece < value.pieces(); ++piece) {
    const auto [first, count] = value.pages_of(piece);
    POOLKV_CHECK(first + count <= kPages && count <= owner::kPiecePages);
    value.copy_to_pool(piece,
                       ByteSpan(disk).subspan(first * kDiskPageBytes, count * kDiskPageBytes));
  }
}

void try_row(Input& input) {
  owner::DiskRow row{.value = input.make<protocol::Value>()};
  for (const owner::PageRun run : input.make<std::vector<owner::PageRun>>()) {
    row.runs.push_back(run);
    row.value.size += run.count * kDiskPageBytes;
  }
  row.value.size -= input.byte();
  row.tails.resize(owner::tails_for(row.runs.size()));
  const owner::RowBytes whole = owner::encode_row({1, row}, 1);
  owner::RowBytes bytes = whole;
  if (input.byte() >= 192) {
    input.damage(bytes);
  }
  if (const auto decoded = owner::decode_row(bytes, row.id, 1)) {
    POOLKV_CHECK(bytes == whole);
    const auto is_within = [](owner::PageRun run) {
      return uint64_t{run.first} + run.count <= kPages;
    };
    // As the index does, before it believes a row.
    if (decoded->row.is_whole() && std::ranges::all_of(decoded->row.runs, is_within)) {
      load(decoded->row);
    }
  }
  POOLKV_CHECK(!owner::decode_tail(bytes, row.id, 1));
}

}  // namespace

void run(Input& input) {
  try_row(input);
  try_headers(input);
}

}  // namespace poolkv::fuzz
