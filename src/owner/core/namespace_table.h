#pragma once

#include <absl/container/btree_map.h>

#include "protocol/namespaces.h"

namespace poolkv::owner {

// The fleet's namespaces as far as this owner has heard, and which one each worker is of.
class NamespaceTable {
 public:
  // By id. One that it has yet to hear of may seem free.
  const std::vector<protocol::Namespace>& all() const { return all_; }
  const protocol::Namespace& at(protocol::NamespaceId id) const { return all_.at(raw(id)); }
  const protocol::Namespace* find(const std::string& name) const {
    const auto found = std::ranges::find(all_, name, &protocol::Namespace::name);
    return found != all_.end() ? &*found : nullptr;
  }

  void take(const protocol::Namespace& space) {
    while (all_.size() <= raw(space.id) && all_.size() < protocol::kMaxNamespaces) {
      all_.push_back({.id = static_cast<protocol::NamespaceId>(all_.size())});
    }
    if (raw(space.id) < all_.size() && space.changed_at >= all_[raw(space.id)].changed_at) {
      all_[raw(space.id)] = space;
    }
  }

  // As it was when the worker was bound to it.
  const protocol::Namespace& bound(WorkerId worker) const {
    const auto found = workers_.find(worker);
    return found != workers_.end() ? found->second : all_.front();
  }
  protocol::NamespaceId of(WorkerId worker) const { return bound(worker).id; }
  void bind(WorkerId worker, const protocol::Namespace& space) { workers_[worker] = space; }
  void unbind(WorkerId worker) { workers_.erase(worker); }

  // Whether the worker's namespace has been removed, and no id is free for it to come back under.
  bool is_crowded_out(WorkerId worker) const {
    return all_.size() == protocol::kMaxNamespaces && find(bound(worker).name) == nullptr &&
           std::ranges::none_of(all_, &protocol::Namespace::is_free);
  }

  // Binds the workers of removed namespaces anew. Returns the names that the root must make again.
  std::vector<std::string> follow_removals() {
    std::vector<std::string> missing;
    for (auto& [worker, space] : workers_) {
      if (all_[raw(space.id)].removals == space.removals) {
        continue;
      }
      if (const protocol::Namespace* again = find(space.name)) {
        space = *again;
      } else {
        missing.push_back(space.name);
      }
    }
    return missing;
  }

 private:
  std::vector<protocol::Namespace> all_{1};
  absl::btree_map<WorkerId, protocol::Namespace> workers_;
};

}  // namespace poolkv::owner
