#include "owner/core/reclaim/disk_opener.h"

namespace poolkv::owner {

void DiskOpener::poll() {
  const bool knows_its_fleet = context_.self != Incarnation{};
  if (context_.drive != nullptr && knows_its_fleet && !std::exchange(has_asked_, true)) {
    context_.drive->open();
  }
}

void DiskOpener::on_opened(std::optional<DiskContents> contents) {
  const protocol::FleetId fleet = protocol::fleet_id(context_.settings);
  if (!contents || (contents->label.id != 0 && contents->label.fleet != fleet)) {
    disk_.give_up();
    return;
  }
  context_.drive->sync({}, {.id = context_.random.next() | 1, .fleet = fleet});
}

void DiskOpener::on_synced(DiskResult result) {
  if (result == DiskResult::kDone) {
    disk_.begin();
  } else {
    disk_.give_up();
  }
}

}  // namespace poolkv::owner
