// Any order that an operator's key could give, to three masters with real logs that may have lost
// their disks. What they take from it must not crash them, also when they read it again.
#include "admin/recovery.h"
#include "input.h"
#include "masters.h"

namespace poolkv::fuzz {
namespace {

// Chance would never hit on what the masters have seen, so most orders start from a true one.
template <class Order>
void forge_a_field(Input& input, Order& order) {
  size_t countdown = input.byte() % (2 * boost::pfr::tuple_size_v<Order>);
  boost::pfr::for_each_field(order, [&]<class Field>(Field& field) {
    if (countdown-- == 0) {
      field = input.make<Field>();
    }
  });
}

template <class Order>
Bytes forged(Input& input, Result<Order> plan) {
  Order order = plan ? *plan : input.make<Order>();
  forge_a_field(input, order);
  Bytes bytes = encode<protocol::ToMaster>(order);
  for (int count = input.byte() % 4; count > 1; --count) {
    input.damage(bytes);
  }
  return bytes;
}

// The tool refuses to reset a group that works. A forger need only hide what shows that it does.
admin::Survey as_if_lost(admin::Survey survey) {
  for (protocol::MasterStatus& status : survey.answers) {
    status.leads_root = false;
    status.shards.clear();
    for (protocol::ReplicaStatus& replica : status.groups) {
      replica.has_leader = false;
      replica.is_intact = false;
    }
  }
  return survey;
}

Bytes any_order(Input& input, const admin::Survey& survey) {
  const std::string name = Masters::name_of(input.byte() % (Masters::kCount + 1));
  const protocol::Generation generation{1U + input.byte()};
  switch (input.byte() % 4) {
    case 0:
      return forged<protocol::Order>(input,
                                     protocol::Order{input.make<protocol::Action>(), name, name});
    case 1:
      return forged(input, admin::plan_recovery(survey, {name}));
    case 2:
      return forged(input, admin::plan_reset(survey, {"m0", "m1", "m2"}, generation));
    default:
      return forged(input, admin::plan_reset(as_if_lost(survey), {"m0", "m1", "m2"}, generation));
  }
}

}  // namespace

void run(Input& input) {
  constexpr int kMostSteps = 24;
  Masters masters;
  bool has_every_disk = true;
  for (int step = 0; step < kMostSteps && !input.done(); ++step) {
    const uint8_t choice = input.byte();
    const Bytes order = choice % 4 < 2 ? any_order(input, masters.survey()) : Bytes();
    const uint8_t spared = input.byte();
    for (size_t index = 0; index < Masters::kCount; ++index) {
      if ((spared >> index) % 2 == 1) {
        continue;
      }
      if (choice % 4 < 2) {
        masters.give(index, order);
      } else if (choice % 4 == 2) {
        masters.wipe(index);
        has_every_disk = false;
      } else {
        masters.restart(index);
      }
    }
    masters.pass(input.byte() * 10ms);
  }
  masters.pass(500ms);
  for (size_t index = 0; index < Masters::kCount; ++index) {
    masters.restart(index);
  }
  masters.pass(2s);
  for (const protocol::MasterStatus& status : masters.survey().answers) {
    for (const protocol::ReplicaStatus& replica : status.groups) {
      const bool was_reset = protocol::generation_of(replica.last.term) != protocol::Generation{};
      POOLKV_CHECK(!(was_reset && has_every_disk));
    }
  }
}

}  // namespace poolkv::fuzz
