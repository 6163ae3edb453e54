#include "owner/core/mirror/mirror.h"

#include "base/format_mark.h"
#include "base/sabotage.h"
#include "protocol/peer.h"

namespace poolkv::owner {

namespace {

// Four of the longest prompts.
constexpr size_t kMostWaitingUses = 65536;

}  // namespace

protocol::MirrorAnswer Mirror::answer(const protocol::AskMirror& ask, Time now) {
  const std::lock_guard lock(mutex_);
  protocol::MirrorAnswer answer{self_, ask.id};
  if (shards_.empty() || ask.keys.size() > protocol::kMaxQuestionKeys) {
    return answer;
  }
  ++questions_;
  answer.votes.reserve(ask.keys.size());
  const auto to_prefetch = [this](const Digest& key, int step) {
    return shards_[raw(shard_of(key))].table.to_prefetch(key, step);
  };
  for_each_prefetched(ask.keys, to_prefetch, [&](const Digest& key) {
    const GroupId id = shard_of(key);
    const protocol::Vote& vote = answer.votes.emplace_back(judge(ask, key, now));
    if (std::holds_alternative<protocol::Absent>(vote) &&
        std::ranges::count(answer.tables, id, &protocol::TableVersion::shard) == 0) {
      answer.tables.push_back({id, shards_[raw(id)].lineup});
    }
  });
  return answer;
}

Bytes Mirror::answer(Incarnation sender, ByteSpan question, Time now) {
  const auto ask = decode_marked<protocol::AskMirror>(question);
  const Format format = format_of(question);
  if (!ask || ask->sender != sender || format < protocol::MirrorAnswer::kSince) {
    return {};
  }
  return encode_marked(protocol::PeerNote(answer(*ask, now)), format);
}

GroupId Mirror::shard_of(const Digest& key) const {
  return poolkv::shard_of(key, static_cast<uint16_t>(shards_.size() - 1));
}

// The test of a local hit, on a record in place of a copy.
protocol::Vote Mirror::judge(const protocol::AskMirror& ask, const Digest& key, Time now) {
  const GroupId id = shard_of(key);
  Shard& shard = shards_[raw(id)];
  if (now >= shard.deadline) {
    return protocol::Abstains{};
  }
  const MirrorTable::Entry* entry = shard.table.find(key);
  if (entry != nullptr && entry->is_withheld()) {
    return protocol::Abstains{};
  }
  if (entry == nullptr || (shard.generations.is_over(entry->generation()) &&
                           enforced(Safeguard::kMirrorChecksGeneration))) {
    return protocol::Absent{};
  }
  if (entry->holders() != last_judged_.named) {
    last_judged_ = judge(entry->holders());
  }
  if (last_judged_.are_all_away) {
    return protocol::Abstains{};  // Only the leader knows whether it is lost, or who else has it.
  }
  // The holders would turn it away, after it had made room and spent its budget for retries.
  if (ask.is_for_pool && !pool_readers_.admits(entry->value().id, ask.sender, now) &&
      enforced(Safeguard::kLeaveCrowdsToLeader)) {
    return protocol::Abstains{};
  }
  if (ask.tells_holders && waiting_uses_ < kMostWaitingUses && shard.touches.is_news(key, now) &&
      enforced(Safeguard::kMirrorReportsUses)) {
    uses_[id].push_back({key, entry->holders(), ask.sender});
    waiting_uses_.store(waiting_uses_ + 1, std::memory_order_relaxed);
  }
  return protocol::Present{entry->value(), last_judged_.shown, last_judged_.is_any_away};
}

Mirror::JudgedHolders Mirror::judge(const protocol::Holders& holders) const {
  JudgedHolders judged{holders, holders};
  for (Incarnation& holder : std::span(judged.shown).first(protocol::named(holders).size())) {
    const auto member = holders_.is_present.find(holder);
    const bool is_member = member != holders_.is_present.end();
    const bool is_gone = holder == protocol::kVacancy || (!is_member && holder <= holders_.newest);
    const bool is_away = is_gone || (is_member && !member->second);
    judged.is_any_away |= is_away;
    judged.are_all_away &= is_away;
    if (is_gone && enforced(Safeguard::kMirrorHidesFenced)) {
      holder = protocol::kVacancy;
    }
  }
  return judged;
}

Mirror::Totals Mirror::totals(Time now) const {
  const std::lock_guard lock(mutex_);
  Totals totals{.questions = questions_};
  for (const Shard& shard : shards_) {
    totals.shards += now < shard.deadline ? 1 : 0;
    totals.records += shard.table.size();
    totals.bytes += shard.table.bytes();
  }
  return totals;
}

void Mirror::start(Incarnation self, uint16_t shards) {
  const std::lock_guard lock(mutex_);
  self_ = self;
  shards_.resize(shards + 1);
}

void Mirror::set_holders(KnownHolders holders) {
  const std::lock_guard lock(mutex_);
  std::swap(holders_, holders);
  last_judged_ = {};
}

void Mirror::answer_until(GroupId shard, Time deadline) {
  const std::lock_guard lock(mutex_);
  shards_[raw(shard)].deadline = deadline;
}

void Mirror::apply(GroupId id, const protocol::Changes& changes) {
  const std::lock_guard lock(mutex_);
  Shard& shard = shards_[raw(id)];
  shard.table.apply(changes);
  if (changes.stage == protocol::FeedStage::kWhole) {
    shard.lineup = changes.lineup;
  }
}

void Mirror::begin(GroupId shard, std::span<const protocol::NamespaceGeneration> generations) {
  const std::lock_guard lock(mutex_);
  for (const protocol::NamespaceGeneration generation : generations) {
    shards_[raw(shard)].generations.begin(generation);
  }
}

MirrorTable Mirror::exchange_table(GroupId shard, MirrorTable table) {
  const std::lock_guard lock(mutex_);
  shards_[raw(shard)].deadline = {};
  return std::exchange(shards_[raw(shard)].table, std::move(table));
}

std::map<GroupId, std::vector<protocol::Use>> Mirror::take_uses() {
  const std::lock_guard lock(mutex_);
  waiting_uses_ = 0;
  return std::exchange(uses_, {});
}

}  // namespace poolkv::owner
