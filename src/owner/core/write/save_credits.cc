#include "owner/core/write/save_credits.h"

namespace poolkv::owner {

SaveCredit& SaveCredits::of(protocol::NamespaceId space) {
  return has_quota(context_.namespaces.at(space)) ? own(space) : shared_;
}

void SaveCredits::on_changed(const protocol::Namespace& space) {
  if (has_quota(space) || own_.contains(space.id)) {
    own(space.id);
  }
}

void SaveCredits::poll() {
  shared_.poll();
  // Only changes, since every local hit reads the same cache line.
  if (const Duration wait = shared_.expected_wait(); std::exchange(shown_wait_, wait) != wait) {
    context_.shared_index.show_save_wait(wait);
  }
  std::erase_if(active_, [&](protocol::NamespaceId space) {
    SaveCredit& credit = own_.at(space);
    credit.poll();
    const bool is_used = has_quota(context_.namespaces.at(space));
    context_.shared_index.show_own_save_wait(
        space, is_used ? std::optional(credit.expected_wait()) : std::nullopt);
    return !credit.has_line();
  });
}

SaveCredit& SaveCredits::own(protocol::NamespaceId space) {
  active_.insert(space);
  return own_.try_emplace(space, context_, links_).first->second;
}

}  // namespace poolkv::owner
