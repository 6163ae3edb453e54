// A **run** carries the messages of up to 64 blocks that differ in little but their keys and ids.
// It means exactly those messages, in the order of their ids. Nobody remembers the grouping, so
// each block keeps its own fate, and may be sent again or answered in another run, or by itself.
//
// `join` appends a message to a run. If it does not fit, that is false and changes nothing.
// `for_each_block` gives the messages back.
#pragma once

#include "protocol/shard.h"

namespace poolkv::protocol {

template <class Message>
concept IsRun = std::same_as<decltype(Message::ids), RunIds>;

// Whether it has one block for each id. Of any other, only the blocks that have an id count.
bool is_well_formed(const IsRun auto& run) {
  return !run.ids.empty() && run.ids.size() == run.blocks.size();
}

// Leaves it empty, with its memory.
void clear_run(IsRun auto& run) {
  run.ids = {};
  if constexpr (requires { run.blocks; }) {
    run.blocks.clear();
  }
}

// Calls `visit(id, block)`.
void for_each_id_and_block(const IsRun auto& run, auto visit) {
  auto block = run.blocks.begin();
  run.ids.for_each([&](WriteId id) {
    if (block != run.blocks.end()) {
      visit(id, *block++);
    }
  });
}

// The run takes the lowest floor, which is true of them all.
[[nodiscard]] inline bool join(PutRun& run, const Put& put) {
  const bool is_first = run.ids.empty();
  const bool is_alike = put.holders == run.holders && put.if_absent == run.if_absent &&
                        *put.space == run.space && *put.removals == run.removals;
  if (put.pin || !(is_first || is_alike) || !run.ids.add(put.value.id)) {
    return false;
  }
  run.blocks.push_back({put.value.key, put.value.size, put.value.checksum});
  run.holders = put.holders;
  run.if_absent = put.if_absent;
  run.floor = is_first ? put.floor : std::min(run.floor, put.floor);
  run.space = *put.space;
  run.removals = *put.removals;
  return true;
}

void for_each_block(const PutRun& run, auto visit) {
  for_each_id_and_block(run, [&](WriteId id, const Block& block) {
    visit(Put{.value = {block.key, id, block.size, block.checksum},
              .holders = run.holders,
              .if_absent = run.if_absent,
              .floor = run.floor,
              .space = run.space,
              .removals = run.removals});
  });
}

[[nodiscard]] inline bool join(EvictRun& run, const Evict& evict) {
  if (*evict.spares_others || *evict.hands_back || !(run.ids.empty() || evict.asker == run.asker) ||
      !run.ids.add(evict.value)) {
    return false;
  }
  run.blocks.push_back({evict.key, evict.last_use, evict.is_cold});
  run.asker = evict.asker;
  return true;
}

void for_each_block(const EvictRun& run, auto visit) {
  for_each_id_and_block(run, [&](WriteId id, const EvictRun::Victim& victim) {
    visit(Evict{victim.key, id, victim.last_use, run.asker, victim.is_cold});
  });
}

[[nodiscard]] inline bool join(SavedRun& run, const Saved& saved) {
  const Record& record = saved.record;
  const bool is_alike = record.holders == run.holders && *record.generation == run.generation;
  if (record.pinned || !(run.ids.empty() || is_alike) || !run.ids.add(record.value.id)) {
    return false;
  }
  run.blocks.push_back(
      {{record.value.key, record.value.size, record.value.checksum}, record.last_use});
  run.holders = record.holders;
  run.generation = *record.generation;
  return true;
}

void for_each_block(const SavedRun& run, auto visit) {
  for_each_id_and_block(run, [&](WriteId id, const SavedRun::Entry& entry) {
    const auto& [key, size, checksum] = entry.block;
    visit(Saved{{.value = {key, id, size, checksum},
                 .holders = run.holders,
                 .generation = run.generation,
                 .last_use = entry.last_use}});
  });
}

[[nodiscard]] inline bool join(DecidedRun& run, const Decided& decided) {
  const bool is_alike = decided.outcome == run.outcome && decided.term_span == run.term_span;
  if (!(run.ids.empty() || is_alike) || !run.ids.add(decided.id)) {
    return false;
  }
  run.outcome = decided.outcome;
  run.term_span = decided.term_span;
  return true;
}

void for_each_block(const DecidedRun& run, auto visit) {
  run.ids.for_each([&](WriteId id) { visit(Decided{id, run.outcome, run.term_span}); });
}

[[nodiscard]] inline bool join(RevokeRun& run, const Revoke& revoke) {
  return run.ids.add(revoke.value);
}

void for_each_block(const RevokeRun& run, auto visit) {
  run.ids.for_each([&](WriteId id) { visit(Revoke{id}); });
}

// Like std::visit, but `handle` gets a run's blocks one by one, and never the run.
template <class... Messages>
void visit_blocks(auto&& handle, const std::variant<Messages...>& message) {
  const auto unpack = [&]<class Message>(const Message& body) {
    if constexpr (IsRun<Message>) {
      for_each_block(body, [&](const auto& single) { handle(single); });
    } else {
      handle(body);
    }
  };
  std::visit(unpack, message);
}

}  // namespace poolkv::protocol
