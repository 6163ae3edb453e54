#include "client/write/commits.h"

#include <algorithm>

#include "client/attach/slot_buffer.h"
#include "client/errors.h"
#include "client/write/filling.h"

namespace poolkv::client {
namespace {

// Half of the undecided writes to one shard beyond which an owner may refuse them.
constexpr size_t kMostWritesToAShard = 2 * protocol::kMaxBatchKeys;

// For slots whose turn has come after the deadline, so it touches neither room nor buffer.
void give_up(std::span<Slot> slots, std::span<Result<>> results) {
  std::vector<Buffer> buffers;
  for (size_t next = 0; next < slots.size();) {
    const Result<AttachmentGuard> owner = Attachment::acquire_owner_of(slots[next]);
    const Attachment* const attachment = Attachment::of(slots[next]);
    std::vector<SlotId> rooms;
    for (; next < slots.size() && Attachment::of(slots[next]) == attachment; ++next) {
      Slot slot = Attachment::take_for_commit(slots[next]);
      buffers.push_back(Attachment::take_buffer(slot));
      results[next] = owner ? late_copy_error(ErrorCode::kRefused) : owner.error();
      if (owner && Attachment::of(slot) != nullptr && Attachment::surrender(slot)) {
        rooms.push_back(Attachment::describe(slot).slot);
      }
    }
    if (owner) {
      (*owner)->channel().abandon(rooms);
    }
  }
  SlotBuffer::end_in_background(std::move(buffers));
}

}  // namespace

void Commits::finish_all() {
  while (finish_oldest()) {
  }
}

protocol::ChainPosition Commits::position_of(size_t index) const {
  if (!is_chain_) {
    return {};
  }
  return {static_cast<uint16_t>(std::min<size_t>(index, UINT16_MAX - 1)),
          static_cast<uint16_t>(std::min<size_t>(results_.size(), UINT16_MAX))};
}

bool Commits::would_flood_a_shard(WritesByShard writes) const {
  for (const InFlight& commit : in_flight_) {
    if (commit.call.is_answered()) {
      continue;
    }
    for (const auto& [shard, count] : commit.writes) {
      if ((writes[shard] += count) > kMostWritesToAShard) {
        return true;
      }
    }
  }
  return false;
}

bool Commits::start(Attachment& owner, std::span<Filled> window) {
  protocol::Commit request{.pin = options_.pin, .if_absent = options_.if_absent};
  std::vector<size_t> indexes;
  uint64_t bytes = 0;
  WritesByShard writes;
  for (Filled& filled : window) {
    request.slots.push_back(Attachment::describe(filled.slot));
    request.slots.back().checksum = filled.checksum;
    request.slots.back().position = position_of(filled.index);
    ++writes[owner.shard_of(request.slots.back().key)];
    indexes.push_back(filled.index);
    bytes += Attachment::room_of(filled.slot).size();
  }
  while ((owner.channel().is_crowded() || would_flood_a_shard(writes)) && finish_oldest()) {
  }
  AttachmentGuard guard = owner.acquire();
  std::optional<Call> call =
      guard ? owner.channel().start(std::move(request), deadline_) : std::nullopt;
  if (!call) {
    for (const size_t index : indexes) {
      results_[index] = no_answer_error(ErrorCode::kRefused, owner.channel().is_closed());
    }
    return false;
  }
  for (Filled& filled : window) {
    Attachment::surrender(filled.slot);
  }
  bytes_in_flight_ += bytes;
  in_flight_.push_back(
      {std::move(guard), *std::move(call), std::move(indexes), bytes, std::move(writes)});
  return true;
}

bool Commits::finish_oldest() {
  if (in_flight_.empty()) {
    return false;
  }
  InFlight& oldest = in_flight_.front();
  await_outcomes(*oldest.owner, oldest.call, oldest.indexes, deadline_, results_);
  bytes_in_flight_ -= oldest.bytes;
  in_flight_.pop_front();
  return true;
}

std::vector<Result<>> commit_slots(std::span<Slot> slots, PutOptions options, Deadline& deadline) {
  std::vector<Result<>> results(slots.size());
  Commits commits(options, /*is_chain=*/true, deadline, results);
  size_t next = 0;
  // The first is tried in any case, as a single commit is.
  const auto may_go_on = [&] {
    return next < slots.size() && (next == 0 || !deadline.has_passed());
  };
  while (may_go_on()) {
    const Result<AttachmentGuard> owner = Attachment::acquire_owner_of(slots[next]);
    if (!owner) {
      Attachment::take_for_commit(slots[next]);  // It is used up all the same.
      results[next++] = owner.error();
      continue;
    }
    std::vector<Slot> taken;
    for (uint64_t bytes = 0; may_go_on() && Attachment::of(slots[next]) == owner->get() &&
                             has_room(taken.size(), bytes, (*owner)->limits());
         ++next) {
      bytes += slots[next].buffer().size();
      taken.push_back(Attachment::take_for_commit(slots[next]));
    }
    const std::vector<Result<Checksum>> checksums = seal(taken, deadline);
    std::vector<Filled> window;
    for (size_t i = 0, index = next - taken.size(); i < taken.size(); ++i, ++index) {
      if (checksums[i]) {
        window.push_back({index, std::move(taken[i]), *checksums[i]});
      } else {
        results[index] = checksums[i].error();
      }
    }
    if (!window.empty()) {
      commits.start(**owner, window);
    }
  }
  commits.finish_all();
  give_up(slots.subspan(next), std::span(results).subspan(next));
  return results;
}

void await_outcomes(Attachment& owner, Call& call, std::span<const size_t> indexes,
                    Deadline& deadline, std::span<Result<>> results) {
  const auto reply = call.wait<protocol::WriteDone>(deadline);
  for (size_t i = 0; i < indexes.size(); ++i) {
    results[indexes[i]] =
        reply ? write_result(reply->outcomes.at(i), owner.limits())
              : no_answer_error(ErrorCode::kOutcomeUnknown, owner.channel().is_closed());
  }
}

}  // namespace poolkv::client
