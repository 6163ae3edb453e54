#include "bench/replay/player.h"

#include <algorithm>
#include <map>

#include "bench/common/payload.h"

namespace poolkv::bench {
namespace {

Ledger::Kind kind_of(PutOptions options) {
  if (options.if_absent) {
    return Ledger::Kind::kPutIfAbsent;
  }
  return options.pin ? Ledger::Kind::kPinnedPut : Ledger::Kind::kPut;
}

void count(Verdict verdict, Outcome& outcome) {
  outcome.corrupt += verdict == Verdict::kCorrupt ? 1 : 0;
  outcome.stale += verdict == Verdict::kStale ? 1 : 0;
  outcome.lost += verdict == Verdict::kLost ? 1 : 0;
}

// Makes keys of those of `names` that have tags. False if there is no answer.
bool add_tags(std::span<const Block> blocks, std::span<std::string> names, const Ledger& ledger,
              Session& session) {
  std::map<KeyNumber, std::string> names_of_tags;
  std::vector<size_t> indexes;
  std::vector<Key> untagged;
  std::vector<Key> tags;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (const KeyNumber tag = ledger.tag_of(blocks[index].key); tag != kNoTag) {
      std::string& name = names_of_tags[tag];
      if (name.empty()) {
        name = ledger.name_of(tag);
      }
      indexes.push_back(index);
      untagged.push_back(names[index]);
      tags.push_back(name);
    }
  }
  auto keys = tags.empty() ? std::vector<std::string>() : session.tagged_keys(untagged, tags);
  for (size_t index = 0; index < keys.size(); ++index) {
    names[indexes[index]] = std::move(keys[index]);
  }
  return keys.size() == tags.size();
}

}  // namespace

Player::Batch::Batch(std::span<const Block> blocks, const Ledger& ledger, Session& session) {
  for (const Block& block : blocks) {
    names.push_back(ledger.name_of(block.key));
    sizes.push_back(block.size);
    largest_sizes.push_back(ledger.largest_size(block.key));
  }
  if (add_tags(blocks, names, ledger, session)) {
    keys.assign(names.begin(), names.end());
  }
}

bool Player::play(const Cue& cue) {
  if (cue.request.op == Op::kPut) {
    return put(cue.request.blocks, {.pin = cue.request.pin}, cue.outcome);
  }
  return cue.request.op == Op::kDelete ? erase(cue.request.blocks) : read(cue);
}

bool Player::save_rest(const Cue& cue) {
  const auto rest = std::span(cue.request.blocks).subspan(cue.outcome.hits);
  return put(rest, {.pin = cue.request.pin, .if_absent = true}, cue.outcome);
}

bool Player::look_up(const Cue& cue, const Batch& batch) {
  const std::optional<size_t> length = session_.look_up(batch.keys);
  cue.outcome.looked_up = cue.waited();
  for (const Block& block : std::span(cue.request.blocks).first(length.value_or(0))) {
    count(ledger_.judge_presence(block.key), cue.outcome);
  }
  return length.has_value();
}

bool Player::read(const Cue& cue) {
  const auto& [request, due, outcome] = cue;
  const Batch batch(request.blocks, ledger_, session_);
  if (!batch.has_keys()) {
    outcome.read = outcome.verified = cue.waited();
    return false;
  }
  std::vector<Ledger::Before> before;
  for (const Block& block : request.blocks) {
    before.push_back(ledger_.begin_read(block.key));
  }
  const bool prefix = request.op == Op::kRestore;
  const bool has_looked_up = !request.looks_up_first || look_up(cue, batch);
  Reading reading = session_.read(batch.keys, batch.largest_sizes, prefix);
  outcome.read = cue.waited();
  outcome.phases = reading.phases;
  outcome.local_hits = reading.local_values;

  for (size_t index = 0; index < reading.values.size(); ++index) {
    const Block& block = request.blocks[index];
    const std::optional<Found>& value = reading.values[index];
    if (value) {
      count(ledger_.judge_value(block.key, before[index], value->bytes), outcome);
      outcome.hits += 1;
      outcome.hit_bytes += block.size;
      outcome.verified_bytes += value->bytes.size();
    } else if (!reading.failed) {
      count(ledger_.judge_miss(block.key, before[index]), outcome);
    }
  }
  outcome.verified = cue.waited();

  const bool answered = has_looked_up && !reading.failed;
  if (request.hold > 0s) {
    holder_.hold(std::move(reading), due + outcome.read + request.hold, outcome);
  }
  return answered;
}

bool Player::put(std::span<const Block> blocks, PutOptions options, Outcome& outcome) {
  const Batch batch(blocks, ledger_, session_);
  if (!batch.has_keys()) {
    outcome.puts += blocks.size();
    outcome.refused_puts += blocks.size();
    return true;
  }
  const auto numbers = begin_writes(blocks, kind_of(options));
  const std::vector<Written> results =
      session_.write(batch.keys, batch.sizes, options, [&](size_t index, MutableByteSpan buffer) {
        fill_payload(buffer, ledger_.stamp_of(numbers[index]));
      });
  for (size_t index = 0; index < blocks.size(); ++index) {
    ledger_.end_write(numbers[index], results[index]);
    outcome.puts += 1;
    outcome.refused_puts += results[index] == Written::kRefused ? 1 : 0;
    outcome.unknown_puts += results[index] == Written::kUnknown ? 1 : 0;
    outcome.written_bytes += results[index] == Written::kDone ? blocks[index].size : 0;
  }
  return outcome.unknown_puts == 0;
}

bool Player::erase(std::span<const Block> blocks) {
  const Batch batch(blocks, ledger_, session_);
  if (!batch.has_keys()) {
    return true;  // As if refused.
  }
  const auto numbers = begin_writes(blocks, Ledger::Kind::kDelete);
  const std::vector<Written> results = session_.erase(batch.keys);
  for (size_t index = 0; index < blocks.size(); ++index) {
    ledger_.end_write(numbers[index], results[index]);
  }
  return std::ranges::count(results, Written::kUnknown) == 0;
}

std::vector<Ledger::WriteNumber> Player::begin_writes(std::span<const Block> blocks,
                                                      Ledger::Kind kind) {
  std::vector<Ledger::WriteNumber> numbers;
  for (const Block& block : blocks) {
    numbers.push_back(ledger_.begin_write(block, kind));
  }
  return numbers;
}

}  // namespace poolkv::bench
