#include "transfer/tcp/introduction.h"

namespace poolkv::transfer {
namespace {

Error refusal(std::string why) {
  return {ErrorCode::kRefused, std::move(why)};
}

bool has_reached_another(const Introduction& caller, const Introduction& called) {
  return caller.wanted != Incarnation{} && caller.wanted != called.speaker.incarnation;
}

}  // namespace

Result<> check_peer(const Introduction& ours, const Introduction& theirs) {
  if (theirs.version != ours.version) {
    return refusal("the peer speaks another wire version; run the same release on every owner");
  }
  if (theirs.speaker.fleet != ours.speaker.fleet) {
    return refusal("the peer is an owner of another fleet");
  }
  if (has_reached_another(ours, theirs) || has_reached_another(theirs, ours)) {
    return refusal(
        "a call for one owner has reached another; it has restarted, or another program has its "
        "port");
  }
  return {};
}

bool is_direct(const Introduction& ours, const Introduction& theirs) {
  return ours.local == theirs.remote && ours.remote == theirs.local;
}

}  // namespace poolkv::transfer
