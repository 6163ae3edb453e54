#include "masters.h"

#include "base/check.h"
#include "consensus/node.h"
#include "consensus/recovery/format.h"
#include "consensus/timing.h"
#include "master/core/master.h"
#include "master/core/membership/bootstrap.h"
#include "newest_format.h"

namespace poolkv::fuzz {

class Masters::Process : master::Host, consensus::Network {
 public:
  Process(Masters& all, size_t index)
      : id(all.disks_[index].id(name_of(index), all.random_)),
        node({.self = id,
              .seed = all.random_.next(),
              .run_number = static_cast<uint64_t>(all.now_.time_since_epoch() / 1us),
              .disk_log_bytes = 8 * kKiB},
             *this, all.disks_[index]),
        core(name_of(index), id, {all.random_.next(), 1}, node, *this, {}, 0),
        all_(all) {
    node.start(core, all.now_);
  }

  void poll(Time now) {
    node.poll(now);
    while (core.write(0, now)) {
    }
    core.poll(now);
    node.poll(now);
    core.frontend(0).poll(now);
  }

  const MasterId id;
  consensus::Node node;
  master::Master core;

 private:
  void send(size_t /*link_thread*/, LinkId /*link*/, ByteSpan /*batch*/) override {}
  void wake_writer(size_t /*writer*/) override {}
  void wake_consensus_thread() override {}
  void wake_link_thread(size_t /*link_thread*/) override {}
  void set_masters(const std::vector<protocol::MasterInfo>& /*masters*/) override {}

  void send(MasterId to, ByteSpan frame) override {
    Bytes bytes(frame.begin(), frame.end());
    if (const auto forgery = all_.forgeries_.find({id, to}); forgery != all_.forgeries_.end()) {
      std::ranges::copy(std::exchange(forgery->second, {}), std::back_inserter(bytes));
    }
    all_.under_way_.emplace_back([&all = all_, from = id, to, bytes] {
      for (const auto& process : all.processes_) {
        POOLKV_CHECK(process->id != to || process->node.on_frame(from, bytes, all.now_) ||
                     !all.forgeries_.empty());
      }
    });
  }
  std::vector<MasterId> connected() const override {
    std::vector<MasterId> others;
    for (const auto& process : all_.processes_) {
      if (process && process->id != id) {
        others.push_back(process->id);
      }
    }
    return others;
  }
  std::optional<MasterId> disk_at_address_of(MasterId master) const override {
    for (const auto& process : all_.processes_) {
      if (process && have_same_name(process->id, master)) {
        return process->id;
      }
    }
    return std::nullopt;
  }

  Masters& all_;
};

Masters::Masters() {
  std::vector<protocol::MasterInfo> founders;
  for (size_t index = 0; index < kCount; ++index) {
    founders.push_back({founder_id(name_of(index)), name_of(index), name_of(index)});
  }
  for (size_t index = 0; index < kCount; ++index) {
    disks_[index].make_founder(name_of(index));
    for (const auto& group : master::bootstrap_groups({.shards = 1}, founders)) {
      consensus::bootstrap_group(disks_[index], group.group, group.placement, group.first_entry);
    }
    disks_[index].sync();
    restart(index);
  }
  const auto is_led = [](const auto& process) { return process->node.caught_up(); };
  while (!std::ranges::all_of(processes_, is_led)) {
    pass(consensus::kTick);
  }
}

Masters::~Masters() = default;

void Masters::pass(Duration span) {
  const Time end = now_ + span;
  do {
    now_ = std::min(end, now_ + consensus::kTick);
    settle();
  } while (now_ < end);
}

// An exchange that never ends shows as the fuzzer's time-out. A master that lies may cause one.
void Masters::settle() {
  size_t rounds_left = forgeries_.empty() ? SIZE_MAX : 8;
  do {
    for (const auto& event : std::exchange(under_way_, {})) {
      event();
    }
    for (size_t index = 0; index < kCount; ++index) {
      disks_[index].sync();
      processes_[index]->poll(now_);
    }
  } while (--rounds_left > 0 &&
           (!under_way_.empty() || std::ranges::any_of(disks_, &consensus::MemoryDisk::has_work)));
}

void Masters::restart(size_t index) {
  processes_[index].reset();
  disks_[index].crash(random_);
  now_ += 1ms;
  processes_[index] = std::make_unique<Process>(*this, index);
}

void Masters::wipe(size_t index) {
  processes_[index].reset();
  disks_[index] = {};
  restart(index);
}

void Masters::give(size_t index, ByteSpan order) {
  const LinkId link{random_.next()};
  master::Frontend& frontend = processes_[index]->core.frontend(0);
  frontend.on_link_up(link, protocol::Party::kOperator, "operator", kNewestFormat);
  (void)frontend.on_batch(link, order, now_);
  frontend.on_link_down(link);
}

MasterId Masters::id_of(size_t index) const {
  return processes_[index]->id;
}

consensus::LogSummary Masters::log_of(size_t index, GroupId group) const {
  const std::vector<consensus::ReplicaReport> replicas = processes_[index]->node.replicas(now_);
  const auto found = std::ranges::find(replicas, group, &consensus::ReplicaReport::group);
  return found != replicas.end() ? found->log : consensus::LogSummary{};
}

void Masters::forge(size_t from, size_t to, ByteSpan messages) {
  std::ranges::copy(messages, std::back_inserter(forgeries_[{id_of(from), id_of(to)}]));
}

}  // namespace poolkv::fuzz
