// An owner's disk: the headers of its index, and the rows with their tails.
#include "base/format_mark.h"
#include "input.h"
#include "owner/disk/index_format.h"
#include "owner/disk/value_io.h"

namespace poolkv::fuzz {
namespace {

using owner::kDiskPageBytes;

constexpr uint32_t kPages = 300;
constexpr uint64_t kLabel = 1;

void try_headers(Input& input) {
  Bytes both;
  for (size_t copy = 0; copy < owner::kHeaderCopies; ++copy) {
    const auto made = input.make<owner::IndexHeader>();
    const bool fits = sizeof(owner::HeaderSeal) + encode_marked(made, kNewestFormat).size() <=
                      owner::kHeaderBytes;
    Bytes header = fits ? encode_header(made) : Bytes();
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

// Mostly with the size of its runs, and with as many tails as those take.
owner::IndexRow any_row(Input& input) {
  owner::DiskRow row{.value = input.make<protocol::Value>()};
  for (int lists = input.byte() % 8; lists >= 0; --lists) {
    for (const owner::PageRun run : input.make<std::vector<owner::PageRun>>()) {
      row.runs.push_back(run);
      row.value.size += run.count * kDiskPageBytes;
    }
  }
  row.value.size -= input.byte();
  const uint32_t first_tail = 1 + input.byte();
  for (uint32_t place = 0; place < owner::tails_for(row.runs.size()); ++place) {
    row.tails.push_back(owner::DiskRowId{first_tail + place});
  }
  return {1, row};
}

owner::RowBytes maybe_damaged(owner::RowBytes bytes, Input& input) {
  if (input.byte() >= 224) {
    input.damage(bytes);
  }
  return bytes;
}

owner::Tails read_tails(const owner::IndexRow& written, Input& input) {
  owner::Tails tails;
  for (size_t place = 0; place < written.row.tails.size(); ++place) {
    const owner::DiskRowId id = written.row.tails[place];
    const owner::RowBytes whole = owner::encode_tail(written, place, kLabel);
    const owner::RowBytes bytes = maybe_damaged(whole, input);
    const auto tail = owner::decode_tail(bytes, id, kLabel);
    POOLKV_CHECK(tail.has_value() == (bytes == whole) && !owner::decode_row(bytes, id, kLabel));
    if (tail) {
      tails[{tail->row, tail->sequence, tail->place}] = {id, *tail};
    }
  }
  return tails;
}

void try_row(Input& input) {
  const owner::IndexRow written = any_row(input);
  const owner::RowBytes whole = owner::encode_row(written, kLabel);
  const owner::RowBytes bytes = maybe_damaged(whole, input);
  const auto decoded = owner::decode_row(bytes, written.row.id, kLabel);
  POOLKV_CHECK(decoded.has_value() == (bytes == whole) &&
               !owner::decode_tail(bytes, written.row.id, kLabel));
  if (decoded) {
    std::vector rows{*decoded};
    join_tails(rows, read_tails(written, input));
    if (is_usable(rows.front().row, kPages)) {
      load(rows.front().row);
    }
  }
}

}  // namespace

void run(Input& input) {
  try_row(input);
  try_headers(input);
}

}  // namespace poolkv::fuzz
