#include "master/core/writer/backlog.h"

namespace poolkv::master {

void Backlog::add_note(Note note) {
  const std::lock_guard lock(mutex_);
  notes_.push_back(std::move(note));
}

void Backlog::add_job(Job job) {
  const std::lock_guard lock(mutex_);
  if (const auto* committed = std::get_if<Committed>(&job)) {
    unfinished_.push_back(committed->index);
    unfinished_bytes_ += committed->entry.size();
  }
  jobs_.push_back(std::move(job));
}

bool Backlog::empty() const {
  const std::lock_guard lock(mutex_);
  return notes_.empty() && jobs_.empty();
}

std::optional<LogIndex> Backlog::first_unfinished() const {
  const std::lock_guard lock(mutex_);
  return unfinished_.empty() ? std::nullopt : std::optional(unfinished_.front());
}

void Backlog::take(std::vector<Note>& notes, std::deque<Job>& jobs) {
  const std::lock_guard lock(mutex_);
  notes.swap(notes_);
  std::ranges::move(jobs_, std::back_inserter(jobs));
  jobs_.clear();
}

void Backlog::finish(const Committed& committed) {
  const std::lock_guard lock(mutex_);
  unfinished_.pop_front();
  unfinished_bytes_ -= committed.entry.size();
}

}  // namespace poolkv::master
