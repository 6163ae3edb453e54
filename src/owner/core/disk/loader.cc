#include "owner/core/disk/loader.h"

#include "base/sabotage.h"

namespace poolkv::owner {

bool Loader::is_source_of(WriteId value) const {
  const bool is_on_disk = copies_.is_on_disk(value);
  const Copy* copy = is_on_disk || !loads_.empty() ? copies_.peek(value) : nullptr;
  if (copy == nullptr) {
    return is_on_disk;
  }
  return is_loading(*copy) || (is_on_disk && !copy->whole && !copy->is_being_pulled);
}

void Loader::load(WriteId value, Incarnation asker, Purpose purpose, Done done) {
  Hold copy = copies_.find(value);
  if (!copy) {
    copy = copies_.find_or_add(copies_.disk().find(value)->row.value);
  }
  if (copy && !is_loading(*copy)) {
    const DriveId drive = copies_.disk().find(value)->drive;
    if (lanes_[raw(drive)].line.join(asker, ++last_ticket_)) {
      tickets_[copy->slot] = last_ticket_;
      loads_[last_ticket_] = {copy, drive, context_.now + kLongestWaitForLoad};
    }
  }
  if (!copy || !is_loading(*copy)) {
    done();
    return;
  }
  Load& load = loads_.at(tickets_.at(copy->slot));
  load.is_hit |= purpose == Purpose::kHit;
  load.waiters.push_back(std::move(done));
}

void Loader::poll() {
  for (Lane& lane : lanes_) {
    serve(lane);
  }
}

void Loader::serve(Lane& lane) {
  while (!lane.line.empty() && lane.window.has_room()) {
    const uint64_t ticket = lane.line.take_next();
    const Load& load = loads_.at(ticket);
    lane.window.enter(load.copy->value.size);
    if (context_.now >= load.deadline || !can_read(*load.copy)) {
      finish(ticket);
      continue;
    }
    // The further hold tells the queue that somebody wants the copy.
    allocations_.enter(load.copy, load.deadline, [this, ticket, wanted = load.copy](bool has_room) {
      if (has_room && can_read(*wanted)) {
        read(ticket);
      } else {
        finish(ticket);
      }
    });
  }
}

bool Loader::is_stranded(const DiskCopy& copy) const {
  return copy.is_alone && (copy.is_unreadable || operations_.of(copy.drive).is_unreadable());
}

bool Loader::can_read(const Copy& copy) {
  const WriteId value = copy.value.id;
  if (copy.ended || !copies_.is_on_disk(value)) {
    return false;
  }
  DiskCopy& source = *copies_.disk().find(value);
  if (!enforced(Safeguard::kOutwaitSilentDisks) && !operations_.of(source.drive).takes_loads()) {
    lost_copy_reports_.give_up(source);
  }
  return operations_.of(source.drive).takes_loads() && source.is_of(copy.value);
}

void Loader::read(uint64_t ticket) {
  Copy& copy = *loads_.at(ticket).copy;
  copy.fetch_had_room = context_.now;
  copy.fetch_connecting = {};
  DiskCopy& on_disk = *copies_.disk().find(copy.value.id);
  operations_.of(on_disk.drive)
      .read(on_disk, copy.extent,
            [this, ticket](DiskCopy& source, std::optional<DiskResult> result) {
              if (result) {
                on_read(loads_.at(ticket), source, *result);
              }
              finish(ticket);
            });
}

void Loader::on_read(const Load& load, DiskCopy& source, DiskResult result) {
  if (result != DiskResult::kDone && enforced(Safeguard::kCheckLoads)) {
    lost_copy_reports_.on_bad_read(source, result);
    return;
  }
  if (load.is_hit) {
    copies_.disk().touch(source.row.value.id);
    ++context_.counters.disk->hits;
    context_.counters.disk->hit_bytes += source.row.value.size;
  }
  copies_.on_loaded(*load.copy);
}

void Loader::finish(uint64_t ticket) {
  const auto entry = loads_.extract(ticket);
  const Load& load = entry.mapped();
  tickets_.erase(load.copy->slot);
  lanes_[raw(load.drive)].window.leave(load.copy->value.size);
  for (const Done& done : load.waiters) {
    done();
  }
}

}  // namespace poolkv::owner
