#include "owner/disk/witness_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <thread>

#include "base/format_mark.h"
#include "base/private_path.h"
#include "base/ticker.h"

namespace poolkv::owner {
namespace {

constexpr Duration kWitnessSyncInterval = 1s;
constexpr Duration kLongestLastWitnessWrite = 1s;
constexpr uint32_t kLargestWitnessRecord = kMiB;

struct WitnessHeader {
  uint32_t size = 0;
  uint32_t checksum = 0;
};

StoredWitnessRecord read_stored(const Fd& file) {
  WitnessHeader header;
  if (pread(file.get(), &header, sizeof header, 0) != sizeof header ||
      header.size > kLargestWitnessRecord) {
    return {};
  }
  Bytes body(header.size);
  if (pread(file.get(), body.data(), body.size(), sizeof header) != std::ssize(body) ||
      crc32c(body) != header.checksum) {
    return {};
  }
  return decode_marked<StoredWitnessRecord>(body).value_or(StoredWitnessRecord{});
}

bool write_stored(const Fd& file, const StoredWitnessRecord& stored) {
  const Bytes body = encode_marked(stored, Format::k12);
  Bytes bytes = encode(WitnessHeader{static_cast<uint32_t>(body.size()), crc32c(body)});
  bytes.insert(bytes.end(), body.begin(), body.end());
  return pwrite(file.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes);
}

}  // namespace

class WitnessFiles::Writer {
 public:
  Writer(std::string folder, std::array<Fd, 2> files, uint64_t last_number)
      : folder_(std::move(folder)), files_(std::move(files)), number_(last_number + 1) {}

  void give(WitnessRecord record) {
    const std::lock_guard lock(mutex_);
    next_ = std::move(record);
    is_idle_ = false;
    changed_.notify_all();
  }

  void await_idle(Duration patience) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, patience, [&] { return is_idle_; });
  }

  void stop() {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    changed_.notify_one();
  }

  void run() {
    pthread_setname_np(pthread_self(), "witness");
    fdatasync(files_.back().get());  // The last run may have left that undone.
    while (const std::optional<WitnessRecord> record = take()) {
      if (const Result<> stored = store(*record); !stored && complaints_.due(Clock::now())) {
        spdlog::warn("{}. After a restart, this owner may not notice masters on old disks",
                     stored.error().message);
      }
    }
  }

 private:
  std::optional<WitnessRecord> take() {
    std::unique_lock lock(mutex_);
    is_idle_ = !next_;
    changed_.notify_all();
    changed_.wait(lock, [&] { return next_ || is_stopped_; });
    return std::exchange(next_, std::nullopt);
  }

  Result<> store(const WitnessRecord& record) {
    Bytes news = encode(record);
    if (news == synced_) {
      return {};
    }
    const bool syncs = syncs_.due(Clock::now());
    if (!write_stored(files_.front(), {number_, record}) ||
        (syncs && fdatasync(files_.front().get()) != 0)) {
      return errno_error("cannot write to " + folder_);
    }
    if (syncs) {
      synced_ = std::move(news);
      std::swap(files_.front(), files_.back());
      ++number_;
    }
    return {};
  }

  const std::string folder_;
  std::array<Fd, 2> files_;  // It writes to the first.
  uint64_t number_;
  Bytes synced_;
  Ticker syncs_{kWitnessSyncInterval};
  Ticker complaints_{1min};

  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<WitnessRecord> next_;
  bool is_idle_ = false;
  bool is_stopped_ = false;
};

Result<std::unique_ptr<WitnessFiles>> WitnessFiles::open(const std::filesystem::path& folder,
                                                         const std::string& owner_name,
                                                         bool is_fresh) {
  // Whoever could plant a record could stop the fleet.
  if (const Result<> made = make_private_folder(folder); !made) {
    return Error{made.error().code, "--state-dir: " + made.error().message};
  }
  std::array<Fd, 2> files;
  std::array<StoredWitnessRecord, 2> stored;
  for (size_t side = 0; side < files.size(); ++side) {
    const std::string path = folder / fmt::format("{}.witness{}", owner_name, side);
    files[side] = Fd(::open(
        path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC | (is_fresh ? O_TRUNC : 0), 0600));
    if (!files[side]) {
      spdlog::warn(errno_error("cannot open " + path).message);
    }
    stored[side] = read_stored(files[side]);
  }
  if (stored.front().number > stored.back().number) {
    std::swap(files.front(), files.back());
    std::swap(stored.front(), stored.back());
  }
  const auto writer = std::make_shared<Writer>(folder, std::move(files), stored.back().number);
  std::thread(&Writer::run, writer).detach();
  return std::unique_ptr<WitnessFiles>(new WitnessFiles(std::move(stored.back().record), writer));
}

WitnessFiles::~WitnessFiles() {
  writer_->stop();
}

void WitnessFiles::keep(WitnessRecord record) {
  writer_->give(std::move(record));
}

void WitnessFiles::await_written() {
  writer_->await_idle(kLongestLastWitnessWrite);
}

}  // namespace poolkv::owner
