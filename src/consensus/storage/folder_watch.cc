#include "consensus/storage/folder_watch.h"

#include <pthread.h>
#include <sys/stat.h>

#include <algorithm>
#include <condition_variable>

#include "base/clock.h"

namespace poolkv::consensus {

FolderWatch::FolderWatch(Path anchor, ListFiles list_files, DiskEvents events)
    : anchor_(std::move(anchor)),
      anchors_identity_(identity_of(anchor_)),
      list_files_(std::move(list_files)),
      events_(std::move(events)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

FolderWatch::FileIdentity FolderWatch::identity_of(const Path& path) {
  struct stat found {};
  return stat(path.c_str(), &found) == 0 ? FileIdentity({found.st_dev, found.st_ino})
                                         : std::nullopt;
}

std::optional<Path> FolderWatch::find_missing() const {
  if (identity_of(anchor_) != anchors_identity_) {
    return anchor_;
  }
  for (const Path& path : list_files_()) {
    if (!identity_of(path) && std::ranges::count(list_files_(), path) > 0) {
      return path;
    }
  }
  return std::nullopt;
}

void FolderWatch::run(const std::stop_token& stop) {
  constexpr Duration kLookInterval = 500ms;
  pthread_setname_np(pthread_self(), "folder");
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stopped.wait_for(lock, stop, kLookInterval, [&] { return stop.stop_requested(); })) {
    const std::optional<Path> missing = find_missing();
    is_whole_ = !missing;
    if (missing) {
      events_.on_trouble({ErrorCode::kInvalidArgument,
                          missing->string() +
                              " has been deleted, moved or covered, so this master has no disk. "
                              "Undo that, or restart it while the other masters run"});
    }
  }
}

}  // namespace poolkv::consensus
