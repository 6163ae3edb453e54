#include "owner/daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/checksum.h"
#include "base/scheduling.h"
#include "service/units.h"

namespace poolkv::owner {
namespace {

constexpr Duration kChoreInterval = kReviewInterval;

std::vector<transfer::Segment> segments_of(const pool::Pool& pool) {
  std::vector<transfer::Segment> segments;
  for (const pool::SharedMemory& segment : pool.segments()) {
    segments.push_back({segment.file.get(), segment.mapping.bytes()});
  }
  return segments;
}

std::unique_ptr<FileDrive> drive_of(const Options& options, DriveHost& host) {
  const DiskOptions disk{options.disk, options.daemon.name, options.disk_bytes};
  return options.disk.empty() ? nullptr : std::make_unique<FileDrive>(disk, host);
}

// The drive itself tells why it is unusable, and what its errors are.
void log_changes(const protocol::DiskReport& before, const protocol::DiskReport& disk) {
  using protocol::DiskState;
  if (before.is_recovering && !disk.is_recovering && disk.reclaimed_copies > 0) {
    spdlog::info("took back {} copies from the disk", disk.reclaimed_copies);
  }
  if (disk.state == before.state) {
    return;
  }
  if (disk.state == DiskState::kStalled) {
    spdlog::error("the disk does not answer; until it does, only the pool is used");
  } else if (disk.state == DiskState::kFailing) {
    spdlog::error(
        "the disk gives errors or wrong bytes, which costs hits; if that goes on, replace it");
  } else if (disk.state == DiskState::kWorking) {
    spdlog::info("the disk is working, and holds {}", service::format_size(disk.saved_bytes));
  }
}

}  // namespace

Daemon::Daemon(const Options& options, Parts parts)
    : drain_timeout_(options.drain_timeout),
      parts_(std::move(parts)),
      links_(loop_, {net::Role::kOwner, parts_.identity.name}, parts_.credentials, *this),
      outbox_(links_),
      core_timer_(loop_, [] {}),  // It only wakes the loop, which acts after each round.
      transport_(transfer::TcpTransport::create(
          segments_of(*parts_.pool), *this,
          {.threads = options.transfer_threads,
           .credentials = parts_.credentials ? &parts_.credentials : nullptr,
           .encrypt = options.encrypt_data,
           .congestion_control = options.congestion_control,
           .spin = options.daemon.spin})),
      drive_(drive_of(options, *this)),
      core_(parts_.identity, {entropy(), entropy()},
            {*this, *parts_.pool, *transport_, drive_.get()}, entropy()),
      mover_thread_([this] {
        pthread_setname_np(pthread_self(), "mover");
        mover_.run();
      }),
      scrubber_thread_([this] {
        pthread_setname_np(pthread_self(), "scrubber");
        scrubber_.run();
      }) {
  core_.set_scrub_rate(options.scrub_rate);
  core_.set_disk_write_limit(options.disk_write_limit);
  loop_.set_spin(options.daemon.spin);
}

// The gateway goes last: until they have stopped, the other threads may reply through it.
Daemon::~Daemon() {
  if (drive_) {
    drive_->stop();
  }
  transport_->stop();
  mover_.stop();
  mover_thread_.join();
  scrubber_.stop();
  scrubber_thread_.join();
  parts_.gateway.reset();
}

template <class Event>
void Daemon::tell(Event event) {
  const std::lock_guard lock(mutex_);
  event(Clock::now());
}

void Daemon::act() {
  std::unique_lock lock(mutex_);
  const Time next = core_.poll(Clock::now());
  const uint64_t poll = ++polls_;
  awaits_lookup_ = core_.awaits_lookup();
  const auto replies = std::exchange(replies_, {});
  lock.unlock();

  for (const auto& [worker, reply] : replies) {
    parts_.gateway->reply(worker, reply);
  }
  transport_->flush();
  outbox_.flush();
  core_timer_.ring_at(next, poll);
}

Daemon::Ending Daemon::run() {
  const service::StopSignals signals(loop_, [this] { on_stop_signal(); });
  const net::Timer chores(loop_, kChoreInterval, [this] { do_chores(); });
  links_.dial(parts_.masters);
  loop_.after_each_round([this] {
    act();
    loop_.poll_until(awaits_lookup_ ? last_read_ + PollBudget::kLongestPoll : Time{});
  });
  set_time_slice(kBriefSlice);
  loop_.run();
  return ending_;
}

bool Daemon::is_ready() {
  const std::lock_guard lock(mutex_);
  return core_.is_ready(Clock::now());
}

void Daemon::collect(service::Metrics& metrics) {
  std::unique_lock lock(mutex_);
  const protocol::OwnerReport report = core_.report(Clock::now());
  const PullCounts pulls = pulls_;
  const size_t foreign_masters = core_.foreign_links().size();
  const bool sheds_saves = core_.sheds_saves();
  lock.unlock();
  metrics.gauge("owner_sheds_saves", "1 while this host is overloaded, and refuses some writes.",
                sheds_saves ? 1 : 0);
  metrics.gauge("owner_master_links", "Masters that this owner is connected to.", master_links_);
  metrics.gauge("owner_foreign_masters", "Those of them that are of another fleet.",
                foreign_masters);
  add_metrics(*parts_.pool, metrics);
  add_metrics(pulls, metrics);
  add_metrics(report, metrics);
  add_metrics(report.disk, parts_.identity.disk_bytes, metrics);
  add_metrics(transport_->counters(), metrics);
}

void Daemon::on_stop_signal() {
  if (leave_by_) {
    spdlog::warn("stopping at once");
    loop_.stop();
    return;
  }
  spdlog::info("{} for {} at most; a second signal stops at once",
               drive_ ? "writing values to the disk, or moving them away," : "moving values away",
               service::format_duration(drain_timeout_));
  leave_by_ = Clock::now() + drain_timeout_;
  tell([&](Time) { core_.leave(); });
}

void Daemon::report_foreign_masters() {
  std::vector<LinkId> foreign;
  tell([&](Time) { foreign = core_.foreign_links(); });
  for (const LinkId link : foreign) {
    if (const auto master = unreported_masters_.extract(link)) {
      spdlog::error("{} is of another fleet, and is ignored; stop it, or start it on an empty disk",
                    master.mapped());
    }
  }
}

void Daemon::report_disk_state() {
  protocol::DiskReport disk;
  tell([&](Time now) { disk = core_.report(now).disk; });
  log_changes(std::exchange(logged_disk_, disk), disk);
}

void Daemon::do_chores() {
  report_foreign_masters();
  if (drive_) {
    report_disk_state();
  }
  const WorkerFacts facts = parts_.gateway->facts();
  // Only a worker sees how long it has waited for a core, so it counts that itself.
  const ReadCounts reads = parts_.pool->take_read_counts(kLateQueueing, Clock::now());
  bool has_left = false;
  tell([&](Time now) {
    core_.on_reads_counted(reads);
    core_.set_worker_facts(facts.workers, facts.oldest_lease_pid, facts.oldest_lease_seconds);
    if (leave_by_ && now >= *leave_by_ - drain_timeout_ / 2) {
      core_.hurry_leaving();
    }
    has_left = leave_by_ && core_.has_left();
  });
  if (has_left) {
    spdlog::info("stopping: nothing is left to {}", drive_ ? "write or move" : "move");
    loop_.stop();
  } else if (leave_by_ && Clock::now() >= *leave_by_) {
    spdlog::warn("stopping at the --drain-timeout; the rest will be repaired from other copies");
    loop_.stop();
  }
}

// What the core asks for, under its lock.

void Daemon::send_to_master(LinkId link, ByteSpan batch) {
  outbox_.add(link, batch);
}

void Daemon::set_masters(const std::vector<protocol::MasterInfo>& masters) {
  loop_.post([this, masters] {
    std::vector<std::string> addresses;
    net::Links::Directory directory;
    for (const protocol::MasterInfo& master : masters) {
      addresses.push_back(master.address);
      directory.emplace(master.name, master.address);
    }
    links_.dial(addresses);
    links_.set_directory(std::move(directory));
  });
}

void Daemon::reply(WorkerId worker, const protocol::WorkerReply& reply) {
  replies_.emplace_back(worker, reply);
}

void Daemon::start_move(const Move& move) {
  mover_.post([this, move] {
    copy_bytes(parts_.pool->bytes(move.from), parts_.pool->bytes(move.to).data());
    tell([&](Time now) { core_.on_moved(move, now); });
    act();
  });
}

void Daemon::slide(Extent from, Extent to) {
  std::memmove(parts_.pool->bytes(to).data(), parts_.pool->bytes(from).data(), from.size);
}

void Daemon::start_checks(const std::vector<Check>& checks) {
  scrubber_.post([this, checks] {
    std::vector<size_t> mismatches;
    for (size_t index = 0; index < checks.size(); ++index) {
      if (crc32c(parts_.pool->bytes(checks[index].extent)) != checks[index].checksum) {
        mismatches.push_back(index);
      }
    }
    tell([&](Time now) { core_.on_checked(mismatches, now); });
    act();
  });
}

void Daemon::on_bad_copy(const protocol::Value& value, BadCopy what) {
  scrubber_.post([value, what] {  // A log that blocks must not hold the core's lock.
    if (what == BadCopy::kDamaged) {
      spdlog::error(
          "dropped a damaged copy of {} ({} bytes): it no longer matches its checksum, so a worker "
          "has written to it after a commit, or this host's memory is failing",
          to_hex(value.key), value.size);
    } else {
      spdlog::warn("telling the masters that there is no good copy of {} here", to_hex(value.key));
    }
  });
}

void Daemon::on_registered(Incarnation incarnation, const protocol::Settings& settings) {
  transport_->set_identity({fleet_id(settings), incarnation});
  loop_.post([this, incarnation, settings] {
    transport_->accept_from(std::move(parts_.listening));
    parts_.gateway->admit(loop_, *parts_.pool, settings, *this);
    spdlog::info("joined the fleet as incarnation {}", raw(incarnation));
  });
}

void Daemon::on_fenced() {
  ending_ = Ending::kFenced;
  loop_.stop();
}

void Daemon::on_fleet_replaced() {
  ending_ = leave_by_ ? Ending::kStopped : Ending::kFleetReplaced;
  loop_.stop();
}

// Events, each on the thread of the part that it comes from.

void Daemon::on_link_up(LinkId link, const net::Peer& peer) {
  spdlog::info("linked to {} at {}", peer.name, peer.address);
  ++master_links_;
  unreported_masters_[link] = peer.name + " at " + peer.address;
  tell([&](Time now) { core_.on_link_up(link, now); });
}

bool Daemon::on_frame(LinkId link, ByteSpan payload) {
  bool understood = true;
  tell([&](Time now) { understood = core_.on_master_batch(link, payload, now); });
  return understood;
}

void Daemon::on_link_down(LinkId link) {
  --master_links_;
  unreported_masters_.erase(link);
  tell([&](Time now) { core_.on_link_down(link, now); });
}

void Daemon::on_request(WorkerId worker, const protocol::WorkerRequest& request) {
  tell([&](Time now) {
    last_read_ = std::holds_alternative<protocol::Read>(request) ? now : last_read_;
    core_.on_request(worker, request, now);
  });
}

void Daemon::on_worker_gone(WorkerId worker) {
  tell([&](Time now) { core_.on_worker_gone(worker, now); });
}

void Daemon::on_pulled(transfer::PullId id, transfer::PullResult result, Duration connecting) {
  tell([&](Time now) {
    ++pulls_.at(raw(result));
    core_.on_pulled(id, result, now, connecting);
  });
}

void Daemon::on_asked(transfer::ServeId id, const transfer::Route& route) {
  tell([&](Time now) { core_.on_asked(id, route, now); });
}

void Daemon::on_served(transfer::ServeId id) {
  tell([&](Time now) { core_.on_served(id, now); });
}

void Daemon::on_note(Incarnation sender, ByteSpan note) {
  tell([&](Time now) { core_.on_note(sender, note, now); });
}

void Daemon::on_unreachable(Incarnation peer) {
  tell([&](Time now) { core_.on_unreachable(peer, now); });
  act();
}

void Daemon::on_disk_opened(std::optional<std::vector<DiskEntry>> entries) {
  tell([&](Time now) { core_.on_disk_opened(std::move(entries), now); });
  act();
}

void Daemon::on_disk_done(std::span<const DiskCompletion> completions) {
  tell([&](Time now) {
    for (const auto& [id, result] : completions) {
      core_.on_disk_done(id, result, now);
    }
  });
  act();
}

}  // namespace poolkv::owner
