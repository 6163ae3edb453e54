#pragma once

#include "owner/core/integrity/revalidator.h"
#include "owner/core/metadata/retry_budget.h"
#include "owner/core/metadata/shard_writes.h"
#include "owner/core/peers/fleet.h"
#include "owner/core/write/pin_claims.h"
#include "owner/core/write/reservations.h"
#include "owner/core/write/write_receipt.h"

namespace poolkv::owner {

// The writer's side of a put: have R machines hold the bytes, then commit their names. An
// `if_absent` put that finds a value has that value's holders verify their copies instead.
class Puts {
 public:
  Puts(Context& context, Fleet& fleet, Placer& placer, Copies& copies, ExistingValues& existing,
       Reservations& reservations, SaveCredits& credits, PinClaims& pins, ShardWrites& writes,
       Revalidator& revalidator)
      : context_(context),
        fleet_(fleet),
        placer_(placer),
        copies_(copies),
        existing_(existing),
        reservations_(reservations),
        credits_(credits),
        pins_(pins),
        writes_(writes),
        revalidator_(revalidator) {}

  void start(WorkerId worker, const protocol::Commit& request);
  void on_stored(const protocol::Stored& stored);
  void on_storing(const protocol::Storing& storing);
  void on_unreachable(Incarnation peer);
  void on_worker_gone(WorkerId worker) { runs_.erase(worker); }
  // Whether a put that is under way counts on this owner as one of its holders.
  bool may_name_self() const;

 private:
  // A put starts at the top, and mostly skips the second. If its shard turns it down, it may start
  // at either of the first two again, under a new id.
  enum class Stage : uint8_t {
    kPreparing,   // It waits for credit, a first look at its key, its namespace, or a pin's room.
    kVerifying,   // Its key is taken, and that value's holders are asked to read their copies.
    kCopying,     // Its targets are asked to store it.
    kCommitting,  // It has its copies, or a value to pin, and waits for the shard to decide.
  };

  enum class Standing : uint8_t {
    kAsked,
    kSlow,  // Still in the race, but another has been asked in its place.
    kStored,
    kOut,
  };

  struct Target {
    Incarnation owner{};
    std::string machine;
    protocol::ZoneId zone{};
    Standing standing{};
    bool is_heard = true;  // Since the last reminder, or it was asked only after that.
  };

  // Room in a pin quota.
  struct Grant {
    PinClaims::Claim claim;
    uint32_t size = 0;
    Time until;  // Zero until it is given.
  };

  struct Put {
    Hold copy;
    SaveCredit::Share share;
    Twins::Claim claim;
    Grant grant;
    WriteReceipt receipt;
    protocol::Put commit;  // Its holders are filled in when it has its copies.
    Deadline deadline;
    std::optional<Time> key_taken_at;  // When it first learned of that.
    Stage stage = Stage::kPreparing;
    PinRoom::Promise pin_room;    // If this owner is among its targets.
    bool lacks_pin_room = false;  // Some owner has declined it for that.
    Offer offer;                  // If it is committing, with this owner among its holders.
    std::vector<Target> targets;
    Duration waited{};  // For its targets, by its next reminder.
    Time reminded_at;   // Or when it was placed.
    Alarms::Handle reminder;
    ExistingValues::Search search;
    Alarms::Handle timeout;
    Alarms::Handle lapse;  // Of its grant.

    WriteId id() const { return commit.value.id; }
    size_t count(Standing standing) const;
    protocol::WriteOutcome outcome_at_deadline() const;
  };

  // Puts of one save that are offered to the same owners. It may come in several requests.
  struct Run {
    std::vector<std::pair<Incarnation, unsigned>> holders;  // With the drawback of each one then.
    uint64_t bytes = 0;
  };

  Put& add(Put fresh);
  void begin(Put& put);
  // Null unless the put still waits for that owner.
  Target* awaited(WriteId id, Incarnation owner);

  SaveCredit& credit_of(const Put& put) { return credits_.of(*put.commit.space); }
  // Goes on at once, unless a quota must first give room for a pin of that size.
  void with_grant(Put& put, uint32_t size, const std::function<void()>& go_on);
  void withdraw_at_lapse(Put& put);
  void refuse_pin(Put& put, protocol::WriteOutcome reason);
  void look_first(Put& put);
  // A put whose key was taken goes round these until it has verified a value, or has made one.
  void start_again(WriteId id);
  void bind_again(WriteId id);
  Put& renumber(Put& last);
  void look(Put& put);
  void look_later(Put& put);
  void leave_in_place(Put& put, const protocol::Record& record);

  void place(Put& put);
  void join(Run& run, Put& put);
  // Asks more owners, commits, or gives up: whichever the put's targets now call for.
  void advance(Put& put);
  protocol::WriteOutcome why_too_few_copies(const Put& put) const;
  bool can_hold(const Put& put, Incarnation owner) const;
  unsigned drawback(const Put& put, Incarnation owner) const;
  bool awaits_own_room(const Put& put) const;
  bool may_hold_locally(const Put& put) const;
  bool hold_locally(Put& put);
  bool ask_another(Put& put);
  void ask(Put& put, Incarnation owner);
  void send_store(const Put& put, Incarnation target);
  void remind_later(Put& put);
  bool is_trickling(const Put& put, Incarnation target);
  // False if that target is to be left alone for now.
  bool pay_for_reminder(const Put& put, const Target& target);
  void remind(Put& put);
  void submit(Put& put);
  void send(Put& put);
  void repay(Put& put);

  // Ends a put that has not been sent to its shard. One that has is answered, but goes on.
  void give_up(Put& put, protocol::WriteOutcome reason);
  void finish(WriteId id, protocol::WriteOutcome outcome);
  void drop_targets(Put& put);
  void discard_copies(const Put& put, const protocol::Holders& kept);

  Context& context_;
  Fleet& fleet_;
  Placer& placer_;
  Copies& copies_;
  ExistingValues& existing_;
  Reservations& reservations_;
  SaveCredits& credits_;
  PinClaims& pins_;
  ShardWrites& writes_;
  Revalidator& revalidator_;
  // The burst covers two reminders for each block of 256 KiB in the largest credit.
  RetryBudget reminders_{{.burst = 2048, .attempts_per_retry = 10}};
  absl::flat_hash_map<Incarnation, Time> last_stored_at_;  // By target.
  std::map<WriteId, Put> puts_;
  std::map<WorkerId, Run> runs_;
};

}  // namespace poolkv::owner
