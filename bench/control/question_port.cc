#include "bench/control/question_port.h"

#include "base/format_mark.h"
#include "protocol/peer.h"

namespace poolkv::bench::control {
namespace {

// On the wire, the bits of a question's id above these name its asker.
constexpr int kBitsOfOwnId = 40;

}  // namespace

QuestionPort::QuestionPort(net::EventLoop& loop, net::Credentials credentials, Deliver deliver)
    : loop_(loop),
      credentials_(std::move(credentials)),
      deliver_(std::move(deliver)),
      transport_(
          transfer::TcpTransport::create({}, *this,
                                         {.threads = 1,
                                          .credentials = credentials_ ? &credentials_ : nullptr,
                                          .encrypt = static_cast<bool>(credentials_)})) {}

QuestionPort::~QuestionPort() {
  transport_->stop();
}

void QuestionPort::on_update(const protocol::FleetUpdate& update) {
  if (identity_.fleet == protocol::FleetId{}) {
    identity_.fleet = fleet_id(update.settings);
  }
  if (*update.format > format_) {
    transport_->set_format(format_ = *update.format);
  }
  for (const protocol::Member& member : update.changed) {
    if (has_data_port(member.identity)) {
      addresses_[member.incarnation] = member.identity.address;
    }
  }
}

void QuestionPort::post(Incarnation mirror, protocol::AskMirror ask) {
  const auto address = addresses_.find(mirror);
  if (address == addresses_.end()) {
    return;
  }
  if (identity_.incarnation == Incarnation{}) {
    identity_.incarnation = ask.sender;
    transport_->set_identity(identity_);
  }
  ask.id = protocol::QuestionId{uint64_t{raw(ask.sender)} << kBitsOfOwnId | raw(ask.id)};
  ask.sender = identity_.incarnation;
  transport_->post_question({mirror, address->second}, encode_marked(ask, format_));
}

void QuestionPort::on_events(std::span<const transfer::Event> events) {
  for (const transfer::Event& event : events) {
    const auto* noted = std::get_if<transfer::Noted>(&event);
    auto note = noted != nullptr ? decode_marked<protocol::PeerNote>(noted->note) : std::nullopt;
    if (auto* answer = note ? std::get_if<protocol::MirrorAnswer>(&*note) : nullptr) {
      const auto asker = static_cast<Incarnation>(raw(answer->id) >> kBitsOfOwnId);
      answer->id = protocol::QuestionId{raw(answer->id) % (uint64_t{1} << kBitsOfOwnId)};
      loop_.post([this, asker, own = std::move(*answer)] { deliver_(asker, own); });
    }
  }
}

}  // namespace poolkv::bench::control
