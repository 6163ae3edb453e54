#include "client/attach/slot_buffer.h"

#include <pthread.h>

#include <fstream>
#include <thread>

#include "client/attach/guarded_mapping.h"
#include "client/errors.h"
#include "client/threads.h"

namespace poolkv::client {
namespace {

// A buffer takes two of the kernel's mappings: itself, and the gap after it. The rest of the
// program needs the other half, if only to allocate memory.
size_t most_buffers() {
  size_t most_mappings = 65530;
  std::ifstream("/proc/sys/vm/max_map_count") >> most_mappings;
  return most_mappings / 4;
}

const size_t kMostBuffers = most_buffers();
std::atomic<size_t> buffers_of_this_process = 0;
std::atomic<size_t> unmapping_threads = 0;

// A child has none of its parent's.
[[gnu::constructor]] void watch_forks() {
  pthread_atfork(nullptr, nullptr, [] {
    buffers_of_this_process = 0;
    unmapping_threads = 0;
  });
}

// A buffer that is on its way out causes no refusal. The wait is for one call to the kernel.
bool may_map_a_buffer() {
  while (buffers_of_this_process >= kMostBuffers && unmapping_threads > 0) {
    std::this_thread::sleep_for(100us);
  }
  return buffers_of_this_process < kMostBuffers;
}

}  // namespace

Result<std::shared_ptr<SlotBuffer>> SlotBuffer::make(const Slot& slot, ReserveOptions options,
                                                     Deadline& deadline) {
  if (!may_map_a_buffer()) {
    return too_many_slots_error();
  }
  std::shared_ptr<SlotBuffer> buffer(new SlotBuffer, UnlessInherited());
  const Result<> mapped = options.in_place
                              ? buffer->map_room(slot, deadline)
                              : buffer->map_fresh_pages(Attachment::room_of(slot).size());
  if (!mapped) {
    return mapped.error();
  }
  return buffer;
}

SlotBuffer::SlotBuffer() {
  ++buffers_of_this_process;
}

SlotBuffer::~SlotBuffer() {
  unmap_guarded(mapping_);
  --buffers_of_this_process;
  if (is_in_pool()) {
    Attachment::abandon(std::move(room_));
  }
}

Result<> SlotBuffer::map_fresh_pages(size_t bytes) {
  const Result<MutableByteSpan> mapping = map_fresh_pages_guarded(bytes);
  if (!mapping) {
    return mapping.error();
  }
  mapping_ = bytes_ = *mapping;
  return {};
}

Result<> SlotBuffer::map_room(const Slot& slot, Deadline& deadline) {
  Result<WriteLease> lease = Attachment::lease_room(slot);
  const ByteSpan room = Attachment::room_of(slot);
  const Result<MappedParts> mapped =
      lease ? map_again_guarded({&room, 1}, pool::Access::kReadWrite) : lease.error();
  if (!mapped) {
    return mapped.error();
  }
  mapping_ = mapped->mapping;
  bytes_ = {mapped->starts[0], room.size()};
  began_in_pool_ = true;
  room_ = *std::move(lease);
  // Each page for which there is no time faults at its first write.
  deadline.copy_in_steps(bytes_.size(), [&](size_t offset, size_t length) {
    pool::map_ahead(bytes_.subspan(offset, length));
  });
  return {};
}

void SlotBuffer::unmap_room() {
  unmap_guarded(std::exchange(mapping_, {}));
  room_.reset();
}

Result<> SlotBuffer::copy_out_of_room(Deadline& deadline) {
  const Result<> replaced = replace_with_fresh_pages(bytes_, [&](std::byte* fresh) -> Result<> {
    const auto step = [&](size_t offset, size_t length) {
      copy_bytes(bytes_.subspan(offset, length), fresh + offset);
    };
    if (!deadline.copy_in_steps(bytes_.size(), step)) {
      return late_copy_error(ErrorCode::kRefused);
    }
    return {};
  });
  if (replaced) {
    room_.reset();
  }
  return replaced;
}

void SlotBuffer::end_in_background(std::vector<Buffer> buffers) {
  if (buffers.empty()) {
    return;
  }
  ++unmapping_threads;
  Result<std::thread> thread = start_thread("poolkv-unmap", [all = std::move(buffers)]() mutable {
    all.clear();
    --unmapping_threads;
  });
  if (thread) {
    thread->detach();
  } else {
    --unmapping_threads;  // They have been unmapped on this one instead.
  }
}

}  // namespace poolkv::client
