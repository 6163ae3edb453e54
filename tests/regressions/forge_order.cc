// Gives an order that `poolkv reset` or `poolkv recover` would never give, to masters that have no
// credentials. It returns once each of them has read it.
//
//   forge-order whole|one-shard|one-voter|no-replicas|strange-voters HOST:PORT...
//   forge-order recover-without=NAME HOST:PORT...
#include "admin/session.h"
#include "base/check.h"
#include "base/master_id.h"

namespace poolkv {
namespace {

using protocol::MasterStatus;
using Answers = std::map<LinkId, MasterStatus>;

Answers ask_all(admin::Session& session, size_t masters) {
  Answers answers;
  session.on_connected = [&](LinkId link) { session.send(link, protocol::AskStatus{}); };
  session.on_message = [&](LinkId link, const protocol::FromMaster& message) {
    answers[link] = std::get<MasterStatus>(message);
  };
  session.send_to_all(protocol::AskStatus{});
  POOLKV_CHECK(session.run_until([&] { return answers.size() == masters; }, Clock::now() + 1min));
  return answers;
}

protocol::Reset forge_reset(std::string_view kind, const Answers& answers) {
  const auto version_of = [](const auto& answer) { return answer.second.version; };
  const MasterStatus& known = std::ranges::max_element(answers, {}, version_of)->second;
  protocol::Reset order{.generation = protocol::Generation{1 << 28},
                        .settings = known.settings,
                        .masters = known.masters,
                        .newest = Incarnation{5000},
                        .origin = known.origin};
  std::vector<MasterId> voters;
  for (const auto& [link, answer] : answers) {
    voters.push_back(answer.id);
    std::ranges::find(order.masters, answer.name, &protocol::MasterInfo::name)->id = answer.id;
    order.seen.push_back({answer.id, answer.known_runs, answer.groups});
  }
  if (kind == "one-voter") {
    voters = {std::ranges::min_element(answers, {}, version_of)->second.id};
  }
  for (size_t group = 0; group <= known.settings.shards; ++group) {
    order.groups.push_back({static_cast<GroupId>(group), voters});
  }
  if (kind == "one-shard") {
    order.groups = {order.groups.at(1)};
  } else if (kind == "no-replicas") {
    order.settings.replicas = 0;
  } else if (kind == "strange-voters") {
    order.groups.at(1).voters = {MasterId{12345}};
  }
  return order;
}

protocol::ToMaster forge(std::string_view kind, const Answers& answers) {
  constexpr std::string_view kRecovery = "recover-without=";
  if (!kind.starts_with(kRecovery)) {
    return forge_reset(kind, answers);
  }
  protocol::Recover order{{vacant_id(kind.substr(kRecovery.size()))}};
  for (const auto& [link, answer] : answers) {
    order.seen.push_back({answer.id, answer.known_runs, answer.groups});
  }
  return order;
}

}  // namespace
}  // namespace poolkv

int main(int argc, char** argv) {
  const poolkv::admin::Access access{{argv + 2, argv + argc}};
  poolkv::admin::Session session(access);
  const auto answers = poolkv::ask_all(session, access.masters.size());
  session.send_to_all(poolkv::forge(argv[1], answers));
  poolkv::ask_all(session, access.masters.size());
}
