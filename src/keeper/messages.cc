#include "keeper/messages.h"

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/codec.h"
#include "pool/handover.h"

namespace poolkv::keeper {
namespace {

struct Label {
  Verb verb{};
  ParcelId id{};
  uint8_t files = 0;
  Bytes note;
};

}  // namespace

bool send(const Fd& socket, Verb verb, ParcelId id, const Parcel& parcel) {
  std::vector<int> files(parcel.files.size());
  std::ranges::transform(parcel.files, files.begin(), &Fd::get);
  const Label label{verb, id, static_cast<uint8_t>(files.size()), parcel.note};
  return pool::send_message(socket, encode(label), files);
}

std::optional<Message> receive(const Fd& socket) {
  std::array<std::byte, 4 * kKiB> buffer{};
  std::vector<Fd> files;
  const std::optional<ByteSpan> bytes = pool::receive_message(socket, buffer, files);
  if (!bytes) {
    return std::nullopt;
  }
  std::optional<Label> label = decode<Label>(*bytes);
  if (!label || label->files != files.size()) {
    errno = label ? EMFILE : EPROTO;
    return std::nullopt;
  }
  return Message{label->verb, label->id, {std::move(label->note), std::move(files)}};
}

}  // namespace poolkv::keeper
