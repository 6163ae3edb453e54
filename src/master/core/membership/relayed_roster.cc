#include "master/core/membership/relayed_roster.h"

#include "base/format_mark.h"

namespace poolkv::master {
namespace {

Digest tag_of(const Bytes& bytes, const DigestSecret& key) {
  return digest_of({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, key);
}

}  // namespace

protocol::SealedRelayedRoster seal(const RelayedRoster& relayed_roster, const DigestSecret& key,
                                   LinkId asker) {
  protocol::SealedRelayedRoster sealed{asker,
                                       encode_marked(relayed_roster, *relayed_roster.format)};
  sealed.tag = tag_of(sealed.bytes, key);
  return sealed;
}

std::optional<RelayedRoster> unseal(const protocol::SealedRelayedRoster& sealed,
                                    const DigestSecret& key) {
  if (key == DigestSecret{} || sealed.tag != tag_of(sealed.bytes, key)) {
    return std::nullopt;
  }
  return decode_marked<RelayedRoster>(sealed.bytes);
}

}  // namespace poolkv::master
