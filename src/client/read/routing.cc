// Client's calls for routers: where a prefix is, and having it brought here.
#include <poolkv/client.h>

#include <list>

#include "client/errors.h"
#include "client/read/probes.h"

namespace poolkv {
namespace {

using namespace client;

std::vector<Digest> digests_of(const Attachment& owner, Keys keys) {
  std::vector<Digest> digests;
  digests.reserve(keys.size());
  for (const Key key : keys) {
    digests.push_back(owner.digest(key));
  }
  return digests;
}

// Adds to `counts`, and takes the keys that it has counted off `keys`. Gives why it stopped there.
Result<protocol::ReadStatus> locate_some(Attachment& owner, Keys& keys, Deadline& deadline,
                                         BlockCounts& counts) {
  using enum protocol::ReadStatus;
  Channel& channel = owner.channel();
  std::list<std::optional<Call>> calls;
  for (Keys unasked = keys; !keys.empty(); calls.pop_front()) {
    while (!unasked.empty() && calls.size() < kBatchesUnderWay &&
           (calls.empty() || !channel.is_crowded())) {
      protocol::LocatePrefix request{.keys = digests_of(owner, batch_at(unasked, 0))};
      unasked = unasked.subspan(request.keys.size());
      calls.push_back(channel.start(std::move(request), deadline));
    }
    std::optional<Call>& call = calls.front();
    if (call) {
      call->poll();
    }
    const auto located = call ? call->wait<protocol::PrefixLocated>(deadline) : std::nullopt;
    if (!located && channel.is_closed()) {
      return kNextRound;
    }
    if (!located) {
      return no_answer_error(ErrorCode::kRetry, /*connection_lost=*/false);
    }
    for (const auto& [name, blocks] : located->holders) {
      counts[name] += blocks;
    }
    keys = keys.subspan(std::min<size_t>(located->length, keys.size()));
    if (located->end != kPresent) {
      const bool is_known = located->end == kMissing || located->end == kUnsettled;
      return is_known || located->end == kNextRound ? Result<protocol::ReadStatus>(located->end)
                                                    : read_error(located->end, owner.limits());
    }
  }
  return kPresent;
}

}  // namespace

Result<BlockCounts> Client::locate(Keys keys, Timeout timeout) {
  if (const Result<> valid = check_keys(keys); !valid) {
    return valid.error();
  }
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<BlockCounts> {
    BlockCounts counts;
    Result<protocol::ReadStatus> end = protocol::ReadStatus::kNextRound;
    while (end && *end == protocol::ReadStatus::kNextRound) {
      const Result<AttachmentGuard> owner = connection_->acquire(deadline);
      end = owner ? locate_some(**owner, keys, deadline, counts) : owner.error();
    }
    if (!end && counts.empty()) {
      return end.error();
    }
    return counts;
  });
}

Result<> Client::prefetch(Keys keys, Timeout timeout) {
  if (Result<> valid = check_keys(keys); !valid) {
    return valid;
  }
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<> {
    const Time wanted_until = deadline.at();
    for (size_t sent = 0; sent < keys.size();) {
      const Result<AttachmentGuard> guard = connection_->acquire(deadline);
      if (!guard) {
        return guard.error();
      }
      Attachment& owner = **guard;
      const Keys batch = batch_at(keys, sent);
      protocol::Prefetch request{.deadline = wanted_until, .keys = digests_of(owner, batch)};
      if (sent > 0) {
        request.after = owner.digest(keys[sent - 1]);
      }
      if (owner.channel().tell(std::move(request), deadline)) {
        sent += batch.size();
      } else if (owner.channel().is_closed()) {
        sent = 0;
      } else {
        return no_answer_error(ErrorCode::kRetry, /*connection_lost=*/false);
      }
    }
    return {};
  });
}

Result<std::vector<bool>> Client::contains_locally(Keys keys, Timeout timeout) {
  if (const Result<> valid = check_keys(keys); !valid) {
    return valid.error();
  }
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<std::vector<bool>> {
    const Result<AttachmentGuard> owner = connection_->acquire(deadline);
    if (!owner) {
      return owner.error();
    }
    std::vector<bool> found;
    found.reserve(keys.size());
    for (const Key key : keys) {
      found.push_back((*owner)->has_locally((*owner)->digest(key)));
    }
    return found;
  });
}

}  // namespace poolkv
