#include "owner/disk/file_drive.h"

#include "owner/disk/drive_threads.h"

namespace poolkv::owner {

FileDrive::FileDrive(DiskOptions options, DriveHost& host)
    : host_(host), threads_(std::make_shared<DriveThreads>(std::move(options), host)) {}

void FileDrive::open(protocol::FleetId fleet) {
  threads_->start(fleet);
}

void FileDrive::write(DiskOpId id, const DiskEntry& entry, Extent from) {
  threads_->submit(DriveThreads::Kind::kWrite, id, entry,
                   host_.pool_bytes({from.offset, entry.value.size}));
}

void FileDrive::read(DiskOpId id, const DiskEntry& entry, std::optional<Extent> into) {
  threads_->submit(DriveThreads::Kind::kRead, id, entry,
                   into ? host_.pool_bytes({into->offset, entry.value.size}) : MutableByteSpan{});
}

void FileDrive::abandon(DiskOpId id) {
  threads_->abandon(id);
}

void FileDrive::stop() {
  threads_->stop();
}

}  // namespace poolkv::owner
