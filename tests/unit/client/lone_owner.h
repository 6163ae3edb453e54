#pragma once

#include <poolkv/types.h>

#include <map>
#include <mutex>
#include <thread>

#include "owner/ipc/gateway.h"

namespace poolkv::test {

// The real pool and gateway around the simplest core that a client can talk to: no masters, no
// peers, slots of one size, and answers that a test can hold back.
class LoneOwner final : private owner::GatewayEvents {
 public:
  struct Options {
    uint64_t pool_bytes = 24 * kMiB;
    uint32_t slot_bytes = 256 * kKiB;
    bool honour_leases = true;
  };

  LoneOwner(const std::string& socket_path, Options options);
  explicit LoneOwner(const std::string& socket_path) : LoneOwner(socket_path, Options()) {}
  ~LoneOwner() override;

  // Requests wait from now until `resume`.
  void stall();
  void resume();
  // Until the lock ends, it reads no further from its sockets.
  std::unique_lock<std::mutex> freeze() { return std::unique_lock(mutex_); }
  // No value is a local hit, though all are still there.
  void lose_serving_lease();

  // Writes a value as a fetch would, into the first slot that is free. False if none is.
  bool store(Key key, ByteSpan value);
  // The same, and announces it to the reads that are held back.
  bool arrive(Key key, ByteSpan value);
  // Flips a value's first bits. It is handed over as a local hit until a worker reports that.
  void damage(Key key, uint64_t bits = 1);

  size_t requests() const;  // That have arrived.
  size_t reservations_made() const;
  size_t stale_abandons() const;  // Of slots that were not reserved.
  size_t reserved() const;
  size_t leased() const;
  owner::WorkerFacts facts() const { return gateway_->facts(); }

 private:
  struct Cell {
    uint32_t size = 0;
    WorkerId reserved_by{};
    bool has_value = false;
    Checksum checksum;
    protocol::ReadStatus status = protocol::ReadStatus::kFetched;
  };

  void on_request(WorkerId worker, const protocol::WorkerRequest& request) override;
  std::vector<SlotId> slots_reserved_by(WorkerId worker) override;
  void on_worker_gone(WorkerId worker) override;

  void handle(WorkerId worker, const protocol::Read& read);
  void handle(WorkerId worker, const protocol::Reserve& reserve);
  void handle(WorkerId worker, const protocol::Commit& commit);
  void handle(WorkerId worker, const protocol::Abandon& abandon);
  void handle(WorkerId worker, const protocol::Erase& erase);
  void handle(WorkerId worker, const protocol::Locate& locate);
  void handle(WorkerId /*worker*/, const protocol::Return& /*links*/) {}        // It lends none.
  void handle(WorkerId /*worker*/, const protocol::OpenNamespace& /*open*/) {}  // It has no root.
  void handle(WorkerId /*worker*/, const protocol::Clear& /*clear*/) {}
  void handle(WorkerId worker, const protocol::LocatePrefix& locate);
  void handle(WorkerId /*worker*/, const protocol::Prefetch& /*prefetch*/) {}  // All is here.
  void handle(WorkerId worker, const protocol::Damaged& damaged);
  void handle(WorkerId /*worker*/, const protocol::Cancel& /*cancel*/) {}  // It answers at once.

  std::optional<SlotId> free_slot() const;
  Extent extent_of(SlotId slot) const;
  bool take_back(WorkerId worker, SlotId slot);
  void set_value(const Digest& key, SlotId slot);
  void end_value(const Digest& key);

  const Options options_;
  const protocol::Settings settings_;
  std::unique_ptr<pool::Pool> pool_;

  mutable std::mutex mutex_;
  std::vector<Cell> cells_;
  std::map<Digest, SlotId> values_;
  bool stalled_ = false;
  std::vector<std::pair<WorkerId, protocol::WorkerRequest>> held_back_;
  size_t requests_ = 0;
  size_t reservations_made_ = 0;
  size_t stale_abandons_ = 0;

  net::EventLoop loop_;
  std::unique_ptr<owner::Gateway> gateway_;
  std::jthread thread_;
};

}  // namespace poolkv::test
