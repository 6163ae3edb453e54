#include "owner/disk/drive_threads.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <thread>

#include "service/units.h"

namespace poolkv::owner {
namespace {

// Each has one system call under way. A drive needs that many to reach its rate with small values.
constexpr size_t kReaders = 16;
// Few, since reads queue behind them inside the drive.
constexpr size_t kWriters = 4;
// How much a power loss may cost in hits. No promise depends on a sync.
constexpr Duration kSyncInterval = 1s;
constexpr Duration kStopTimeout = 3s;
constexpr Duration kComplaintInterval = 10s;

constexpr size_t kBufferBytes = kBatchPages * kDiskPageBytes;

// In huge pages if the host has any, since the drive then takes a buffer as one segment.
struct alignas(2 * kMiB) Buffers {
  Buffers() { madvise(this, sizeof *this, MADV_HUGEPAGE); }

  std::array<std::array<std::byte, kBufferBytes>, kReaders + kWriters> of_thread;
};

MutableByteSpan part_of(MutableByteSpan buffer, const Batch& batch, PageRun pages) {
  if (pages.count == 0) {
    return {};
  }
  return buffer.subspan((pages.first - batch.pages.first) * kDiskPageBytes,
                        pages.count * kDiskPageBytes);
}

}  // namespace

void DriveThreads::start(protocol::FleetId fleet) {
  const std::lock_guard lock(mutex_);
  is_running_ = true;
  std::thread([self = shared_from_this(), fleet] {
    pthread_setname_np(pthread_self(), "disk");
    self->keep(fleet);
    const std::lock_guard lock(self->mutex_);
    self->is_running_ = false;
    self->stage_changed_.notify_all();
  }).detach();
}

void DriveThreads::submit(Kind kind, DiskOpId id, const DiskEntry& entry, MutableByteSpan in_pool) {
  Lane& lane = kind == Kind::kWrite ? writes_ : reads_;
  std::unique_lock lock(mutex_);
  sequence_ += kind == Kind::kWrite ? 1 : 0;
  const auto operation = std::make_shared<Operation>(id, IndexRow{sequence_, entry}, in_pool);
  operations_[id] = operation;
  const bool was_empty = lane.pieces.empty();
  lane.pieces.add(operation);
  lock.unlock();
  // The caller holds the core's lock, so it wakes one thread at most, and that wakes the next.
  if (was_empty) {
    lane.has_work.notify_one();
  }
}

void DriveThreads::abandon(DiskOpId id) {
  const std::lock_guard lock(mutex_);
  if (const auto found = operations_.find(id); found != operations_.end()) {
    found->second->abandon();
  }
}

void DriveThreads::stop() {
  std::unique_lock lock(mutex_);
  if (std::exchange(is_stopping_, true)) {
    return;
  }
  reads_.has_work.notify_all();
  writes_.has_work.notify_all();
  stage_changed_.notify_all();
  const bool has_ended = stage_changed_.wait_for(lock, kStopTimeout, [&] { return !is_running_; });
  for (const auto& [id, operation] : operations_) {
    operation->abandon();
  }
  lock.unlock();
  if (!has_ended) {
    spdlog::warn("the disk at {} does not answer; stopping without it", options_.folder.string());
  }
  const std::lock_guard events_have_ended(host_mutex_);
  host_ = nullptr;
}

// The keeper.

void DriveThreads::keep(protocol::FleetId fleet) {
  const Result<DiskFiles> files = DiskFiles::open(options_, fleet);
  if (!files) {
    unless_stopped([&] {
      spdlog::error("running without the disk at {}: {}", options_.folder.string(),
                    files.error().message);
      host_->on_disk_opened(std::nullopt);
    });
    return;
  }
  announce(*files);
  serve(*files);
  succeeded(files->sync());
}

void DriveThreads::announce(const DiskFiles& files) {
  std::vector<IndexRow> rows = files.read_rows();
  {
    const std::lock_guard lock(mutex_);
    sequence_ = rows.empty() ? 0 : rows.front().sequence;
  }
  std::vector<DiskEntry> entries;
  entries.reserve(rows.size());
  for (IndexRow& row : rows) {
    entries.push_back(std::move(row.entry));
  }
  unless_stopped([&] {
    for (const std::string& warning : files.warnings()) {
      spdlog::warn("the disk at {}: {}", options_.folder.string(), warning);
    }
    spdlog::info("opened a disk of {} at {}, whose index names {} copies",
                 service::format_size(options_.bytes), options_.folder.string(), entries.size());
    host_->on_disk_opened(std::move(entries));
  });
}

void DriveThreads::serve(const DiskFiles& files) {
  const auto buffers = std::make_unique<Buffers>();
  std::vector<std::jthread> threads;
  for (const MutableByteSpan buffer : buffers->of_thread) {
    const auto work =
        threads.size() < kReaders ? &DriveThreads::read_batches : &DriveThreads::write_batches;
    threads.emplace_back(work, this, std::cref(files), buffer);
  }
  sync_until_stopped(files);
}

void DriveThreads::sync_until_stopped(const DiskFiles& files) {
  std::unique_lock lock(mutex_);
  while (!stage_changed_.wait_for(lock, kSyncInterval, [&] { return is_stopping_; })) {
    lock.unlock();
    if (needs_sync_.exchange(false)) {
      succeeded(files.sync());
    }
    lock.lock();
  }
}

// The readers and the writers.

std::optional<Batch> DriveThreads::next_batch(Lane& lane) {
  std::unique_lock lock(mutex_);
  lane.has_work.wait(lock, [&] { return is_stopping_ || !lane.pieces.empty(); });
  if (is_stopping_) {
    return std::nullopt;
  }
  Batch batch = lane.pieces.take();
  const bool has_more = !lane.pieces.empty();
  lock.unlock();
  if (has_more) {
    lane.has_work.notify_one();
  }
  return batch;
}

void DriveThreads::read_batches(const DiskFiles& files, MutableByteSpan buffer) {
  pthread_setname_np(pthread_self(), "disk-reader");
  while (const std::optional<Batch> batch = next_batch(reads_)) {
    const bool was_read =
        succeeded(files.read_pages(batch->pages.first, part_of(buffer, *batch, batch->pages)));
    std::vector<DiskCompletion> completions;
    for (const auto& [operation, offset, pages] : batch->pieces) {
      if (was_read) {
        operation->copy_to_pool(offset, part_of(buffer, *batch, pages));
      } else {
        operation->fail();
      }
      if (operation->end_piece()) {
        completions.push_back({operation->id(), operation->result()});
      }
    }
    complete(completions);
  }
}

void DriveThreads::write_batches(const DiskFiles& files, MutableByteSpan buffer) {
  pthread_setname_np(pthread_self(), "disk-writer");
  while (const std::optional<Batch> batch = next_batch(writes_)) {
    for (const auto& [operation, offset, pages] : batch->pieces) {
      operation->copy_from_pool(offset, part_of(buffer, *batch, pages));
    }
    const bool was_written =
        succeeded(files.write_pages(batch->pages.first, part_of(buffer, *batch, batch->pages)));
    std::vector<DiskCompletion> completions;
    for (const Piece& piece : batch->pieces) {
      Operation& operation = *piece.operation;
      if (!was_written) {
        operation.fail();
      }
      if (operation.end_piece()) {
        if (operation.result() == DiskResult::kDone &&
            !succeeded(files.write_row(operation.row()))) {
          operation.fail();
        }
        completions.push_back({operation.id(), operation.result()});
      }
    }
    needs_sync_ = true;
    complete(completions);
  }
}

void DriveThreads::complete(const std::vector<DiskCompletion>& completions) {
  if (completions.empty()) {
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    for (const DiskCompletion& completion : completions) {
      operations_.erase(completion.id);
    }
  }
  unless_stopped([&] { host_->on_disk_done(completions); });
}

bool DriveThreads::succeeded(const Result<>& result) {
  if (result) {
    return true;
  }
  std::unique_lock lock(mutex_);
  if (const Time now = Clock::now(); now >= next_complaint_) {
    next_complaint_ = now + kComplaintInterval;
    lock.unlock();
    unless_stopped([&] {
      spdlog::error("the disk at {}: {}", options_.folder.string(), result.error().message);
    });
  }
  return false;
}

void DriveThreads::unless_stopped(const std::function<void()>& call) {
  const std::shared_lock lock(host_mutex_);
  if (host_ != nullptr) {
    call();
  }
}

}  // namespace poolkv::owner
