#include "owner/daemon/left_pools.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "base/checksum.h"
#include "owner/core/copies/copy_table.h"
#include "owner/daemon/table_file.h"

namespace poolkv::owner {
namespace {

namespace fs = std::filesystem;

// Processes end and close their files at any moment, so no failure to read /proc is an error.
std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    entries.push_back(next->path());
  }
  return entries;
}

// Their folders in /proc.
std::vector<fs::path> processes_of(std::string_view program) {
  std::vector<fs::path> processes = entries_of("/proc");
  std::erase_if(processes, [&](const fs::path& process) {
    std::string name;
    return !std::getline(std::ifstream(process / "comm"), name) || name != program;
  });
  return processes;
}

// For reading only. Empty if the keeper has none, or is another user's.
Fd table_held_by(const fs::path& keeper) {
  for (const fs::path& link : entries_of(keeper / "fd")) {
    std::error_code is_closed;
    if (fs::read_symlink(link, is_closed).string().starts_with(TableFile::kPathInProc)) {
      return Fd(open(link.c_str(), O_RDONLY | O_CLOEXEC));
    }
  }
  return {};
}

// By their inodes. An owner that only searches has tables open too, but shares no mapping of them.
std::set<ino_t> tables_in_use() {
  std::set<ino_t> inodes;
  for (const fs::path& owner : processes_of("poolkv-owner")) {
    std::ifstream maps(owner / "maps");
    for (std::string line; std::getline(maps, line);) {
      if (line.find(TableFile::kPathInProc) != std::string::npos &&
          line.find(" rw-s ") != std::string::npos) {
        std::string skipped;
        ino_t inode = 0;
        std::istringstream(line) >> skipped >> skipped >> skipped >> skipped >> inode;
        inodes.insert(inode);
      }
    }
  }
  return inodes;
}

// Whose pool its last words say that it is, or zero. Empty if they say not to trust it.
std::optional<uint64_t> owner_of(const Fd& table) {
  TableFile::LastWords words{};
  const bool is_trusted = pread(table.get(), &words, sizeof words, 0) == sizeof words &&
                          words.receipt != 0 && !words.memory_failed;
  return is_trusted ? std::optional(words.owner.load()) : std::nullopt;
}

fs::path socket_of_keeper(const fs::path& process) {
  std::ifstream arguments(process / "cmdline");
  std::string word;
  while (std::getline(arguments, word, '\0') && !word.starts_with("--socket")) {
  }
  if (const size_t equals = word.find('='); equals != std::string::npos) {
    word.erase(0, equals + 1);
  } else {
    std::getline(arguments, word, '\0');
  }
  std::error_code has_ended;
  return fs::read_symlink(process / "cwd", has_ended) / word;
}

// The mapping is private, since opening a table replays its journal.
bool is_sound_table_of(protocol::FleetId fleet, const Fd& file) {
  const uint64_t bytes = pool::size_of(file);
  void* start =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE, file.get(), 0);
  if (start == MAP_FAILED) {
    return false;
  }
  const MutableByteSpan memory(static_cast<std::byte*>(start), bytes);
  const Result<CopyTable> table = CopyTable::open(memory.subspan(TableFile::kLastWordsBytes));
  const bool is_of_fleet = table && table->fleet() == fleet;
  munmap(start, bytes);
  return is_of_fleet;
}

}  // namespace

uint64_t hash_of_name(const std::string& name) {
  return uint64_t{1} << 32 | crc32c(as_bytes(name));
}

std::vector<LeftPool> find_left_pools(protocol::FleetId fleet, const std::string& name) {
  std::vector<LeftPool> found;
  const std::set<ino_t> in_use = tables_in_use();
  for (const fs::path& keeper : processes_of("poolkv-keeper")) {
    const Fd table = table_held_by(keeper);
    struct stat status {};
    if (fstat(table.get(), &status) != 0 || in_use.contains(status.st_ino)) {
      continue;
    }
    const std::optional<uint64_t> owner = owner_of(table);
    const bool is_named = owner == hash_of_name(name);
    if ((is_named || owner == 0U) && is_sound_table_of(fleet, table)) {
      const fs::path socket = socket_of_keeper(keeper);
      found.push_back({socket, keeper / "root" / socket.relative_path(), is_named});
    }
  }
  return found;
}

bool sees_every_keeper() {
  constexpr ino_t kHostsPidNamespace = 0xefff'fffc;  // The kernel's PROC_PID_INIT_INO.
  const auto is_closed_to_us = [](const fs::path& keeper) {
    std::error_code error;
    return fs::read_symlink(keeper / "fd/0", error).empty() &&
           error != std::errc::no_such_file_or_directory;
  };
  struct stat own {};
  const bool hides_no_user = std::ifstream("/proc/1/comm").good();
  return stat("/proc/self/ns/pid", &own) == 0 && own.st_ino == kHostsPidNamespace &&
         hides_no_user && std::ranges::none_of(processes_of("poolkv-keeper"), is_closed_to_us);
}

}  // namespace poolkv::owner
