#pragma once

#include "owner/core/read/fetcher.h"
#include "owner/core/read/lookups.h"
#include "owner/core/repair/auditor.h"
#include "owner/core/write/verifier.h"

namespace poolkv::owner {

// Workers' reads: one round of lookups for all the keys, then all the fetches at once.
class Reads {
 public:
  Reads(Context& context, const Fleet& fleet, Copies& copies, Lookups& lookups, Fetcher& fetcher,
        Auditor& auditor, Verifier& verifier)
      : context_(context),
        fleet_(fleet),
        copies_(copies),
        lookups_(lookups),
        fetcher_(fetcher),
        auditor_(auditor),
        verifier_(verifier) {}

  void start(WorkerId worker, const protocol::Read& request);
  void locate(WorkerId worker, const protocol::Locate& request);
  void on_worker_gone(WorkerId worker);
  // Starts the fetches that can start, and answers the reads that are done.
  void poll();
  bool has_work() const { return !changed_.empty(); }

 private:
  enum class Stage : uint8_t { kAsking, kFound, kFetching, kDone };

  struct Item {
    Stage stage = Stage::kAsking;
    // What to answer if time ran out now.
    protocol::ReadStatus status = protocol::ReadStatus::kNoQuorum;
    Hold copy;
    bool asked = false;  // Then the leader has told the holders of this read.
    bool takes_quorum = true;
    uint32_t charged_bytes = 0;
    WriteId failing;  // The value that could not be fetched, and since when.
    Time failing_since;
    Alarms::Handle retry;
    Time fetching_since;
    protocol::ReadTimes times;  // Of its fetches that are over.
  };

  struct Read {
    WorkerId worker{};
    protocol::Read request;
    std::vector<Item> items;
    uint64_t charged_bytes = 0;
    bool changed = false;
    Alarms::Handle deadline;
    Time began;
    size_t last_fetched = 0;
    std::vector<uint16_t> arrived;  // Since the worker was last told, if it wants to be.
  };

  // Callbacks carry this, since the read may be over by the time they run.
  struct Ticket {
    uint64_t read : 48;
    uint64_t item : 16;
  };

  void ask(Ticket ticket);
  void on_answer(Ticket ticket, const Answer& answer);
  void verify(Ticket ticket, Item& item, const protocol::Record& record);
  void on_fetched(Ticket ticket, FetchResult result);
  void retry_or_fail(Ticket ticket, Read& read, Item& item);
  // Null if the read is over.
  Read* touch_read(uint64_t id);

  // Whether there is nothing left to wait for.
  bool advance(uint64_t id, Read& read);
  void start_fetch(Ticket ticket, Read& read, Item& item);
  static void note_arrival(Read& read, size_t index);
  void finish(uint64_t id);
  protocol::ReadTimes times_of(const Read& read) const;
  protocol::ReadResult hand_over(WorkerId worker, const Item& item);

  Context& context_;
  const Fleet& fleet_;
  Copies& copies_;
  Lookups& lookups_;
  Fetcher& fetcher_;
  Auditor& auditor_;
  Verifier& verifier_;
  std::map<uint64_t, Read> reads_;
  std::map<uint64_t, Alarms::Handle> locates_;
  std::vector<uint64_t> changed_;
  uint64_t last_id_ = 0;
};

}  // namespace poolkv::owner
