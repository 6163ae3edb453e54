#include "busy_fleet.h"

namespace poolkv::fuzz {
namespace {

constexpr LinkId kOperatorLink{BusyFleet::kFirstFreeLink};
// It waits for no answer, so that the next hostile message finds its calls under way.
constexpr WorkerId kHasty{2};
constexpr uint32_t kBlockBytes = 640 * kKiB;
constexpr Duration kTimeout = 1s;
constexpr Duration kTimeToRepair = protocol::kSilentAfter + protocol::kRepairAfter + 1s;

}  // namespace

BusyFleet::BusyFleet(Input& input) : Rig(kHosts), input_(input) {
  frontend().on_link_up(kOperatorLink, protocol::Party::kOperator, "operator", kNewestFormat);
  for (uint64_t block = 1; block < 8; ++block) {
    put(block % kHosts, {block, 0}, kBlockBytes);
  }
  input_.set_now(now());
}

void BusyFleet::go_on() {
  if (const uint8_t choice = input_.byte(); choice % 8 == 7) {
    strike();
  } else if (choice % 2 == 1) {
    work();
  }
  if (const uint8_t time = input_.byte(); time > 0) {
    pass(time == 255 ? kTimeToRepair : time * 1ms);
  }
  input_.set_now(now());
}

void BusyFleet::work() {
  const size_t host = any_host();
  const Digest key{input_.byte() % 8U, 0};
  const Digest other{input_.byte() % 8U, 1};
  switch (input_.byte() % 4) {
    case 0: {
      const uint32_t size = 1 + input_.byte() * 4 * kKiB;
      put(host, input_.make<bool>() ? key : other, size,
          {.pin = input_.make<bool>(), .if_absent = input_.make<bool>()});
      break;
    }
    case 1:
      owner(host).on_request(kHasty, protocol::Erase{.deadline = now() + kTimeout, .keys = {key}},
                             now());
      break;
    default:
      owner(host).on_request(
          kHasty,
          protocol::Read{
              .deadline = now() + kTimeout,
              .mode = input_.make<bool>() ? protocol::ReadMode::kProbe : protocol::ReadMode::kEach,
              .budget_bytes = kMiB,
              .keys = {key, other},
              .direct = input_.make<bool>() ? protocol::Direct::kIfCold : protocol::Direct::kNo},
          now());
  }
}

void BusyFleet::strike() {
  using enum protocol::Action;
  using enum transfer::PullResult;
  was_struck_ = true;
  const size_t host = any_host();
  const bool is_harsh = input_.make<bool>();
  switch (input_.byte() % 4) {
    case 0:
      restart(host);
      break;
    case 1:
      fail_checks(host, 1);
      break;
    case 2:
      fail_next_pull(is_harsh ? kCorrupt : kUnreachable);
      break;
    default:
      const protocol::Order order{is_harsh ? kRemoveOwner : kDrainOwner, std::to_string(host)};
      POOLKV_CHECK(frontend().on_batch(kOperatorLink, encode<protocol::ToMaster>(order), now()));
  }
}

void BusyFleet::heal() {
  if (!was_struck_) {
    return;
  }
  fail_next_pull(std::nullopt);
  for (size_t host = 0; host < kHosts; ++host) {
    fail_checks(host, 0);
  }
  // A removal takes effect only once the masters have counted its last copies.
  for (bool has_restarted = true; std::exchange(has_restarted, false);) {
    pass(kTimeToRepair);
    for (const protocol::OwnerStatus& status : master().status(now()).owners) {
      if (status.member.state != protocol::OwnerState::kLive) {
        restart(std::stoul(status.member.identity.name));
        has_restarted = true;
      }
    }
  }
}

bool BusyFleet::is_full_of_pins() {
  const auto is_full = [&](size_t host) {
    return owner(host).report(now()).pinned_bytes > kPoolBytes / 2;
  };
  return is_full(0) || (is_full(1) && is_full(2));
}

void BusyFleet::put(size_t host, const Digest& key, uint32_t size, protocol::Commit commit) {
  const auto reply = call(host, protocol::Reserve{.deadline = now() + kTimeout, .sizes = {size}});
  const auto* reserved = reply ? std::get_if<protocol::Reserved>(&*reply) : nullptr;
  if (reserved != nullptr &&
      reserved->reservations[0].outcome == protocol::WriteOutcome::kApplied) {
    commit.deadline = now() + kTimeout;
    commit.slots = {{reserved->reservations[0].slot, key}};
    call(host, commit);
  }
}

}  // namespace poolkv::fuzz
