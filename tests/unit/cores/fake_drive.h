#pragma once

#include <deque>
#include <functional>
#include <map>

#include "owner/core/owner.h"

namespace poolkv {

// A disk without bytes: it knows which value each page has a part of.
class FakeDrive : public owner::Drive {
 public:
  using Event = std::function<void(owner::Owner&, Time)>;

  // What the owner has yet to be told. A hung disk tells nothing.
  std::vector<Event> take_events(Time now) {
    std::vector<Event> due;
    for (; !is_hung_ && !events_.empty() && now >= busy_since_ + pace_; events_.pop_front()) {
      due.push_back(std::move(events_.front()));
      busy_since_ = now;
    }
    busy_since_ = events_.empty() ? now : busy_since_;
    return due;
  }
  // It does one operation at a time, and each takes this long.
  void set_pace(Duration pace) { pace_ = pace; }
  void set_hung(bool is_hung) { is_hung_ = is_hung; }
  void lose_pages() { pages_.clear(); }
  size_t writes() const { return written_.size(); }

  void open(protocol::FleetId /*fleet*/) override {
    std::map<SlotId, size_t> latest;
    for (size_t index = 0; index < written_.size(); ++index) {
      latest[written_[index].row] = index;
    }
    std::vector<owner::DiskEntry> rows;
    for (size_t index = written_.size(); index-- > 0;) {
      if (latest[written_[index].row] == index) {
        rows.push_back(written_[index]);
      }
    }
    events_ = {[rows](owner::Owner& core, Time now) { core.on_disk_opened(rows, now); }};
  }

  void write(owner::DiskOpId id, const owner::DiskEntry& entry, Extent /*from*/) override {
    events_.emplace_back([=, this](owner::Owner& core, Time now) {
      for (const uint32_t page : pages_of(entry)) {
        pages_[page] = entry.value.id;
      }
      written_.push_back(entry);
      core.on_disk_done(id, owner::DiskResult::kDone, now);
    });
  }

  void read(owner::DiskOpId id, const owner::DiskEntry& entry,
            std::optional<Extent> /*into*/) override {
    events_.emplace_back([=, this](owner::Owner& core, Time now) {
      const bool is_good = std::ranges::all_of(
          pages_of(entry), [&](uint32_t page) { return pages_[page] == entry.value.id; });
      core.on_disk_done(id, is_good ? owner::DiskResult::kDone : owner::DiskResult::kMismatch, now);
    });
  }

  void abandon(owner::DiskOpId /*id*/) override {}

 private:
  static std::vector<uint32_t> pages_of(const owner::DiskEntry& entry) {
    std::vector<uint32_t> pages;
    for (const auto [first, count] : entry.runs) {
      for (uint32_t page = first; page < first + count; ++page) {
        pages.push_back(page);
      }
    }
    return pages;
  }

  bool is_hung_ = false;
  Duration pace_{};
  Time busy_since_;
  std::deque<Event> events_;
  std::vector<owner::DiskEntry> written_;
  std::map<uint32_t, WriteId> pages_;
};

}  // namespace poolkv
