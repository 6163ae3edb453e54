#include "consensus/storage/file_log.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include "base/check.h"
#include "base/format_mark.h"

namespace poolkv::consensus {

namespace {

// The manifest follows every sync of the log, but to sync it too would double their cost. So only a
// power loss can hide damage, and only to what was written this shortly before.
constexpr auto kManifestSyncInterval = 250ms;

// A run begins before a spare segment is ready, and each sync of a file that grows also commits the
// file system's journal. So a log that turns out to be busy leaves that file early.
constexpr uint64_t kMostGrowth = 256 * kKiB;

}  // namespace

SegmentsRead read_segments(const Folder& folder, const Manifest& manifest,
                           const std::function<void(Position, ByteSpan)>& add) {
  Position whole_until = manifest.log_start;
  Position end = whole_until;
  std::vector<std::pair<FolderEntry, uint64_t>> used_bytes;
  std::optional<RecordReader> before_the_gap;
  for (Position position : list_segments(folder)) {
    const bool follows_on = position <= whole_until;
    const FolderEntry segment = segment_file(folder, position);
    RecordReader reader(segment);
    while (const auto record = reader.next_if_readable(position)) {
      add(position, *record);
      if (position <= whole_until) {
        whole_until = std::max(whole_until, position + record->size());
      }
      position += record->size();
      end = std::max(end, position);
    }
    if (const auto used = reader.end_of_records()) {
      used_bytes.emplace_back(segment, *used);
    }
    if (follows_on) {
      before_the_gap = std::move(reader);
    }
  }
  // A page whose write has failed may stay unreadable until a reboot, but nothing needs that one.
  if (before_the_gap && whole_until < manifest.log_end) {
    before_the_gap->give_up_if_unreadable();
  }
  return {whole_until, end, std::move(used_bytes)};
}

FileLog::FileLog(Folder folder, LabelFile& label, DiskEvents events, Fd manifest,
                 std::function<uint64_t()> count_snapshots)
    : folder_(std::move(folder)),
      label_(label),
      events_(std::move(events)),
      manifest_(std::move(manifest)),
      count_snapshots_(std::move(count_snapshots)),
      stock_(folder_),
      start_(read_manifest(folder_).value_or(Manifest{}).log_start),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Position FileLog::read(const std::function<void(Position, ByteSpan)>& add) {
  const Manifest manifest = read_manifest(folder_).value_or(Manifest{});
  const SegmentsRead found = read_segments(folder_, manifest, add);
  // It was whole when the disk was opened. If the disk has failed since, the next start will see.
  POOLKV_CHECK(found.whole_until >= std::max(found.end, manifest.log_end));
  for (const auto& [segment, used] : found.used_bytes) {
    // A failure only wastes room.
    std::ignore = ftruncate(segment.open(O_WRONLY).get(), static_cast<off_t>(used));
  }
  durable_ = written_ = found.end;
  return found.end;
}

void FileLog::trim(Position position) {
  {
    const std::lock_guard lock(mutex_);
    start_ = std::max(start_, std::min(position, durable()));
    is_trimmed_ = true;
  }
  changed_.notify_one();
}

void FileLog::append(Bytes bytes) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(bytes));
  }
  changed_.notify_one();
}

void FileLog::run(const std::stop_token& stop) {
  using std::chrono::steady_clock;
  pthread_setname_np(pthread_self(), "log");
  std::vector<Bytes> appends;
  std::optional<steady_clock::time_point> sync_due;
  const auto has_work = [&] { return !queue_.empty() || is_trimmed_; };
  std::unique_lock lock(mutex_);
  while (sync_due ? (changed_.wait_until(lock, stop, *sync_due, has_work), true)
                  : changed_.wait(lock, stop, has_work)) {
    appends.swap(queue_);
    is_trimmed_ = false;
    const Position start = start_;
    lock.unlock();
    if (!appends.empty() && !write_durably(appends, stop)) {
      return;
    }
    const auto now = steady_clock::now();
    sync_due = sync_due.value_or(now + kManifestSyncInterval);
    const bool syncs = now >= *sync_due || stop.stop_requested();
    const Result<> updated = update_manifest(start, syncs);
    if (!updated) {
      events_.on_trouble(updated.error());
    }
    if (syncs) {
      const bool tries_again = !updated && !stop.stop_requested();
      sync_due = tries_again ? std::optional(now + kManifestSyncInterval) : std::nullopt;
    }
    appends.clear();
    lock.lock();
  }
}

bool FileLog::write_durably(const std::vector<Bytes>& appends, const std::stop_token& stop) {
  Position end = written_;
  Format format = kOldestFormat;
  records_.clear();
  for (const Bytes& bytes : appends) {
    append_record(end, bytes, records_);
    end += bytes.size();
    format = std::max(format, format_of(bytes));
  }
  // After a failed sync the pages are gone, so they are written again too.
  for (Result<> written; !(written = label_.cover(format)) || !(written = write(records_));) {
    events_.on_trouble(written.error());
    if (stop.stop_requested()) {
      return false;
    }
    std::this_thread::sleep_for(200ms);
  }
  written_ = end;
  return true;
}

// Nobody is told of a record before the manifest has it, and no segment goes before it has lost it.
Result<> FileLog::update_manifest(Position start, bool durably) {
  Result<> result = write_manifest(manifest_, {start, written_, count_snapshots_()});
  if (result && durable_.exchange(written_) != written_) {
    events_.on_headway();
  }
  if (result && durably && (result = sync(manifest_))) {
    stock_.trim(start);
  }
  return result;
}

bool FileLog::needs_new_segment(size_t bytes) {
  const bool is_due = (offset_ > 0 && offset_ + bytes > kSegmentBytes) ||
                      (!is_segment_prewritten_ && offset_ >= kMostGrowth && stock_.has_spare());
  // A deleted folder takes no new file, and its master is to go on voting: see folder_watch.h.
  return !segment_ || (is_due && !folder_.is_deleted());
}

Result<> FileLog::write(ByteSpan records) {
  if (needs_new_segment(records.size())) {
    segment_ = Fd();  // A try that fails may have named the next one already.
    is_segment_prewritten_ = stock_.has_spare();
    Result<Fd> next = stock_.begin_segment(written_);
    if (!next) {
      return next.error();
    }
    segment_ = std::move(*next);
    offset_ = 0;
  }
  Result<> result = write_at(segment_, offset_, records);
  if (result && (result = sync(segment_))) {
    offset_ += records.size();
  }
  return result;
}

}  // namespace poolkv::consensus
