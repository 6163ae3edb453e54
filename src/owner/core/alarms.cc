#include "owner/core/alarms.h"

namespace poolkv::owner {

Alarms::Handle Alarms::set(Time when, std::function<void()> action) {
  const Key key{when, ++count_};
  pending_.emplace(key, std::move(action));
  return {this, key};
}

void Alarms::ring(Time now) {
  while (next() <= now) {
    pending_.extract(pending_.begin()).mapped()();
  }
}

}  // namespace poolkv::owner
