#include "admin/namespaces.h"

#include <thread>

#include "admin/order.h"
#include "admin/status.h"

namespace poolkv::admin {
namespace {

bool is_known_to_owners_and_shards(const Access& access, const std::string& name) {
  const Result<FleetStatus> status = fetch_status(access);
  return status && std::ranges::any_of(status->namespaces, [&](const auto& space) {
           return space.entry.name == name && space.is_known_to_owners &&
                  space.entry.changed_at <= status->fences_hold_through;
         });
}

}  // namespace

std::vector<protocol::NamespaceStatus> sum_namespaces(
    const protocol::MasterStatus& newest, const std::vector<protocol::MasterStatus>& answers) {
  std::vector<protocol::NamespaceStatus> sums = *newest.namespaces;
  for (size_t id = 0; id < sums.size(); ++id) {
    sums[id].usage = {};
    for (const protocol::MasterStatus& answer : answers) {
      if (id < answer.namespaces->size()) {
        sums[id].usage += (*answer.namespaces)[id].usage;
      }
    }
  }
  std::erase_if(sums, [](const auto& space) { return space.entry.is_free(); });
  std::ranges::sort(sums, {}, [](const auto& space) { return std::string_view(space.entry.name); });
  return sums;
}

Result<> set_quotas(const Access& access, const std::string& name,
                    const protocol::QuotaChange& change, Duration patience) {
  const Time deadline = Clock::now() + patience;
  const protocol::Order order{
      .action = protocol::Action::kSetQuotas, .name = name, .quota_change = change};
  if (Result<> given = give_order(access, order, patience); !given) {
    return given;
  }
  while (!is_known_to_owners_and_shards(access, name)) {
    if (Clock::now() >= deadline) {
      return Error{ErrorCode::kRetry,
                   "the quotas are set, but not every node has heard yet; see `poolkv status`"};
    }
    std::this_thread::sleep_for(50ms);
  }
  return {};
}

}  // namespace poolkv::admin
