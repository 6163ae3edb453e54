#include "admin/event_follower.h"

#include <fmt/format.h>

#include <filesystem>

#include "admin/fence_delay.h"
#include "admin/status.h"
#include "base/ticker.h"

namespace poolkv::admin {
namespace {

using protocol::FleetId;
using protocol::MasterStatus;

constexpr Duration kReviewInterval = 500ms;
constexpr Duration kStatusInterval = 1s;
constexpr Duration kLongSilence = 5s;

// Events do not name their fleet, so they are taken only from masters whose status has named it.
class EventFollower {
 public:
  EventFollower(Access access, const EventListener& listener, MasterStatus known)
      : access_(std::move(access)), listener_(listener), known_(std::move(known)) {}

  void run() {
    connect();
    const auto is_done = [&] { return !listener_.flush(); };
    while (!session_->run_until(is_done, Clock::now() + kReviewInterval)) {
      std::erase_if(statuses_, [&](const auto& entry) { return !session_->is_up(entry.first); });
      if (merger_.review()) {
        subscribe_again();
      }
      if (asks_.due(Clock::now())) {
        session_->send_to_all(protocol::AskStatus{});  // The answers name masters that are new.
        notice_founding();
        notice_silence();
        notice_new_credentials();
        notice_wrong_link();
      }
    }
  }

 private:
  void connect() {
    connected_ = Clock::now();
    statuses_.clear();
    session_.emplace(access_);
    session_->on_connected = [this](LinkId link) { session_->send(link, protocol::AskStatus{}); };
    session_->on_message = std::bind_front(&EventFollower::on_message, this);
  }

  bool is_kin(const MasterStatus& status) const {
    return status.origin != FleetId{} && status.origin == known_.origin;
  }

  bool is_heeded(LinkId link) const {
    return statuses_.contains(link) && is_kin(statuses_.at(link));
  }

  void on_message(LinkId link, const protocol::FromMaster& message) {
    const auto* event = std::get_if<protocol::Event>(&message);
    const auto* count = std::get_if<protocol::EventCount>(&message);
    if (const auto* status = std::get_if<MasterStatus>(&message)) {
      on_status(link, *status);
    } else if (event != nullptr && is_heeded(link)) {
      merger_.on_event(*event);
    } else if (count != nullptr && is_heeded(link)) {
      merger_.on_count(*count);
    }
    if (!has_begun_ && merger_.groups() > known_.settings.shards) {
      has_begun_ = true;
      listener_.on_following();
    }
  }

  void on_status(LinkId link, const MasterStatus& status) {
    const bool was_heeded = is_heeded(link);
    statuses_[link] = status;
    if (known_.origin == FleetId{} || (is_kin(status) && status.version > known_.version)) {
      known_ = status;
    }
    if (is_kin(status)) {
      fences_.on_status(status);
    }
    if (is_kin(status) && (!was_heeded || !has_begun_)) {
      session_->send(link, merger_.subscription());
    }
  }

  void subscribe_again() {
    for (const auto& [link, status] : statuses_) {
      if (is_kin(status)) {
        session_->send(link, merger_.subscription());
      }
    }
  }

  // As for an owner: this fleet has no root, and another has one, and most of this one's addresses.
  void notice_founding() {
    const MasterStatus* successor = nullptr;
    for (const auto& [link, status] : statuses_) {
      if (status.leads_root && is_kin(status)) {
        return;
      }
      if (status.leads_root && status.origin != FleetId{} && has_most_addresses(status.origin)) {
        successor = &status;
      }
    }
    if (successor != nullptr && access_.fleet == FleetId{}) {
      known_ = *successor;
      fences_.on_founding();
      merger_.on_founding(known_.settings.shards);
      subscribe_again();
    }
  }

  bool has_most_addresses(FleetId origin) const {
    std::set<std::string> names;
    for (const auto& [link, status] : statuses_) {
      const std::string& address = session_->address_of(link);
      if (status.origin == origin && std::ranges::count(addresses_of_masters(), address) > 0) {
        names.insert(status.name);
      }
    }
    return 2 * names.size() > known_.masters.size();
  }

  // The operator may spell them otherwise than the root does.
  std::vector<std::string> addresses_of_masters() const {
    std::vector<std::string> addresses = access_.masters;
    for (const protocol::MasterInfo& master : known_.masters) {
      if (std::ranges::count(addresses, master.address) == 0) {
        addresses.push_back(master.address);
      }
    }
    return addresses;
  }

  void notice_silence() {
    std::set<GroupId> heard;
    for (const auto& [link, status] : statuses_) {
      for (const protocol::ReplicaStatus& replica : status.groups) {
        if (is_kin(status)) {
          heard.insert(replica.group);
        }
      }
    }
    if (heard.size() > known_.settings.shards) {
      all_heard_ = Clock::now();
      if (std::exchange(has_complained_, false) && has_begun_) {
        listener_.on_following();
      }
    } else if (Clock::now() - all_heard_ > kLongSilence && !std::exchange(has_complained_, true)) {
      listener_.on_trouble(fmt::format(
          "no master answers for {} groups, whose events will come once one does. If all have "
          "moved, start this again with their new addresses{}",
          known_.settings.shards + 1 - heard.size(), session_->trouble()));
    }
  }

  void notice_new_credentials() {
    if (const Result<bool> renewed = access_.credentials.renew(); renewed && *renewed) {
      access_.masters = addresses_of_masters();
      connect();
    }
  }

  // A name is looked up only while it has no link, and may have led elsewhere then.
  void notice_wrong_link() {
    const auto is_displaced = [&](const protocol::MasterInfo& master) {
      bool is_heard = false;
      bool has_link = false;
      for (const auto& [link, status] : statuses_) {
        is_heard |= status.name == master.name;
        has_link |= is_kin(status) && session_->address_of(link) == master.address;
      }
      return has_link && !is_heard;
    };
    if (Clock::now() - connected_ > kLongSilence &&
        std::ranges::any_of(known_.masters, is_displaced)) {
      access_.masters = addresses_of_masters();
      connect();
    }
  }

  Access access_;
  const EventListener& listener_;
  MasterStatus known_;  // The latest of the fleet that is followed.
  FenceDelay fences_{listener_.take};
  EventMerger merger_{std::bind_front(&FenceDelay::pass, &fences_)};
  std::optional<Session> session_;
  std::map<LinkId, MasterStatus> statuses_;
  Ticker asks_{kStatusInterval};
  Time connected_;
  Time all_heard_ = Clock::now();
  bool has_begun_ = false;
  bool has_complained_ = false;
};

}  // namespace

Result<> follow_events(const Access& access, const EventListener& listener) {
  const auto survey = fetch_survey(access);
  if (!survey) {
    return survey.error();
  }
  EventFollower(access, listener,
                *std::ranges::max_element(survey->answers, {}, &MasterStatus::version))
      .run();
  return {};
}

}  // namespace poolkv::admin
