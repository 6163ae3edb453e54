#include "owner/core/integrity/second_crcs.h"

namespace poolkv::owner {
namespace {

constexpr size_t kMostCrcReadsOfDisk = 4;  // Workers' loads share it.
constexpr size_t kMostCrcQuestions = 65536;
constexpr Duration kCrcIsWantedFor = 1s;

}  // namespace

void SecondCrcs::on_asked(const protocol::AskSecondCrc& question) {
  const DiskCopy* row = row_for(question);
  if (!copies_.holds(question.value)) {
    lost_copy_reports_.ask_shard(
        question.key);  // If the record does name this owner, it must stop.
  } else if (row == nullptr || disk_.operations().of(row->drive).is_unreadable()) {
    if (disk_.operations().state() != protocol::DiskState::kOpening) {
      read_memory(question);
    }
  } else if (row->stage == DiskStage::kFound || row->stage == DiskStage::kClaimed) {
    // Its answer may show that the copy in memory is bad, and the row must then count in its place.
    // The shard asks again.
  } else if (!answer(question, row->ieee_as_read) && awaiting_disk_.size() < kMostCrcQuestions &&
             awaiting_disk_.insert(question.value).second) {
    disk_line_.push_back(question);
    read_disk();
  }
}

DiskCopy* SecondCrcs::row_for(const protocol::AskSecondCrc& question) {
  DiskCopy* row = copies_.disk().find(question.value);
  return row != nullptr && row->row.value.key == question.key && row->stage != DiskStage::kWriting
             ? row
             : nullptr;
}

void SecondCrcs::read_disk() {
  while (!disk_line_.empty() && awaiting_disk_.size() - disk_line_.size() < kMostCrcReadsOfDisk) {
    const protocol::AskSecondCrc question = disk_line_.front();
    disk_line_.pop_front();
    DiskCopy* row = row_for(question);
    if (row == nullptr || !disk_.is_working(*row)) {
      awaiting_disk_.erase(question.value);
      continue;
    }
    disk_.check(*row, [this, question] {
      awaiting_disk_.erase(question.value);
      if (const DiskCopy* read = row_for(question);
          read == nullptr || !answer(question, read->ieee_as_read)) {
        read_memory(question);
      }
      read_disk();
    });
  }
}

void SecondCrcs::read_memory(const protocol::AskSecondCrc& question) {
  scrubber_.verify(question.value, context_.now + kCrcIsWantedFor, [this, question] {
    if (const Copy* copy = copies_.peek(question.value); copy != nullptr && !copy->ended) {
      answer(question, copy->ieee_as_read);
    }
  });
}

bool SecondCrcs::answer(const protocol::AskSecondCrc& question, std::optional<uint32_t> ieee) {
  if (const GroupId shard = context_.shard_of(question.key); ieee && links_.can_ask(shard)) {
    links_.send_soon(shard, protocol::SecondCrc{question.key, question.value, *ieee});
  }
  return ieee.has_value();
}

}  // namespace poolkv::owner
