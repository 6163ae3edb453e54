#include "client/copy/copy_threads.h"

#include "base/checksum.h"
#include "base/scheduling.h"
#include "client/copy/checked_copy.h"
#include "client/threads.h"

namespace poolkv::client {
namespace {

// The figures behind these are in journal/streaming-restores.md.
constexpr size_t kMostHelpers = 3;
constexpr size_t kBytesForEachThread = kMiB;  // A wake-up costs about as much as copying this.
constexpr Duration kLongestChunk = 100us;

size_t helpers_for(std::span<const Chunk> chunks) {
  size_t bytes = 0;
  for (const Chunk& chunk : chunks) {
    bytes += chunk.from.size();
  }
  const size_t threads = std::min(bytes / kBytesForEachThread, kMostHelpers + 1);
  return threads < 2 ? 0 : std::min<size_t>(threads, usable_cores()) - 1;
}

void copy_chunk(Chunk& chunk) {
  chunk.checksum =
      chunk.to != nullptr ? copy_out_of_pool(chunk.from, chunk.to) : crc32c(chunk.from);
  chunk.is_copied = true;
}

}  // namespace

void add_chunks(ByteSpan from, std::byte* to, std::vector<Chunk>& chunks) {
  for (size_t offset = 0; offset < from.size(); offset += kMostChunkBytes) {
    const size_t length = std::min(from.size() - offset, kMostChunkBytes);
    chunks.push_back({from.subspan(offset, length), to != nullptr ? to + offset : nullptr});
  }
}

uint32_t checksum_of(std::span<const Chunk> chunks) {
  uint32_t checksum = 0;
  for (const Chunk& chunk : chunks) {
    checksum = crc32c_share(checksum, chunk.from.size()) ^ chunk.checksum;
  }
  return checksum;
}

Chunk* CopyThreads::Job::take_chunk() {
  const size_t index = next++;
  return index < chunks.size() ? &chunks[index] : nullptr;
}

CopyThreads::~CopyThreads() {
  std::unique_lock lock(mutex_);
  closing_ = true;
  lock.unlock();
  invited_.notify_all();
  std::ranges::for_each(threads_, &std::thread::join);
}

void CopyThreads::copy(std::span<Chunk> chunks, Deadline& deadline) {
  const size_t helpers = deadline.has_passed() ? 0 : helpers_for(chunks);
  Job job{chunks, deadline.at(), BufferLoan::current(), helpers};
  // Also if an Interruptible throws.
  const auto end = [this](Job* shared) { dismiss(*shared); };
  const std::unique_ptr<Job, decltype(end)> invitation(helpers > 0 ? &job : nullptr, end);
  if (invitation) {
    invite(job);
  }
  while (Chunk* chunk = job.take_chunk()) {
    if (!deadline.copy_in_steps(chunk->from.size(), [&](size_t, size_t) { copy_chunk(*chunk); })) {
      break;
    }
    job.until = deadline.at();  // An interruption brings it forward.
  }
}

void CopyThreads::invite(Job& job) {
  std::unique_lock lock(mutex_);
  const size_t helpers = job.vacancies;
  jobs_.push_back(&job);
  while (threads_.size() < helpers) {
    Result<std::thread> thread = start_thread("poolkv-copy", [this] { serve(); });
    if (!thread) {
      break;  // The copy only takes longer.
    }
    threads_.push_back(*std::move(thread));
  }
  lock.unlock();
  invited_.notify_one();
}

void CopyThreads::dismiss(Job& job) {
  job.next = job.chunks.size();
  const auto all_have_left = [&] { return job.helpers == 0; };
  spin_until(all_have_left, kLongestChunk);
  std::unique_lock lock(mutex_);
  std::erase(jobs_, &job);
  helper_left_.wait(lock, all_have_left);
}

void CopyThreads::serve() {
  std::unique_lock lock(mutex_);
  while (true) {
    invited_.wait(lock, [this] { return closing_ || !jobs_.empty(); });
    if (closing_) {
      return;
    }
    Job& job = *jobs_.front();
    ++job.helpers;
    if (--job.vacancies == 0) {
      jobs_.erase(jobs_.begin());
    }
    const bool wants_more = !jobs_.empty();
    lock.unlock();
    if (wants_more) {
      invited_.notify_one();  // Each wakes the next, so that the caller pays for one wake-up.
    }
    help(job);
    lock.lock();
    --job.helpers;
    helper_left_.notify_all();
  }
}

// Only the caller may copy after its time, so that it can count those bytes.
void CopyThreads::help(Job& job) {
  const BufferLoan::Scope under_loan(job.loan);
  while (Clock::now() < job.until.load()) {
    Chunk* chunk = job.take_chunk();
    if (chunk == nullptr || !BufferLoan::use([&] { copy_chunk(*chunk); })) {
      return;
    }
  }
}

}  // namespace poolkv::client
