#include "owner/core/metadata/chain_probes.h"

#include <absl/container/inlined_vector.h>

#include "base/sabotage.h"

namespace poolkv::owner {

void ChainProbes::ask(std::span<const Digest> keys, const std::shared_ptr<Asker>& asker) {
  struct Draft {
    LinkId link{};
    std::vector<Key> keys;
  };
  absl::InlinedVector<Draft, 8> drafts;
  for (size_t position = 0; position < keys.size(); ++position) {
    const GroupId shard = state_.shard_of(keys[position]);
    const LinkId link = links_.leader(shard);
    if (link == LinkId{}) {
      asker->on_answer(position, {}, protocol::Abstains{});
      continue;
    }
    auto* draft = std::ranges::find(drafts, link, &Draft::link);
    if (draft == drafts.end()) {
      draft = &drafts.emplace_back(Draft{link});
      draft->keys.reserve(keys.size() - position);
    }
    draft->keys.push_back({static_cast<uint16_t>(position), shard});
  }
  for (Draft& draft : drafts) {
    send(draft.link, std::move(draft.keys), keys, asker);
  }
}

void ChainProbes::send(LinkId link, std::vector<Key> some, std::span<const Digest> all,
                       const std::shared_ptr<Asker>& asker) {
  last_id_ = successor(last_id_);
  protocol::ProbeChain probe{last_id_, state_.self, state_.settings.shards};
  probe.keys.reserve(some.size());
  for (const Key& key : some) {
    probe.keys.push_back(all[key.position]);
  }
  links_.send_to(link, std::move(probe));
  const Time due = state_.now + links_.hedge_policy().delay(link, state_.now);
  keys_awaited_ += some.size();
  agenda_.emplace(due, last_id_);
  parts_[last_id_] = {link, {last_id_, state_.now}, due, std::move(some), asker};
}

Time ChainProbes::probe_quiet_masters() {
  std::vector<LinkId> due;
  const Time next = links_.hedge_policy().take_quiet_masters(state_.now, due);
  for (const LinkId link : due) {
    if (enforced(Safeguard::kProbeQuietMasters)) {
      send(link, {}, {}, nullptr);
    }
  }
  return next;
}

void ChainProbes::on_answer(LinkId link, const protocol::ChainProbed& probed) {
  const auto found = parts_.find(probed.id);
  if (found == parts_.end() || found->second.link != link) {
    return;
  }
  Part part = std::move(parts_.extract(found).mapped());
  stop_awaiting(part);
  links_.hedge_policy().on_answer(link, part.sent.at, state_.now);
  for (size_t index = 0; index < part.keys.size(); ++index) {
    const auto [position, shard] = part.keys[index];
    if (shard == GroupId{}) {
      continue;
    }
    if (probed.answers.size() == part.keys.size()) {
      part.asker->on_answer(position, part.sent, probed.answers[index]);
    } else {
      part.asker->on_refused(position, part.sent);
    }
  }
}

// The owner no longer believes what that master says of the shard.
void ChainProbes::on_cut_off(GroupId shard) {
  for (auto next = parts_.begin(); next != parts_.end();) {
    Part& part = next->second;
    for (Key& key : part.keys) {
      if (key.shard == shard) {
        key.shard = {};
        part.asker->on_answer(key.position, part.sent, protocol::Abstains{});
      }
    }
    if (std::ranges::all_of(part.keys, [](Key key) { return key.shard == GroupId{}; })) {
      stop_awaiting(part);
      next = parts_.erase(next);
    } else {
      ++next;
    }
  }
}

Time ChainProbes::poll() {
  while (!agenda_.empty() && agenda_.begin()->first <= state_.now) {
    Part& part = parts_.at(agenda_.begin()->second);
    stop_awaiting(part);
    part.sent.is_late = true;
    links_.hedge_policy().on_overdue(part.link, state_.now);
    for (const Key& key : part.keys) {
      if (key.shard != GroupId{}) {
        part.asker->on_late(key.position, part.sent);
      }
    }
  }
  return agenda_.empty() ? Time::max() : agenda_.begin()->first;
}

void ChainProbes::stop_awaiting(Part& part) {
  keys_awaited_ -= agenda_.erase({part.due, part.sent.id}) * part.keys.size();
}

}  // namespace poolkv::owner
