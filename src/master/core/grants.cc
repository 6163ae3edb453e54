#include "master/core/grants.h"

namespace poolkv::master {

namespace {

// Each holder and each cache passes a value on to this many others, so a hot one spreads as a tree.
constexpr size_t kFanOut = 2;

}  // namespace

Incarnation Grants::grant(const protocol::Record& record, Incarnation owner, const Roster& roster) {
  if (protocol::names(record.holders, owner)) {
    return owner;
  }
  Owners& caches = table_of(record.value.key)[record.value.key];
  const size_t place = std::ranges::find(caches, owner) - caches.begin();
  if (place == caches.size()) {
    caches.push_back(owner);
  }
  const auto holders = protocol::named(record.holders);
  const size_t fed_by_holders = holders.size() * kFanOut;
  if (place >= fed_by_holders) {
    const size_t parent = (place - fed_by_holders) / kFanOut;
    if (!roster.is_away(caches[parent])) {
      return caches[parent];
    }
  }
  // Different keys start at different holders, so that a restore draws on all of them.
  return holders[(place + record.value.key.high) % holders.size()];
}

void Grants::forget(const Digest& key, Incarnation owner) {
  Table& table = table_of(key);
  const auto found = table.find(key);
  if (found == table.end()) {
    return;
  }
  Owners& caches = found->second;
  caches.erase(std::remove(caches.begin(), caches.end(), owner), caches.end());
  if (caches.empty()) {
    table.erase(found);
  }
}

Grants::Owners Grants::take(const Digest& key) {
  auto entry = table_of(key).extract(key);
  return entry ? std::move(entry.mapped()) : Owners{};
}

}  // namespace poolkv::master
