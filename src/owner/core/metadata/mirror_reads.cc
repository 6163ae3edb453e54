#include "owner/core/metadata/mirror_reads.h"

#include "base/sabotage.h"

namespace poolkv::owner {
namespace {

// A long `match` queues behind its own questions.
constexpr Duration kPatienceForAKey = 1us;
// The leader that is asked in a late mirror's place may be later still.
constexpr Duration kUseOfLateAnswer = 200ms;
// So that no questions pile up at a mirror that has stopped.
constexpr Duration kLongSilence = 50ms;
constexpr Duration kPingInterval = 100ms;
// A silence is evidence only while its mirror is being asked.
constexpr Duration kForgetSilenceAfter = 1s;
constexpr size_t kSilencesWorthSweeping = 256;
constexpr int kWeightOfPastRoundTrips = 8;

bool is_of_lineup(const protocol::MirrorAnswer& answer, GroupId shard, LogIndex lineup) {
  const auto table = std::ranges::find(answer.tables, shard, &protocol::TableVersion::shard);
  return table != answer.tables.end() &&
         (table->lineup == lineup || !enforced(Safeguard::kMissNeedsOneLineup));
}

}  // namespace

// An owner without a lease may have been fenced unawares, and may then serve nothing.
bool MirrorReads::can_ask(GroupId shard) const {
  return !links_.lineup(shard).mirrors.empty() &&
         (links_.cannot_be_fenced(shard) || !enforced(Safeguard::kAskMirrorsUnderLease));
}

void MirrorReads::ask(std::span<const Digest> keys, Options options, std::shared_ptr<Asker> asker) {
  const auto inquiry = std::make_shared<Inquiry>(Inquiry{std::move(asker), options});
  enrol(*inquiry, keys);
  ask_own_tables(*inquiry);
  for (Question& question : draft_questions(*inquiry)) {
    question.inquiry = inquiry;
    send(std::move(question));
  }
  tell_undecided(*inquiry);
}

void MirrorReads::enrol(Inquiry& inquiry, std::span<const Digest> keys) {
  inquiry.keys.reserve(keys.size());
  for (const Digest& digest : keys) {
    const GroupId shard = state_.shard_of(digest);
    const protocol::Lineup& lineup = links_.lineup(shard);
    const size_t mirrors = can_ask(shard) ? lineup.mirrors.size() : 0;
    inquiry.keys.push_back({digest, lineup.version, shard, static_cast<uint8_t>(mirrors)});
  }
  inquiry.awaited = keys.size();
  keys_awaited_ += keys.size();
}

// First, since the other mirror need not be asked for what is present here.
void MirrorReads::ask_own_tables(Inquiry& inquiry) {
  std::vector<uint16_t> positions;
  for (uint16_t position = 0; const Key& key : inquiry.keys) {
    if (key.absences_needed > 0 &&
        std::ranges::count(links_.lineup(key.shard).mirrors, state_.self) > 0) {
      positions.push_back(position);
    }
    ++position;
  }
  if (!positions.empty()) {
    count_votes(inquiry, positions,
                hooks_.ask_own_tables(message_for(inquiry, positions, /*tells_holders=*/true)));
  }
}

MirrorReads::Drafts MirrorReads::draft_questions(Inquiry& inquiry) {
  Drafts drafts;
  absl::flat_hash_map<std::pair<Incarnation, bool>, size_t> places;
  // The drafts that take a shard's keys, worked out once for each shard.
  absl::flat_hash_map<GroupId, absl::InlinedVector<size_t, 2>> routes;
  const auto route_of = [&](GroupId shard) {
    absl::InlinedVector<size_t, 2> route;
    bool has_teller = false;
    for (const Incarnation mirror : links_.lineup(shard).mirrors) {
      if (mirror == state_.self || !is_worth_asking(mirror)) {
        continue;
      }
      const bool is_awaited = !silences_.contains(mirror);
      const bool tells_holders = is_awaited && !std::exchange(has_teller, true);
      const auto [place, is_new] = places.try_emplace({mirror, tells_holders}, drafts.size());
      if (is_new) {
        drafts.push_back({mirror, tells_holders, is_awaited});
      }
      route.push_back(place->second);
    }
    return route;
  };
  for (size_t index = 0; index < inquiry.keys.size(); ++index) {
    const auto position = static_cast<uint16_t>(index);
    Key& key = inquiry.keys[position];
    if (key.stage == Key::Stage::kAwaited && key.absences_needed > 0) {
      const auto [route, is_new] = routes.try_emplace(key.shard);
      if (is_new) {
        route->second = route_of(key.shard);
      }
      for (const size_t place : route->second) {
        drafts[place].positions.push_back(position);
        key.answers_awaited += drafts[place].is_awaited ? 1 : 0;
      }
    }
    if (key.stage == Key::Stage::kAwaited && key.answers_awaited == 0) {
      set_stage(inquiry, position, Key::Stage::kUndecided);
    }
  }
  return drafts;
}

// One that has long been silent gets a question only now and then.
bool MirrorReads::is_worth_asking(Incarnation mirror) {
  const auto found = silences_.find(mirror);
  if (found == silences_.end() || state_.now < found->second.since + kLongSilence) {
    return true;
  }
  Time& last_asked = found->second.last_asked;
  if (state_.now > last_asked + kForgetSilenceAfter) {
    silences_.erase(found);
    return true;
  }
  if (state_.now >= last_asked + kPingInterval) {
    last_asked = state_.now;
    return true;
  }
  return false;
}

// The wait grows with the masters' round trip. So a long network makes no mirror late, and if all
// hosts turn to the leaders at once, these soon get fewer keys.
void MirrorReads::send(Question question) {
  const protocol::AskMirror message =
      message_for(*question.inquiry, question.positions, question.tells_holders);
  hooks_.post(question.mirror, message);
  ++counts_.questions;
  question.sent = state_.now;
  question.due = state_.now + kLeastPatience + 2 * links_.hedge_policy().usual_round_trip() +
                 static_cast<int64_t>(keys_awaited_) * kPatienceForAKey;
  agenda_.emplace(question.due, message.id);
  questions_.emplace(message.id, std::move(question));
}

protocol::AskMirror MirrorReads::message_for(const Inquiry& inquiry,
                                             std::span<const uint16_t> positions,
                                             bool tells_holders) {
  last_id_ = successor(last_id_);
  protocol::AskMirror message{state_.self, last_id_, tells_holders, inquiry.options.is_for_pool};
  message.keys.reserve(positions.size());
  for (const uint16_t position : positions) {
    message.keys.push_back(inquiry.keys[position].digest);
  }
  return message;
}

void MirrorReads::on_answer(const protocol::MirrorAnswer& answer) {
  silences_.erase(answer.sender);
  const auto found = questions_.find(answer.id);
  if (found == questions_.end() || found->second.mirror != answer.sender) {
    return;
  }
  Question question = std::move(questions_.extract(found).mapped());
  agenda_.erase({question.due, answer.id});
  Inquiry& inquiry = *question.inquiry;
  if (!std::exchange(inquiry.is_timed, true)) {
    round_trip_ += (state_.now - question.sent - round_trip_) / kWeightOfPastRoundTrips;
  }
  count_votes(inquiry, question.positions, answer);
  stop_awaiting(question);
}

void MirrorReads::count_votes(Inquiry& inquiry, std::span<const uint16_t> positions,
                              const protocol::MirrorAnswer& answer) {
  for (size_t at = 0; at < std::min(positions.size(), answer.votes.size()); ++at) {
    Key& key = inquiry.keys[positions[at]];
    if (key.stage == Key::Stage::kDecided) {
      continue;
    }
    const protocol::Vote& vote = answer.votes[at];
    const auto* present = std::get_if<protocol::Present>(&vote);
    const bool is_miss =
        std::holds_alternative<protocol::Absent>(vote) &&
        is_of_lineup(answer, key.shard, key.lineup) &&
        (--key.absences_needed == 0 || !enforced(Safeguard::kMissNeedsWholeLineup)) &&
        (inquiry.options.takes_absent || !enforced(Safeguard::kMirrorsMissIsInexact));
    if (is_miss || (present != nullptr && present->value.key == key.digest)) {
      ++(is_miss ? counts_.absent : counts_.present);
      set_stage(inquiry, positions[at], Key::Stage::kDecided);
      inquiry.asker->on_verdict(positions[at], vote);
    }
  }
}

Time MirrorReads::poll() {
  while (!agenda_.empty() && agenda_.begin()->first <= state_.now) {
    const protocol::QuestionId id = agenda_.extract(agenda_.begin()).value().second;
    Question& question = questions_.at(id);
    if (std::exchange(question.is_late, true)) {
      questions_.erase(id);
      continue;
    }
    ++counts_.late_questions;
    silences_.try_emplace(question.mirror, Silence{state_.now, state_.now});
    question.due = state_.now + kUseOfLateAnswer;
    agenda_.emplace(question.due, id);
    stop_awaiting(question);
  }
  if (silences_.size() > kSilencesWorthSweeping) {
    absl::erase_if(silences_, [&](const auto& entry) {
      return state_.now > entry.second.last_asked + kForgetSilenceAfter;
    });
  }
  return agenda_.empty() ? Time::max() : agenda_.begin()->first;
}

// The undecided keys wait for the others, so that each leader gets one message.
void MirrorReads::stop_awaiting(Question& question) {
  if (!std::exchange(question.is_awaited, false)) {
    return;
  }
  Inquiry& inquiry = *question.inquiry;
  for (const uint16_t position : question.positions) {
    if (Key& key = inquiry.keys[position];
        --key.answers_awaited == 0 && key.stage == Key::Stage::kAwaited) {
      set_stage(inquiry, position, Key::Stage::kUndecided);
    }
  }
  if (inquiry.awaited == 0) {
    tell_undecided(inquiry);
  }
}

void MirrorReads::set_stage(Inquiry& inquiry, uint16_t position, Key::Stage stage) {
  if (std::exchange(inquiry.keys[position].stage, stage) == Key::Stage::kAwaited) {
    --inquiry.awaited;
    --keys_awaited_;
  }
  if (stage == Key::Stage::kUndecided) {
    inquiry.undecided.push_back(position);
  }
}

void MirrorReads::tell_undecided(Inquiry& inquiry) {
  std::erase_if(inquiry.undecided, [&](uint16_t position) {
    return inquiry.keys[position].stage == Key::Stage::kDecided;
  });
  if (!inquiry.undecided.empty()) {
    counts_.undecided += inquiry.undecided.size();
    inquiry.asker->on_undecided(std::exchange(inquiry.undecided, {}));
  }
}

}  // namespace poolkv::owner
