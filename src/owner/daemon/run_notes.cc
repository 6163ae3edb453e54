#include "owner/daemon/run_notes.h"

#include <sys/stat.h>

#include "keeper/presence.h"
#include "owner/daemon/keeper_place.h"

namespace poolkv::owner {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRunOfLastRelease = 0;  // In place of a nonce.
constexpr size_t kMostEarlierRuns = 16;

FileTime time_of_boot() {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  return std::chrono::system_clock::now() - std::chrono::seconds(uptime.tv_sec) -
         std::chrono::nanoseconds(uptime.tv_nsec);
}

}  // namespace

RunNotes::RunNotes(const Options& options, uint64_t kernel)
    : socket_(options.socket),
      own_{.kernel = kernel, .keeper = place_of_keeper(keeper_socket(options))} {
  for (const std::string& remains : {options.socket, options.socket + ".state"}) {
    if (struct stat status{}; lstat(remains.c_str(), &status) == 0) {
      used_since_ = std::min(written_at(status), used_since_.value_or(FileTime::max()));
    }
  }
}

void RunNotes::take(const FoundNotes& found) {
  is_complete_ = true;
  earlier_ = found.runs;
  if (earlier_.size() > kMostEarlierRuns) {
    earlier_.erase(earlier_.begin() + 1, earlier_.end() - (kMostEarlierRuns - 1));
  }
  if (const std::optional<RunNote> inferred = infer_note(found)) {
    earlier_.insert(earlier_.begin(), *inferred);
  }
}

// Release 0.3 notes nothing. But its record goes by the socket's path, and tells when it ran.
std::optional<RunNote> RunNotes::infer_note(const FoundNotes& found) const {
  if (!found.bare_record_at) {
    return std::nullopt;
  }
  if (*found.bare_record_at < time_of_boot()) {
    return RunNote{kRunOfLastRelease};  // Its keeper has ended.
  }
  std::error_code counts_as_another;
  const bool is_same_folder =
      fs::equivalent(found.folder, socket_.parent_path() / ".", counts_as_another) ||
      (used_since_ && *used_since_ <= *found.bare_record_at);
  if (!is_same_folder) {
    return std::nullopt;
  }
  const std::string usual = socket_.string() + ".keeper";
  return RunNote{kRunOfLastRelease, own_.kernel,
                 keeper::is_present(usual) ? place_of_keeper(usual) : own_.keeper};
}

void RunNotes::on_joined() {
  is_complete_ = true;
  earlier_.clear();
}

const RunNote* RunNotes::find(uint64_t nonce) const {
  for (const uint64_t sought : {nonce, kRunOfLastRelease}) {
    if (const auto note = std::ranges::find(earlier_, sought, &RunNote::nonce);
        note != earlier_.end()) {
      return &*note;
    }
  }
  return nullptr;
}

std::vector<RunNote> RunNotes::all() const {
  std::vector<RunNote> notes = earlier_;
  notes.push_back(own_);
  return notes;
}

}  // namespace poolkv::owner
