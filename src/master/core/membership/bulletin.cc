#include "master/core/membership/bulletin.h"

#include "base/format_mark.h"

namespace poolkv::master {
namespace {

Digest tag_of(const Bytes& bytes, const DigestSecret& key) {
  return digest_of({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, key);
}

}  // namespace

protocol::SealedBulletin seal(const Bulletin& bulletin, const DigestSecret& key, LinkId asker) {
  protocol::SealedBulletin sealed{asker, encode_marked(bulletin, *bulletin.format)};
  sealed.tag = tag_of(sealed.bytes, key);
  return sealed;
}

std::optional<Bulletin> unseal(const protocol::SealedBulletin& sealed, const DigestSecret& key) {
  if (key == DigestSecret{} || sealed.tag != tag_of(sealed.bytes, key)) {
    return std::nullopt;
  }
  return decode_marked<Bulletin>(sealed.bytes);
}

}  // namespace poolkv::master
