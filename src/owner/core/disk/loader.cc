#include "owner/core/disk/loader.h"

#include "base/sabotage.h"

namespace poolkv::owner {

std::optional<protocol::Value> Loader::find(WriteId value) const {
  const DiskCopy* copy = disk_.find(value);
  return copy != nullptr && copy->is_saved() && !operations_.is_stalled()
             ? std::optional(copy->entry.value)
             : std::nullopt;
}

void Loader::poll() {
  while (!line_.empty() && lane_.has_room()) {
    const Load load = std::move(line_.front());
    line_.pop_front();
    lane_.enter(load.copy->value.size);
    if (context_.now >= load.deadline || !find(load.copy->value.id)) {
      finish(load);
      continue;
    }
    allocations_.enter(load.copy, context_.now + kDiskTimeout, [this, load](bool has_room) {
      if (has_room && find(load.copy->value.id)) {
        read(load);
      } else {
        finish(load);
      }
    });
  }
}

void Loader::read(const Load& load) {
  load.copy->fetch_had_room = context_.now;
  load.copy->fetch_connecting = {};
  operations_.read(
      *disk_.find(load.copy->value.id), load.copy->extent,
      [this, load](DiskCopy& source, std::optional<DiskResult> result) {
        if (result == DiskResult::kDone || (result && !enforced(Safeguard::kCheckLoads))) {
          ++context_.counters.disk.hits;
          context_.counters.disk.hit_bytes += source.entry.value.size;
          copies_.on_loaded(*load.copy);
        } else if (result) {
          disowns_.on_bad_disk_copy(source);
        }
        finish(load);
      });
}

void Loader::finish(const Load& load) {
  lane_.leave(load.copy->value.size);
  load.done();
}

}  // namespace poolkv::owner
