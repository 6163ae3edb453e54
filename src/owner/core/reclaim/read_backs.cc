#include "owner/core/reclaim/read_backs.h"

namespace poolkv::owner {

namespace {

constexpr size_t kMostReadsForAPartner = 8;

}  // namespace

bool ReadBacks::try_to_finish() {
  if (context_.format >= protocol::Closing::kSince && !std::exchange(has_begun_, true)) {
    find_partners();
  }
  bool is_finished = true;
  for (auto& [holder, partner] : partners_) {
    if (partner.is_being_served()) {
      is_finished = false;
    } else if (!partner.is_content && may_answer(holder, partner)) {
      is_finished = false;
      if (context_.now >= partner.asked_at + protocol::kRenewalInterval) {
        ask(holder, partner);
      }
    }
  }
  return is_finished;
}

void ReadBacks::find_partners() {
  for (const DiskCopy& copy : copies_.disk().by_row()) {
    for (const Incarnation holder : protocol::named(copy.holders)) {
      if (copy.is_saved() && holder != context_.self && !partners_.contains(holder)) {
        partners_[holder] = {.heard_at = context_.now, .question = {context_.self}};
      }
    }
  }
}

// It is safe to go without an answer, since that holder then counts on nothing.
bool ReadBacks::may_answer(Incarnation holder, const Partner& partner) const {
  return fleet_.is_present(holder) && !*fleet_.find(holder)->pool->is_all_on_disk &&
         context_.now < partner.heard_at + protocol::kSilentAfter;
}

void ReadBacks::on_request(const protocol::ReadBack& request) {
  const auto found = partners_.find(request.sender);
  if (found == partners_.end() || found->second.is_being_served() ||
      request.values.size() > protocol::kMostValuesInNote) {
    return;
  }
  Partner& partner = found->second;
  partner.is_content = request.values.empty();
  if (!partner.is_content) {
    partner.to_read = request.values;
    partner.question = {context_.self};
    serve(request.sender, partner);
  }
}

void ReadBacks::serve(Incarnation holder, Partner& partner) {
  while (!partner.to_read.empty() && partner.being_read < kMostReadsForAPartner) {
    const WriteId value = partner.to_read.back();
    partner.to_read.pop_back();
    DiskCopy* copy = copies_.disk().find(value);
    if (copy == nullptr || !copy->is_saved() || copy->was_written_out) {
      judge(value, partner);
      continue;
    }
    ++partner.being_read;
    tier_.check(*copy, [this, holder, &partner, value] {
      --partner.being_read;
      judge(value, partner);
      serve(holder, partner);
    });
  }
  if (!partner.is_being_served()) {
    partner.heard_at = context_.now;
    ask(holder, partner);
  }
}

// A row that has proved bad is written again from memory, before the disk counts as complete.
void ReadBacks::judge(WriteId value, Partner& partner) const {
  const DiskCopy* copy = copies_.disk().find(value);
  const bool is_good = copy != nullptr && copy->is_saved() ? !copy->is_unreadable
                                                           : copies_.is_saved_in_memory(value);
  (is_good ? partner.question.good : partner.question.bad).push_back(value);
}

void ReadBacks::ask(Incarnation holder, Partner& partner) {
  partner.asked_at = context_.now;
  fleet_.post(holder, partner.question);
}

}  // namespace poolkv::owner
