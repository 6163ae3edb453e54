#include "master/daemon/server.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/codec.h"
#include "base/system.h"
#include "master/core/membership/bootstrap.h"

namespace poolkv::master {
namespace {

// A thread with more frames is more often awake when the next comes, so links are not spread thin.
// This many owners at the full rate keep one about half busy.
constexpr size_t kLinksPerThread = 100;

// Raft sends again what is lost, so nothing is gained by queueing for a master that does not read.
constexpr size_t kMaxRaftBacklog = 32 * kMiB;

// Those that are not needed sleep.
Threading threading_for(const Options& options) {
  const unsigned cores = usable_cores();
  return {.link_threads =
              options.link_threads > 0 ? options.link_threads : std::clamp(cores * 3 / 4, 1U, 24U),
          .apply_threads = std::clamp(cores / 4, 1U, 4U)};
}

consensus::Options node_options(const Options& options) {
  const auto time_of_day = std::chrono::system_clock::now().time_since_epoch();
  return {.self = master_id(options.daemon.name),
          .seed = entropy(),
          .run_number = static_cast<uint64_t>(std::max<int64_t>(time_of_day / 1us, 0)),
          .disk_log_bytes = options.log_bytes,
          .cpu_time = process_cpu_time};
}

// The first frame in each direction between two masters.
struct Introduction {
  ClusterId cluster;
  uint64_t process = 0;
};

}  // namespace

Server::Server(const Options& options, const std::vector<protocol::MasterInfo>& listed,
               net::EventLoop& loop, consensus::Disk& disk, service::Endpoints& endpoints)
    : loop_(loop),
      self_(master_id(options.daemon.name)),
      process_(entropy() | 1),
      listed_(listed),
      data_dir_(options.data_dir),
      cluster_id_(read_cluster_id(data_dir_)),
      links_(loop, {net::Role::kMaster, options.daemon.name}, endpoints.credentials, *this),
      node_(node_options(options), *this, disk),
      master_(options.daemon.name, {entropy(), entropy()}, node_, *this, threading_for(options),
              entropy()),
      apply_threads_(master_, threading_for(options).apply_threads),
      links_per_thread_(options.link_threads > 0 ? 1 : kLinksPerThread) {
  for (size_t thread = 0; thread < threading_for(options).link_threads; ++thread) {
    link_threads_.emplace_back(options, endpoints.credentials, master_.frontend(thread));
  }
  node_.start(master_, Clock::now());
  set_masters(listed_);
  links_.accept_from(std::move(endpoints.listening));
}

Time Server::poll() {
  node_.poll(Clock::now());
  master_.flush();
  const Time next = master_.poll(Clock::now());
  const Time next_for_node = node_.poll(Clock::now());
  master_.flush();
  return std::min(next, next_for_node);
}

std::string Server::name_of(MasterId master) const {
  const auto found = names_.find(master);
  return found != names_.end() ? found->second : "master " + std::to_string(raw(master));
}

net::Links* Server::home_for(const net::Peer& peer) {
  if (peer.role == net::Role::kMaster) {
    return nullptr;
  }
  size_t links = 0;
  for (const LinkThread& thread : link_threads_) {
    links += thread.link_count();
  }
  const auto in_use =
      std::views::take(link_threads_, static_cast<std::ptrdiff_t>(links / links_per_thread_ + 1));
  return &std::ranges::min_element(in_use, {}, &LinkThread::link_count)->home_for_one_more();
}

void Server::on_link_up(LinkId link, const net::Peer& peer) {
  const MasterId master = master_id(peer.name);
  raft_links_[link] = {master, (peer.side == net::Side::kDialer) == (self_ < master)};
  links_.send(link, encode(Introduction{cluster_id_, process_}));
}

bool Server::on_frame(LinkId link, ByteSpan payload) {
  RaftLink& peer = raft_links_.at(link);
  if (peer.process != 0) {
    return node_.on_frame(peer.master, payload, Clock::now());
  }
  const auto introduction = decode<Introduction>(payload);
  if (introduction && check_cluster_id(link, peer.master, introduction->cluster)) {
    const size_t before = processes(peer.master);
    peer.process = introduction->process;
    if (before == 1 && processes(peer.master) == 2) {
      spdlog::warn("two processes go by the name {}; if both go on running, stop the older",
                   name_of(peer.master));
    }
  }
  return peer.process != 0;
}

bool Server::check_cluster_id(LinkId link, MasterId master, const ClusterId& theirs) {
  const std::optional<ClusterId> merged = merge(cluster_id_, theirs);
  if (!merged) {
    if (foreigners_.insert(master).second) {
      spdlog::error(
          "{} is of another fleet: it was formatted at another time, or with other masters or "
          "settings. Stop whichever does not belong, and start it on an empty disk",
          name_of(master));
    }
    return false;
  }
  foreigners_.erase(master);
  if (*merged == cluster_id_) {
    return true;
  }
  if (const auto written = write_cluster_id(data_dir_, *merged); !written) {
    spdlog::error(written.error().message);
    return false;
  }
  // Those who took this master for one with an empty disk must look again.
  for (const auto& [other, raft] : raft_links_) {
    if (!cluster_id_.is_known() && other != link) {
      links_.close(other);
    }
  }
  cluster_id_ = *merged;
  return true;
}

void Server::on_link_down(LinkId link) {
  raft_links_.erase(link);
}

void Server::send(size_t link_thread, LinkId link, ByteSpan batch) {
  link_threads_[link_thread].send(link, batch);
}

void Server::send(MasterId to, ByteSpan frame) {
  for (const LinkId link : links_to(to)) {
    if (links_.backlog(link) < kMaxRaftBacklog) {
      links_.send(link, frame);
    }
  }
}

absl::InlinedVector<LinkId, 2> Server::links_to(MasterId master) const {
  absl::InlinedVector<LinkId, 2> chosen;
  for (const auto& [link, raft] : raft_links_) {
    if (raft.master != master || raft.process == 0) {
      continue;
    }
    auto* const earlier = std::ranges::find(
        chosen, raft.process, [&](LinkId other) { return raft_links_.at(other).process; });
    if (earlier == chosen.end()) {
      chosen.push_back(link);
    } else if (raft.is_preferred || !raft_links_.at(*earlier).is_preferred) {
      *earlier = link;
    }
  }
  return chosen;
}

// The command line's address wins, so that a master can be moved to another machine.
void Server::set_masters(const std::vector<protocol::MasterInfo>& masters) {
  std::vector<std::string> addresses;
  net::Links::Directory directory;
  for (const protocol::MasterInfo& master : masters) {
    names_[master.id] = master.name;
    const auto listed = std::ranges::find(listed_, master.id, &protocol::MasterInfo::id);
    directory[master.name] = listed != listed_.end() ? listed->address : master.address;
    if (master.id != self_) {
      addresses.push_back(directory[master.name]);
    }
  }
  links_.dial(addresses);
  links_.set_directory(std::move(directory));
}

}  // namespace poolkv::master
