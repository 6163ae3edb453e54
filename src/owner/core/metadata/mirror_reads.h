#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>

#include "owner/core/masters/master_links.h"
#include "protocol/mirror_question.h"

namespace poolkv::owner {

// Asks all the mirrors of each key's shard at once, and weighs their votes. One mirror gets all its
// keys of a call in one question. README.md says when a mirror is late, and what follows.
class MirrorReads {
 public:
  struct Hooks {
    std::function<void(Incarnation mirror, const protocol::AskMirror&)> post;
    std::function<protocol::MirrorAnswer(const protocol::AskMirror&)> ask_own_tables;
  };

  // Any of these may be called from within `ask`.
  class Asker {
   public:
    virtual ~Asker() = default;
    // At most once for each key: Present, or Absent if all of its shard's mirrors say so. That is
    // no not-found, but no put that was acknowledged before the question has been overlooked.
    virtual void on_verdict(size_t position, const protocol::Vote& verdict) = 0;
    // No mirror that is still awaited could decide these. A late one may yet bring a verdict.
    virtual void on_undecided(std::vector<uint16_t> positions) = 0;
  };

  struct Options {
    bool takes_absent = false;  // If not, such keys are undecided.
    bool is_for_pool = false;   // See protocol::AskMirror.
  };

  // Totals since the start.
  struct Counts {
    uint64_t questions = 0;  // To other owners.
    uint64_t late_questions = 0;
    uint64_t present = 0;  // These three count keys.
    uint64_t absent = 0;
    uint64_t undecided = 0;
  };

  // What a leader and its mirrors each get beyond the other's round trips. It is above the usual
  // hiccups of a busy host, and a third of a usual restore's p99.
  static constexpr Duration kLeastPatience = 2ms;

  MirrorReads(const LocalState& state, MasterLinks& links, Hooks hooks)
      : state_(state), links_(links), hooks_(std::move(hooks)) {}

  bool can_ask(GroupId shard) const;
  // At most kMaxQuestionKeys.
  void ask(std::span<const Digest> keys, Options options, std::shared_ptr<Asker> asker);
  // How long a fetch into the pool waits for its leader alone.
  Duration patience_with_leader() const { return kLeastPatience + 2 * round_trip_; }
  size_t keys_awaited() const { return keys_awaited_; }
  const Counts& counts() const { return counts_; }

  void on_answer(const protocol::MirrorAnswer& answer);
  // Returns when to call it again.
  Time poll();

 private:
  struct Key {
    enum class Stage : uint8_t { kAwaited, kUndecided, kDecided };

    Digest digest;
    LogIndex lineup{};  // The version that was asked.
    GroupId shard{};
    uint8_t absences_needed = 0;
    uint8_t answers_awaited = 0;
    Stage stage = Stage::kAwaited;
  };

  // One call of `ask`.
  struct Inquiry {
    std::shared_ptr<Asker> asker;
    Options options;
    std::vector<Key> keys;
    size_t awaited = 0;
    std::vector<uint16_t> undecided;  // The asker has yet to be told of them.
    bool is_timed = false;            // Its first answer has counted towards `round_trip_`.
  };

  struct Question {
    Incarnation mirror{};
    bool tells_holders = false;
    bool is_awaited = false;
    std::vector<uint16_t> positions;
    std::shared_ptr<Inquiry> inquiry;
    Time sent;
    Time due;  // When it is late, or once it is, when it is forgotten.
    bool is_late = false;
  };

  using Drafts = absl::InlinedVector<Question, 8>;

  // Of a mirror that has answered nothing since a question became late.
  struct Silence {
    Time since;
    Time last_asked;
  };

  void enrol(Inquiry& inquiry, std::span<const Digest> keys);
  void ask_own_tables(Inquiry& inquiry);
  Drafts draft_questions(Inquiry& inquiry);
  bool is_worth_asking(Incarnation mirror);
  void send(Question question);
  protocol::AskMirror message_for(const Inquiry& inquiry, std::span<const uint16_t> positions,
                                  bool tells_holders);
  void count_votes(Inquiry& inquiry, std::span<const uint16_t> positions,
                   const protocol::MirrorAnswer& answer);
  void stop_awaiting(Question& question);
  void set_stage(Inquiry& inquiry, uint16_t position, Key::Stage stage);
  void tell_undecided(Inquiry& inquiry);

  const LocalState& state_;
  MasterLinks& links_;
  Hooks hooks_;
  std::map<protocol::QuestionId, Question> questions_;
  std::set<std::pair<Time, protocol::QuestionId>> agenda_;
  absl::flat_hash_map<Incarnation, Silence> silences_;
  protocol::QuestionId last_id_{};
  size_t keys_awaited_ = 0;
  Duration round_trip_{};  // Smoothed.
  Counts counts_;
};

}  // namespace poolkv::owner
