// Whatever a record holds, and whatever its neighbours hold, the table gives it back unchanged.
#include <gtest/gtest.h>

#include <map>

#include "base/format_mark.h"
#include "base/random.h"
#include "master/core/shard_state/shard_snapshot.h"
#include "master/core/shard_state/snapshot_pieces.h"
#include "newest_format.h"

namespace poolkv::master {
namespace {

using protocol::Record;
using RecordModel = std::map<Digest, Bytes>;  // Encoded, so that every field is compared.

// Its numbers are mostly small, but one in `rarity` has any range of bits, or all of them.
class RecordMaker {
 public:
  explicit RecordMaker(uint64_t rarity) : rarity_(rarity), random_(rarity) {}

  Digest key() {
    if (keys_.empty() || random_.below(2) == 0) {
      keys_.push_back({random_.next(), random_.next()});
    } else if (Digest near = keys_.back(); random_.below(50) == 0) {
      (random_.below(2) == 0 ? near.high : near.low) ^= uint64_t{1} << random_.below(64);
      keys_.push_back(near);
      return near;
    }
    return keys_[random_.below(keys_.size())];
  }

  Record record() {
    Record record{{key(), {number<Incarnation>(), number<uint64_t>()}, number<uint32_t>()}};
    record.value.checksum = {number<uint32_t>(), number<uint32_t>(), is_rare()};
    std::ranges::generate(record.holders, [&] { return number<Incarnation>(); });
    record.pinned = is_rare();
    std::ranges::generate(record.generation->bytes, [&] { return number<uint8_t>(); });
    record.last_use = number<protocol::LastUse>();
    return record;
  }

  bool one_in(uint64_t count) { return random_.below(count) == 0; }

 private:
  bool is_rare() { return one_in(rarity_); }

  template <class T>
  T number() {
    const uint64_t range = random_.next() >> random_.below(64) << random_.below(64);
    return static_cast<T>(!is_rare() ? random_.below(4) : one_in(4) ? UINT64_MAX : range);
  }

  uint64_t rarity_;
  Random random_;
  std::vector<Digest> keys_;
};

RecordModel contents_of(const RecordTable& table) {
  RecordModel contents;
  for (size_t page = 0; page < table.page_count(); ++page) {
    for (const Record& record : table.page(page)) {
      EXPECT_TRUE(contents.emplace(record.value.key, encode(record)).second);
    }
  }
  return contents;
}

void change_both(RecordMaker& maker, RecordTable& table, RecordModel& model) {
  const Record record = maker.record();
  const Digest& key = record.value.key;
  const std::optional found = table.contains(key) ? table.find(key) : table.find_cleared(key);
  ASSERT_EQ(found ? encode(*found) : Bytes(), model.contains(key) ? model[key] : Bytes());
  if (maker.one_in(3)) {
    table.erase(key);
    model.erase(key);
  } else {
    table.put(record);
    model[key] = encode(record);
  }
}

TEST(PackedRecords, AgreeWithAMapAcrossSnapshotsThatAreReadDuringChanges) {
  for (const uint64_t rarity : {1, 30, 3000}) {
    RecordMaker maker(rarity);
    RecordTable table;
    RecordModel model;
    for (int round = 0; round < 5; ++round) {
      for (int step = 0; step < 4000; ++step) {
        change_both(maker, table, model);
      }
      const RecordModel then = model;
      const auto frozen = table.freeze();
      RecordTable restored = RecordTable::blank();
      while (const std::optional<PackedPage> page = frozen->next_page()) {
        ASSERT_TRUE(page->is_valid());
        restored.append_page(RecordPage::make(*page));
        for (int step = 0; step < 40; ++step) {
          change_both(maker, table, model);
        }
      }
      ASSERT_EQ(contents_of(table), model);
      table = std::move(restored);
      model = then;
      ASSERT_EQ(contents_of(table), model);
      ASSERT_EQ(table.size(), model.size());
    }
  }
}

Record usual_record(uint64_t number) {
  const auto owner = [&](uint64_t salt) { return Incarnation(1 + scramble(number + salt) % 600); };
  const Digest key{scramble(number), scramble(~number)};
  return {{key, {owner(0), number + 1}, kMiB, {1, 2}}, {owner(0), owner(1'000'000)}};
}

TEST(PackedRecords, ARowKeepsOnlyTheBitsThatDiffer) {
  std::vector<Record> records;
  for (uint64_t number = 0; number < 64; ++number) {
    records.push_back(usual_record(number));
  }
  // The key's field has 32 bits, three owners 10 each, and the sequence 7.
  EXPECT_EQ(RecordLayout::of(records).row_bytes(), 18 + 9);
  records[5].holders[1] = protocol::kVacancy;
  EXPECT_EQ(RecordLayout::of(records).row_bytes(), 18 + 9);
}

TEST(PackedRecords, APageNarrowsAgainOnceAnOddRecordHasGone) {
  RecordTable table;
  const auto row_bytes = [&] { return table.freeze()->next_page()->layout.row_bytes(); };
  table.put(usual_record(0));
  table.put(usual_record(1));
  const size_t usual = row_bytes();
  Record odd = usual_record(1);
  odd.value.id.sequence = UINT64_MAX;
  table.put(odd);
  ASSERT_GT(row_bytes(), usual);
  for (int put = 0; put < 5000; ++put) {
    table.put(usual_record(1));
  }
  EXPECT_EQ(row_bytes(), usual);
}

// Snapshots hold rows, and the record of the formats sees them only as bytes.
TEST(PackedRecords, RowsOfFormat13NeverChange) {
  const Record first{{{0x0807060504030201, 0xbbaa0a09'00000100}, {Incarnation{1}, 0}, 0, {}}};
  const Record second{
      .value = {{0x0807060504030201, 0xbbaa0a09'00000f00},
                {Incarnation{2}, 0x1'00000005},
                3 * kMiB,
                {0x0e0d0c0b, 0x1211100f, true}},
      .holders = {Incarnation{2}, protocol::kVacancy, Incarnation{6}, Incarnation{1}},
      .pinned = true,
      .generation = protocol::NamespaceGeneration::of(protocol::NamespaceId{1}, 0),
      .last_use = protocol::LastUse{0x50}};
  const auto page = RecordPage::make(std::array{first, second}, {});
  EXPECT_EQ(page->layout().shifts, (std::array<uint8_t, 11>{9, 0, 0, 0, 20, 1, 0, 1, 0, 0, 4}));
  EXPECT_EQ(page->layout().widths, (std::array<uint8_t, 11>{3, 2, 3, 1, 2, 1, 1, 2, 2, 3, 3}));
  EXPECT_EQ(page->tag(1), 0xbbaa);
  const std::array<uint8_t, 21> row{1,  2,  3,  4,  5,  6,  7,  8,    9,    10,  11,
                                    12, 13, 14, 15, 16, 17, 18, 0xb7, 0x6f, 0x5f};
  EXPECT_TRUE(std::ranges::equal(page->row(1), std::as_bytes(std::span(row))));
}

std::vector<Bytes> chunks_of(ShardState& state) {
  std::vector<Bytes> chunks;
  ShardSnapshot snapshot(state);
  for (Bytes chunk; snapshot.next(chunk);) {
    chunks.push_back(chunk);
  }
  return chunks;
}

TEST(PackedRecords, ASnapshotPacksOnlyInFormat13AndOpensInEach) {
  for (const Format format : {Format::k10, Format::k11, Format::k12, Format::k13}) {
    ShardState state;
    state.apply(LogIndex{1}, Roster{.version = LogIndex{1}, .format = format});
    for (uint64_t number = 0; number < 5000; ++number) {
      Record record = usual_record(number);
      record.value.checksum.ieee = format >= Format::k12 ? 2 : 0;
      state.apply(LogIndex{2}, protocol::Put{record.value, record.holders, number % 100 == 0});
    }
    ShardState restored;
    ShardRestoration restoration([&](ShardState& taken) { restored = std::move(taken); });
    size_t packed_pages = 0;
    for (const Bytes& chunk : chunks_of(state)) {
      ASSERT_EQ(format_of(chunk), format);
      ASSERT_TRUE(restoration.add(chunk));
      ASSERT_TRUE(decode_each_marked<Piece>(chunk, [&](const Piece& piece) {
        packed_pages += std::holds_alternative<PackedPage>(piece) ? 1 : 0;
      }));
    }
    ASSERT_TRUE(restoration.finish());
    EXPECT_EQ(packed_pages, format == Format::k13 ? state.records().page_count() : 0);
    EXPECT_EQ(restored.values(), 5000);
    EXPECT_EQ(contents_of(restored.records()), contents_of(state.records()));
    EXPECT_EQ(restored.copies(), state.copies());
    EXPECT_EQ(restored.holdings().of(Incarnation{7}), state.holdings().of(Incarnation{7}));
    EXPECT_EQ(chunks_of(restored), chunks_of(state));
  }
}

TEST(PackedRecords, APageThatMakesNoSenseIsRefused) {
  const auto is_taken = [](const PackedPage& page) {
    return ShardRestoration([](ShardState&) {}).add(encode_marked(Piece(page), Format::k13));
  };
  PackedPage page{.tags = {1}, .rows = Bytes(18)};
  EXPECT_TRUE(is_taken(page));
  page.tags.push_back(2);
  EXPECT_FALSE(is_taken(page));
  page = {.layout = {.shifts = {30}, .widths = {3}}};
  EXPECT_FALSE(is_taken(page));
}

}  // namespace
}  // namespace poolkv::master
