// A synthetic owner's lookups of whole chains, as in owner::Lookups.
#include "bench/control/synthetic_owner.h"

namespace poolkv::bench::control {

using Sent = owner::ChainProbes::Sent;

class SyntheticOwner::Prober final : public owner::ChainProbes::Asker {
 public:
  Prober(SyntheticOwner& owner, std::span<const NumberedKey> keys, std::shared_ptr<Chain> chain)
      : owner_(owner), chain_(std::move(chain)) {
    digests_.reserve(keys.size());
    keys_.reserve(keys.size());
    for (const auto& [key, digest] : keys) {
      digests_.push_back(digest);
      keys_.emplace_back(key, owner.ledger_.entry(key));
    }
  }

  std::span<const Digest> digests() const { return digests_; }

  void on_answer(size_t position, const Sent& sent, const protocol::Vote& answer) override {
    const Digest& digest = digests_[position];
    const auto& [key, then] = keys_[position];
    const auto* present = std::get_if<protocol::Present>(&answer);
    const bool is_answer = present != nullptr || std::holds_alternative<protocol::Absent>(answer);
    Asked* const late = waiting_for(position, sent);
    if (std::holds_alternative<protocol::Ending>(answer) && !sent.is_late) {
      ++owner_.commons_.step->stops_at_ending;
      owner_.count_answer(digest, *chain_, /*is_refused=*/false);
    } else if (!is_answer && !sent.is_late) {
      owner_.ask({key, digest}, /*wants_grant=*/false, chain_);
    } else if (!is_answer && late != nullptr) {
      late->forget_sending();
      owner_.send_lookup(digest, *late);
    } else if (!sent.is_late) {
      owner_.check(digest, key, then, present != nullptr ? &present->value : nullptr);
      owner_.commons_.step->keys_found += present != nullptr ? 1 : 0;
      owner_.count_answer(digest, *chain_, /*is_refused=*/false);
    } else if (late != nullptr) {
      const protocol::Found found{{present != nullptr ? present->value : protocol::Value{}}};
      owner_.on_answer(digest, present != nullptr ? &found : nullptr);
    }
  }

  void on_refused(size_t position, const Sent& sent) override {
    if (!sent.is_late) {
      ++owner_.commons_.step->refused_lookups;
      owner_.count_answer(digests_[position], *chain_, /*is_refused=*/true);
    } else if (waiting_for(position, sent) != nullptr) {
      owner_.on_busy(digests_[position]);
    }
  }

  void on_late(size_t position, const Sent& sent) override {
    const auto& [key, then] = keys_[position];
    owner_.begin_wait(digests_[position], {.key = key,
                                           .then = then,
                                           .is_use = true,
                                           .is_sent = true,
                                           .probe = sent.id,
                                           .chain = chain_});
  }

 private:
  Asked* waiting_for(size_t position, const Sent& sent) {
    const auto found =
        sent.is_late ? owner_.lookups_.find(digests_[position]) : owner_.lookups_.end();
    return found != owner_.lookups_.end() && found->second.probe == sent.id ? &found->second
                                                                            : nullptr;
  }

  SyntheticOwner& owner_;
  std::shared_ptr<Chain> chain_;
  std::vector<Digest> digests_;
  std::vector<std::pair<uint64_t, KeyLedger::Entry>> keys_;
};

void SyntheticOwner::probe(std::span<const NumberedKey> keys, const std::shared_ptr<Chain>& chain) {
  quorum_.count_first_attempts(keys.size());
  const auto prober = std::make_shared<Prober>(*this, keys, chain);
  probes_.ask(prober->digests(), prober);
}

}  // namespace poolkv::bench::control
