#include "owner/daemon/kept_pool.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/checksum.h"
#include "base/codec.h"
#include "owner/space/space.h"
#include "pool/handover.h"
#include "protocol/timing.h"
#include "service/units.h"
#include "transfer/tcp/tcp_transport.h"
#include "transfer/tcp/wire.h"

namespace poolkv::owner {
namespace {

using keeper::Parcel;
using keeper::ParcelId;

// With the table's file.
struct PoolNote {
  uint32_t layout_version = 1;  // Of these notes and their parcels. Comes first in every version.
  uint32_t workers_layout_version = pool::kLayoutVersion;
  std::string owner;
  uint64_t huge_page_bytes = 0;
};

// With its pidfd and its lease table.
struct WorkerNote {
  uint32_t slots = 0;
};

// No hash of --masters is so large. It stands for those that an earlier release has not noted.
constexpr uint64_t kUnknownMasters = UINT64_MAX;

constexpr uint64_t kPoolToRegisterWith = kMiB;

constexpr ParcelId kPoolParcel{1};
constexpr uint64_t kFirstSegmentParcel = uint64_t{1} << 32;
constexpr uint64_t kFirstWorkerParcel = uint64_t{2} << 32;

ParcelId parcel_of(WorkerId worker) {
  return ParcelId{kFirstWorkerParcel + raw(worker)};
}

Result<> put_parcel(keeper::Deposit& deposit, ParcelId id, Bytes note,
                    std::initializer_list<const Fd*> files) {
  Parcel parcel{std::move(note)};
  for (const Fd* file : files) {
    if (!parcel.files.emplace_back(file->duplicate())) {
      return errno_error("cannot hold a file for the keeper");
    }
  }
  deposit.put(id, std::move(parcel));
  return {};
}

Error untrusted(std::string reason) {
  return {ErrorCode::kSystem, std::move(reason)};
}

Error refusal(const std::string& misfit, const std::string& remedy) {
  return {ErrorCode::kInvalidArgument,
          fmt::format("the kept pool {}, and may have last copies. Start once more with {} and "
                      "then stop the owner, which moves them away, or give them up with --fresh",
                      misfit, remedy)};
}

pool::HugePages huge_pages_in(const Options& options) {
  return options.no_huge_pages ? pool::HugePages::kNever : pool::HugePages::kIfOffered;
}

Duration longest_transfer_lease(const CopyTable& table) {
  uint32_t largest = 0;
  for (const auto& [slot, row, age] : table.found()) {
    largest = std::max(largest, row.is_being_sent ? row.size : 0);
  }
  return with_drift(transfer::transfer_lease(transfer::TcpOptions().lease, largest));
}

// A larger pool can have fewer slots, since its smallest block is larger.
bool has_every_slot(uint64_t pool_bytes, const CopyTable& table) {
  return table.found().size() <= Space::most_blocks(pool_bytes) &&
         std::ranges::all_of(table.found(), [&](const CopyTable::Entry& entry) {
           return raw(entry.slot) < pool::slot_limit(pool_bytes);
         });
}

std::optional<PoolNote> pool_note_in(const keeper::Deposit& deposit) {
  const auto parcel = deposit.parcels().find(kPoolParcel);
  return parcel != deposit.parcels().end() ? decode<PoolNote>(parcel->second.note) : std::nullopt;
}

}  // namespace

KeptPool::KeptPool(keeper::Deposit deposit, const Options& options)
    : deposit_(std::move(deposit)),
      name_(options.daemon.name),
      masters_(crc32c(encode(options.daemon.masters))) {}

Result<std::unique_ptr<KeptPool>> KeptPool::open(const Options& options,
                                                 const protocol::OwnerIdentity& identity) {
  if (Result<> checked = pool::check_pool_size(options.pool_bytes); !checked) {
    return checked.error();
  }
  Result<keeper::Deposit> deposit = keeper::Deposit::open(keeper_socket(options));
  if (!deposit) {
    return deposit.error();
  }
  std::unique_ptr<KeptPool> kept(new KeptPool(*std::move(deposit), options));
  const bool is_offered = !kept->deposit_.parcels().empty();
  if (!options.fresh) {
    if (const Result<> suits = kept->open_table_file(options.pool_bytes); !suits) {
      return suits.error();
    }
  }
  const Result<> trusted = options.fresh ? untrusted("--fresh is given") : kept->check_for_damage();
  kept->is_only_to_register_ = is_offered && options.fresh;
  if (kept->is_only_to_register_) {
    spdlog::info("the kept pool stays until the masters have admitted this fresh run");
  } else if (is_offered && !trusted) {
    spdlog::warn("dropping the kept pool, since {}", trusted.error().message);
  }
  if (Result<> made = trusted ? kept->take_over(options) : kept->replace(options); !made) {
    return made.error();
  }
  kept->successor_ = {
      .identity = identity, .socket = options.socket, .keeper = kept->deposit_.path()};
  if (kept->table_.fleet() != protocol::FleetId{}) {
    kept->successor_.old_pool = protocol::PoolId{kept->table_.id()};
    kept->successor_.joined_as = kept->last_words().joined_as;
    std::ranges::copy(kept->table_.observed_commits(), std::back_inserter(kept->found_commits_));
  }
  kept->successor_.has_disk = !options.disk.empty();
  kept->had_keeper_ = kept->deposit_.has_keeper();
  if (!kept->deposit_.has_keeper()) {
    spdlog::info("no keeper listens at {}, so a restart would empty this pool",
                 kept->deposit_.path());
  }
  return kept;
}

Result<> KeptPool::open_table_file(uint64_t pool_bytes) {
  const auto parcel = deposit_.parcels().find(kPoolParcel);
  if (parcel == deposit_.parcels().end()) {
    return {};
  }
  const std::optional<PoolNote> note = pool_note_in(deposit_);
  if (!note || note->layout_version != PoolNote().layout_version ||
      note->workers_layout_version != pool::kLayoutVersion || parcel->second.files.size() != 1) {
    return refusal("has the layout of another release", "that release");
  }
  if (note->owner != name_) {
    return refusal("is that of the owner " + note->owner, "--name " + note->owner);
  }
  Result<TableFile> file = TableFile::open(parcel->second.files[0].duplicate(), pool_bytes);
  if (!file) {
    return file.error();
  }
  file_ = *std::move(file);
  segments_.huge_page_bytes = note->huge_page_bytes;
  return {};
}

Result<> KeptPool::check_for_damage() {
  if (!file_) {
    return untrusted("it is incomplete");
  }
  if (!deposit_.resume(last_words().receipt)) {
    return untrusted("this keeper has missed what its last owner did with it");
  }
  if (last_words().memory_failed) {
    return untrusted("its memory has failed");
  }
  Result<CopyTable> table = CopyTable::open(file_->table());
  if (!table) {
    return table.error();
  }
  table_ = *std::move(table);
  const keeper::Parcels& parcels = deposit_.parcels();
  for (size_t index = 0; index < pool::segment_count(table_.pool_bytes()); ++index) {
    const auto segment = parcels.find(ParcelId{kFirstSegmentParcel + index});
    if (segment == parcels.end() || segment->second.files.size() != 1) {
      return untrusted("it is incomplete");
    }
    segments_.files.push_back(segment->second.files[0].duplicate());
  }
  return {};
}

uint64_t KeptPool::choose_size(uint64_t wanted) const {
  const uint64_t kept = table_.pool_bytes();
  if (wanted == kept || (wanted > kept && has_every_slot(wanted, table_))) {
    return wanted;
  }
  spdlog::warn(
      "the kept pool stays at {}, since one of {} {}. To change that, stop this owner, which moves "
      "its values away, and then start it",
      service::format_size(kept), service::format_size(wanted),
      wanted < kept ? "is smaller" : "has too few slots for its small values");
  return kept;
}

Result<> KeptPool::take_over(const Options& options) {
  const Time now = Clock::now();
  former_hits_end_ = last_words().index_is_void ? Time{} : now + protocol::kServingLease;
  former_transfers_end_ = now + longest_transfer_lease(table_);
  const uint64_t bytes = choose_size(options.pool_bytes);
  auto pool = pool::Pool::create(bytes, huge_pages_in(options), std::move(segments_));
  if (!pool) {
    return pool.error();
  }
  pool_ = *std::move(pool);
  finish_slide(
      last_words().slide, [this](Extent part) { return pool_->bytes(part); }, table_);
  if (Result<> taken = take_over_workers(); !taken) {
    return taken;
  }
  if (bytes > table_.pool_bytes()) {
    if (Result<> put = deposit_pool(); !put) {
      return put;
    }
    table_.grow_pool(bytes);
  }
  if (last_words().joined_through == 0 && !table_.found().empty()) {
    last_words().joined_through = kUnknownMasters;
  }
  last_words().index_is_void = false;
  spdlog::info("took over the kept pool, with {} blocks and {} former workers",
               table_.found().size(), former_workers_->ids().size());
  return {};
}

Result<> KeptPool::take_over_workers() {
  former_workers_.emplace(*pool_);
  std::map<WorkerId, std::vector<SlotId>> reserved;
  for (const CopyTable::Entry& entry : table_.found()) {
    reserved[entry.row.filler].push_back(entry.slot);
  }
  const keeper::Parcels& parcels = deposit_.parcels();
  for (auto next = parcels.lower_bound(parcel_of({})); next != parcels.end(); ++next) {
    const auto& [id, parcel] = *next;
    const std::optional<WorkerNote> note = decode<WorkerNote>(parcel.note);
    if (!note || parcel.files.size() != 2) {
      return Error{ErrorCode::kSystem, "cannot tell who uses the kept pool; give --fresh"};
    }
    const WorkerId worker{raw(id) - kFirstWorkerParcel};
    LocalPeer peer{.pidfd = parcel.files[0].duplicate()};
    if (auto added = former_workers_->add(worker, std::move(peer), parcel.files[1], note->slots,
                                          reserved[worker]);
        !added) {
      return added;
    }
  }
  return {};
}

Result<> KeptPool::replace(const Options& options) {
  if (is_only_to_register_) {
    return create(kPoolToRegisterWith, pool::HugePages::kNever);
  }
  give_up();  // First, since there may not be memory for both.
  segments_ = {};
  file_.reset();
  const Result<> made = create(options.pool_bytes, huge_pages_in(options));
  if (Result<> put = made ? deposit_pool() : made; !put) {
    return put;
  }
  deposit_.start(last_words().receipt);
  return {};
}

Result<> KeptPool::create(uint64_t bytes, pool::HugePages huge_pages) {
  Result<TableFile> file = TableFile::create(bytes);
  auto pool = file ? pool::Pool::create(bytes, huge_pages) : file.error();
  if (!pool) {
    return pool.error();
  }
  file_ = *std::move(file);
  pool_ = *std::move(pool);
  former_workers_.emplace(*pool_);
  table_ = CopyTable::create(file_->table(), bytes, entropy() | 1);
  return {};
}

Result<> KeptPool::deposit_pool() {
  for (uint64_t id = kFirstSegmentParcel; const pool::SharedMemory& segment : pool_->segments()) {
    if (Result<> put = put_parcel(deposit_, ParcelId{id++}, {}, {&segment.file}); !put) {
      return put;
    }
  }
  const PoolNote note{.owner = name_, .huge_page_bytes = pool_->huge_page_bytes()};
  return put_parcel(deposit_, kPoolParcel, encode(note), {&file_->file()});
}

Environment KeptPool::environment(Host& host, transfer::Transport& transport,
                                  std::span<const std::unique_ptr<FileDrive>> drives) {
  const auto pointers = drives | std::views::transform(&std::unique_ptr<FileDrive>::get);
  return {.host = host,
          .shared_index = *pool_,
          .transport = transport,
          .table = std::move(table_),
          .former_workers = former_workers_->ids(),
          .former_hits_end = former_hits_end_,
          .former_transfers_end = former_transfers_end_,
          .drives = {pointers.begin(), pointers.end()}};
}

void KeptPool::slide(Extent from, Extent to) {
  slide_down(
      last_words().slide, [this](Extent part) { return pool_->bytes(part); }, from, to.offset);
}

Result<> KeptPool::add_worker(WorkerId id, const LocalPeer& peer, const Fd& leases) {
  const WorkerNote note{pool::slot_limit(pool_->size())};
  return put_parcel(deposit_, parcel_of(id), encode(note), {&peer.pidfd, &leases});
}

void KeptPool::remove_worker(WorkerId id) {
  deposit_.drop(parcel_of(id));
}

std::vector<WorkerId> KeptPool::tend() {
  if (is_only_to_register_) {
    return {};
  }
  deposit_.tend();
  if (std::exchange(had_keeper_, deposit_.has_keeper()) != deposit_.has_keeper()) {
    had_keeper_ ? spdlog::info("handed the pool to the keeper at {}", deposit_.path())
                : spdlog::warn("the keeper has gone, so a restart would empty this pool");
  }
  if (is_kept()) {
    place_ = place_of_keeper(deposit_.path());
  }
  FormerWorkers::Changes changes = former_workers_->survey();
  for (const WorkerId id : changes.removed) {
    remove_worker(id);
  }
  return std::move(changes.gone);
}

bool KeptPool::is_kept() const {
  std::error_code counts_as_absent;
  return last_words().receipt != 0 && std::filesystem::is_socket(deposit_.path(), counts_as_absent);
}

bool KeptPool::may_leave_pool_of(const protocol::Member& predecessor) const {
  return is_only_to_register_ || may_be_kept_elsewhere(predecessor, successor_);
}

void KeptPool::note_disk(const DiskLabel& label) {
  for (size_t group = 0; const ObservedCommit& seen : label.observed_commits) {
    const LogIndex known =
        group < found_commits_.size() ? found_commits_[group].term_span.last : LogIndex{};
    successor_.is_disk_ahead |=
        protocol::PoolId{label.id} == successor_.old_pool && seen.term_span.last > known;
    ++group;
  }
  if (label.is_closed_cleanly) {
    successor_.closed_disk_as = std::max(successor_.closed_disk_as, label.writer);
  }
}

void KeptPool::note_joined(Incarnation incarnation) {
  last_words().joined_through = masters_;
  last_words().joined_as = incarnation;
  if (is_only_to_register_) {
    spdlog::warn("dropping the kept pool, since --fresh is given");
    deposit_.clear();
  }
}

void KeptPool::give_up() {
  if (!is_only_to_register_) {
    deposit_.clear();
  }
}

bool KeptPool::has_other_masters() const {
  return last_words().joined_through != 0 && last_words().joined_through != masters_;
}

void KeptPool::void_index() {
  for (size_t shard = 1; shard <= protocol::kMaxShards; ++shard) {
    pool_->set_serving_lease(static_cast<GroupId>(shard), Epoch{}, Time{});
  }
  last_words().index_is_void = Clock::now() >= former_hits_end_;
}

}  // namespace poolkv::owner
