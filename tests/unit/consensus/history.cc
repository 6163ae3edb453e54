#include "unit/consensus/history.h"

#include <functional>

#include "base/check.h"
#include "base/codec.h"

namespace poolkv::consensus {
namespace {

class ListSnapshot final : public Snapshot {
 public:
  explicit ListSnapshot(std::vector<Applied> list) : list_(std::move(list)) {}

  bool next(Bytes& chunk) override {
    chunk.clear();
    for (int count = 0; count < 50 && next_ < list_.size(); ++count) {
      encode(list_[next_++], chunk);
    }
    return !chunk.empty();
  }

 private:
  std::vector<Applied> list_;
  size_t next_ = 0;
};

class ListRestoration final : public Restoration {
 public:
  using Taker = std::function<void(std::vector<Applied>)>;

  explicit ListRestoration(Taker take) : take_(std::move(take)) {}

  bool add(ByteSpan chunk) override {
    return decode_each<Applied>(chunk, [&](const Applied& applied) { list_.push_back(applied); });
  }

  bool finish() override {
    take_(std::move(list_));
    return true;
  }

 private:
  Taker take_;
  std::vector<Applied> list_;
};

}  // namespace

void ListMachine::apply(LogIndex index, ByteSpan entry, Time /*now*/) {
  if (entry.empty()) {
    return;  // A foundation.
  }
  list_.push_back({index, decode<uint64_t>(entry).value()});
  check(list_.size() - 1);
  unfinished_ += is_behind_ ? 1 : 0;
}

void ListMachine::catch_up() {
  is_behind_ = false;
  finish_applying();
}

std::optional<LogIndex> ListMachine::first_unfinished() const {
  return unfinished_ > 0 ? std::optional(list_[list_.size() - unfinished_].index) : std::nullopt;
}

void ListMachine::finish_applying() {
  unfinished_ = 0;
  for (auto& [promise, snapshot] : std::exchange(owed_, {})) {
    promise.set_value(std::move(snapshot));
  }
}

void ListMachine::lead(Term /*term*/, Time /*now*/) {
  POOLKV_CHECK(!std::exchange(leads_, true));
}

void ListMachine::follow() {
  POOLKV_CHECK(std::exchange(leads_, false));
}

std::unique_ptr<Snapshot> ListMachine::snapshot() {
  auto snapshot = std::make_unique<ListSnapshot>(list_);
  if (!is_behind_) {
    return snapshot;
  }
  owed_.emplace_back(DeferredSnapshot::Promise(), std::move(snapshot));
  return std::make_unique<DeferredSnapshot>(owed_.back().first);
}

std::unique_ptr<Restoration> ListMachine::restore() {
  return std::make_unique<ListRestoration>([this](std::vector<Applied> list) {
    POOLKV_CHECK(!leads_);
    list_ = std::move(list);
    for (size_t position = 0; position < list_.size(); ++position) {
      check(position);
    }
  });
}

void ListMachine::check(size_t position) {
  std::vector<Applied>& all = history_.groups[group_];
  if (position == all.size()) {
    all.push_back(list_[position]);
  } else if (all[position] != list_[position]) {
    history_.fail("replicas of group " + std::to_string(raw(group_)) + " differ at index " +
                  std::to_string(raw(list_[position].index)));
  }
}

const ListMachine* Lists::find(GroupId group) const {
  const auto found = machines_.find(group);
  return found == machines_.end() ? nullptr : &found->second;
}

StateMachine& Lists::open(GroupId group) {
  const auto [machine, is_new] = machines_.try_emplace(group, history_, group);
  POOLKV_CHECK(is_new);
  return machine->second;
}

}  // namespace poolkv::consensus
