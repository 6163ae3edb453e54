#include "scratch_drive.h"

#include <fstream>
#include <random>

#include "base/checksum.h"

namespace poolkv::owner {

ScratchDrive::ScratchDrive() : pool_(size_t{2} * kHalf) {
  std::string name = testing::TempDir() + "poolkv-disk-XXXXXX";
  root_ = mkdtemp(name.data());
  options_ = {root_ / "disk", "owner-1", 16 * kMiB};
  std::generate_n(pool_.begin(), kHalf,
                  [random = std::minstd_rand()]() mutable { return std::byte(random()); });
}

ScratchDrive::~ScratchDrive() {
  drive_.reset();
  std::filesystem::remove_all(root_);
}

std::optional<DiskContents> ScratchDrive::open() {
  drive_ = *FileDrive::create(options_);
  drive_->open();
  drive_->start(*this);
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return opened_.has_value(); });
  return *std::exchange(opened_, std::nullopt);
}

DiskContents ScratchDrive::open_and_sync() {
  DiskContents contents = open().value();
  EXPECT_EQ(sync(), DiskResult::kDone);
  return contents;
}

std::vector<uint32_t> ScratchDrive::rows_found() {
  std::vector<uint32_t> ids;
  for (const DiskRow& row : open_and_sync().rows) {
    ids.push_back(raw(row.id));
  }
  return ids;
}

DiskRow ScratchDrive::row_of(uint32_t id, Extent from, const PageRuns& runs) {
  return {.id = DiskRowId{id},
          .value = {{id, id}, {Incarnation{1}, id}, from.size, Checksum::of(pool_bytes(from))},
          .runs = runs};
}

DiskResult ScratchDrive::write(DiskRow& row, Extent from) {
  drive_->write({}, row, from);
  const DiskCompletion completion = await({});
  row.hash = completion.hash;
  return completion.result;
}

void ScratchDrive::write_page(uint32_t row, uint32_t page) {
  DiskRow made = row_of(row, {0, 100}, {{page, 1}});
  EXPECT_EQ(write(made, {0, 100}), DiskResult::kDone);
}

DiskResult ScratchDrive::read(const DiskRow& row, std::optional<Extent> into) {
  drive_->read({}, row, into);
  return await({}).result;
}

DiskResult ScratchDrive::sync(const DiskLabel& label) {
  drive_->sync({}, label);
  return await({}).result;
}

DiskCompletion ScratchDrive::await(DiskOpId id) {
  drive_->flush();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return ended_.contains(id); });
  return ended_.extract(id).mapped();
}

std::string ScratchDrive::contents_of(DiskFile file) const {
  std::ostringstream text;
  text << std::ifstream(path_of(file)).rdbuf();
  return text.str();
}

void ScratchDrive::overwrite(DiskFile file, uint64_t offset, std::string_view bytes) const {
  std::fstream(path_of(file)).seekp(static_cast<std::streamoff>(offset)) << bytes;
}

MutableByteSpan ScratchDrive::pool_bytes(Extent extent) {
  return std::span(pool_).subspan(extent.offset, extent.size);
}

void ScratchDrive::on_disk_refused(const Error& error) {
  refusal_ = error.message;
  on_disk_opened({}, std::nullopt);
}

void ScratchDrive::on_disk_opened(DriveId /*drive*/, std::optional<DiskContents> contents) {
  const std::lock_guard lock(mutex_);
  opened_.emplace(std::move(contents));
  changed_.notify_all();
}

void ScratchDrive::on_disk_done(DriveId /*drive*/, std::span<const DiskCompletion> completions) {
  const std::lock_guard lock(mutex_);
  for (const DiskCompletion& completion : completions) {
    EXPECT_TRUE(ended_.emplace(completion.id, completion).second);
  }
  changed_.notify_all();
}

}  // namespace poolkv::owner
