#include "consensus/storage/snapshot_files.h"

#include <pthread.h>

#include "base/check.h"
#include "base/format_mark.h"

namespace poolkv::consensus {
namespace {

constexpr std::string_view kPrefix = "snapshot-";

// A record for each chunk, which is never empty, and an empty one at the end.
uint64_t place_of(GroupId group, uint64_t chunks_before) {
  return uint64_t{raw(group)} << 32 | chunks_before;
}

}  // namespace

std::vector<GroupId> list_snapshots(const Folder& folder) {
  std::vector<GroupId> groups;
  for (const uint64_t number : list_numbered(folder, kPrefix)) {
    groups.push_back(static_cast<GroupId>(number));
  }
  return groups;
}

FolderEntry snapshot_file(const Folder& folder, GroupId group) {
  return folder / (std::string(kPrefix) + std::to_string(raw(group)));
}

bool read_snapshot_file(const Folder& folder, GroupId group,
                        const std::function<bool(ByteSpan)>& add) {
  RecordReader reader(snapshot_file(folder, group));
  for (uint64_t chunks = 0;; ++chunks) {
    const auto chunk = reader.next(place_of(group, chunks));
    if (!chunk || chunk->empty()) {
      return chunk.has_value();
    }
    if (!add(*chunk)) {
      return false;
    }
  }
}

SnapshotFiles::SnapshotFiles(Folder folder, LabelFile& label, DiskEvents events)
    : folder_(std::move(folder)), label_(label), events_(std::move(events)) {
  std::ranges::copy(list_snapshots(folder_), std::inserter(saved_, saved_.end()));
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

uint64_t SnapshotFiles::count() {
  const std::lock_guard lock(mutex_);
  return saved_.size();
}

std::vector<Path> SnapshotFiles::files() {
  const std::lock_guard lock(mutex_);
  std::vector<Path> paths;
  std::ranges::transform(saved_, std::back_inserter(paths),
                         [&](GroupId group) { return snapshot_file(folder_, group).path(); });
  return paths;
}

void SnapshotFiles::save(GroupId group, std::unique_ptr<Snapshot> snapshot) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back({group, std::move(snapshot)});
  changed_.notify_one();
}

std::optional<SaveResult> SnapshotFiles::take_result() {
  const std::lock_guard lock(mutex_);
  if (results_.empty()) {
    return std::nullopt;
  }
  const SaveResult result = results_.front();
  results_.pop_front();
  return result;
}

void SnapshotFiles::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "snapshots");
  const FolderEntry draft = folder_ / "snapshot-new";
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !jobs_.empty(); })) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    const GroupId group = job.group;
    lock.unlock();
    const Result<uint64_t> size = write(std::move(job), draft);
    if (!size) {
      draft.remove();
      events_.on_trouble(size.error());
    }
    lock.lock();
    if (size) {
      saved_.insert(group);
    }
    results_.push_back({.ok = size.ok(), .bytes = size ? *size : 0});
  }
}

Result<uint64_t> SnapshotFiles::write(Job job, const FolderEntry& draft) const {
  draft.remove();
  const Result<Fd> file = open_for_writing(draft);
  if (!file) {
    return file.error();
  }
  uint64_t size = 0;
  Bytes chunk;
  Bytes records;
  bool is_end = false;
  for (uint64_t chunks = 0; !is_end; ++chunks) {
    is_end = !job.snapshot->next(chunk);
    POOLKV_CHECK(is_end || !chunk.empty());
    if (const Result<> covered = chunks == 0 ? label_.cover(format_of(chunk)) : Result<>();
        !covered) {
      return covered.error();
    }
    append_record(place_of(job.group, chunks), is_end ? ByteSpan() : chunk, records);
    if (is_end || records.size() >= 512 * kKiB) {
      // One large sync at the end would hold up the log's.
      Result<> written = write_at(*file, size, records);
      if (!written || !(written = write_back(*file, size, records.size()))) {
        return written.error();
      }
      size += records.size();
      records.clear();
    }
  }
  job.snapshot.reset();
  Result<> result = sync(*file);
  if (!result || !(result = draft.rename_durably_to(snapshot_file(folder_, job.group)))) {
    return result.error();
  }
  return size;
}

}  // namespace poolkv::consensus
