#include "admin/fence_delay.h"

#include "admin/status.h"

namespace poolkv::admin {

void FenceDelay::pass(const EventOrGap& item) {
  const auto* event = std::get_if<protocol::Event>(&item);
  const auto* gap = std::get_if<Gap>(&item);
  if ((event != nullptr && event->group != kRootGroup) ||
      (gap != nullptr && gap->group != kRootGroup)) {
    sink_(item);
    return;
  }
  held_.push_back(item);
  release(LogIndex{});
}

void FenceDelay::on_status(const protocol::MasterStatus& answer) {
  if (!held_.empty()) {
    std::erase_if(answers_, [&](const auto& earlier) { return earlier.id == answer.id; });
    answers_.push_back(answer);
    release(combine(answers_).fences_hold_through);
  }
}

void FenceDelay::release(LogIndex in_force) {
  for (; !held_.empty(); held_.pop_front()) {
    const auto* event = std::get_if<protocol::Event>(&held_.front());
    if (event != nullptr && event->kind == protocol::EventKind::kFence && event->index > in_force) {
      return;
    }
    sink_(held_.front());
  }
  answers_.clear();
}

}  // namespace poolkv::admin
