// Whatever one master could send another, amid the frames of three real ones. It may harm their
// state, but must crash none of them, also when they read their disks again.
#include "base/format_mark.h"
#include "consensus/snapshot/snapshot.h"
#include "input.h"
#include "master/core/membership/fleet_state.h"
#include "master/core/notes.h"
#include "master/core/shard_state/commands.h"
#include "master/core/shard_state/snapshot_pieces.h"
#include "masters.h"

namespace poolkv::fuzz {
namespace {

using namespace consensus;  // NOLINT(google-build-using-namespace)

// Chance would never hit on an id or on the end of a log, so most lies start from the truth.
class Liar {
 public:
  Liar(Input& input, const Masters& masters, size_t from, size_t to)
      : input_(input),
        masters_(masters),
        from_(masters.id_of(from)),
        to_(masters.id_of(to)),
        group_(input.byte() < 250 ? static_cast<GroupId>(input.byte() % 2) : input.make<GroupId>()),
        log_(masters.log_of(to, group_)),
        term_(near(log_.term)) {}

  Bytes lie() {
    say(Descent{.term = term_, .membership_history = log_.membership_history});
    switch (input_.byte() % 8) {
      case 0:
      case 1:
        return input_.message<Message>();
      case 2:
        say(Note{any_batch<master::MasterNote>()});
        break;
      case 3:
        say(any_step(input_.make<RaftType>()));
        break;
      case 4:
        say(any_step(RaftType::kHeartbeat));
        break;
      case 5:
        say_snapshot();
        break;
      default:
        say(any_append());
    }
    return said_;
  }

 private:
  void say(auto body) { encode(Message{group_, std::move(body)}, kNewestFormat, said_); }

  template <class Number>
  Number near(Number truth) {
    const uint8_t choice = input_.byte();
    if (choice >= 240) {
      return input_.make<Number>();
    }
    return choice < 128 ? truth : Number{raw(truth) + choice % 4 - 1};
  }

  MasterId any_master() {
    const uint8_t choice = input_.byte();
    return near(masters_.id_of(choice % Masters::kCount));
  }

  template <class T>
  Bytes any_batch() {
    Bytes bytes;
    append_mark(kNewestFormat, bytes);
    std::ranges::copy(input_.message<T>(), std::back_inserter(bytes));
    return bytes;
  }

  RaftMessage any_step(RaftType type) {
    return {.type = type,
            .from = from_,
            .to = to_,
            .term = term_,
            .log = {near(log_.last.term), near(log_.last.index)},
            .commit = near(log_.last.index),
            .hint = near(log_.last.index),
            .rejects = input_.make<bool>(),
            .ends_handover = input_.make<bool>()};
  }

  RaftMessage any_append() {
    RaftMessage append = any_step(RaftType::kAppend);
    LogIndex index = append.log.index;
    for (int count = input_.byte() % 4; count >= 0; --count) {
      index = successor(index);
      Entry& entry = append.entries.emplace_back(Entry{{term_, index}, input_.byte() % 4 == 3});
      if (entry.changes_members) {
        entry.data = encode(MemberChange{input_.make<Role>(), any_master(), input_.byte()});
      } else {
        entry.data = group_ == kRootGroup ? any_batch<master::RootCommand>()
                                          : any_batch<master::ShardCommand>();
      }
    }
    append.commit = near(index);
    return append;
  }

  void say_snapshot() {
    SnapshotHeader header{.term = near(term_),
                          .last = {near(term_), near(successor(log_.last.index))},
                          .membership = {log_.voters},
                          .membership_history = log_.membership_history,
                          .commit_history = {{log_.term_span}}};
    for (int count = input_.byte() % 4; count > 1; --count) {
      header.membership.apply({input_.make<Role>(), any_master()});
    }
    Chunk chunk{.term = term_, .bytes = encode_marked(header, kNewestFormat)};
    say(chunk);
    ++chunk.number;
    chunk.bytes =
        group_ == kRootGroup ? any_batch<master::FleetState::Facts>() : any_batch<master::Piece>();
    say(chunk);
    say(Chunk{.term = term_, .number = chunk.number + 1, .is_end = true});
  }

  Input& input_;
  const Masters& masters_;
  const MasterId from_;
  const MasterId to_;
  const GroupId group_;
  const LogSummary log_;  // The receiver's.
  const Term term_;
  Bytes said_;
};

}  // namespace

void run(Input& input) {
  constexpr int kMostLies = 12;
  Masters masters;
  for (int lie = 0; lie < kMostLies && !input.done(); ++lie) {
    const size_t from = input.byte() % Masters::kCount;
    const size_t to = (from + 1 + input.byte() % 2) % Masters::kCount;
    masters.forge(from, to, Liar(input, masters, from, to).lie());
    masters.pass(input.byte() % 8 * 50ms);
  }
  masters.pass(600ms);
  for (size_t index = 0; index < Masters::kCount; ++index) {
    masters.restart(index);
  }
  masters.pass(1s);
}

}  // namespace poolkv::fuzz
