// Any order that an operator's key could give, to three masters with real logs that may have lost
// their disks. What they take from it must not crash them, also when they read it again.
#include "input.h"
#include "masters.h"

namespace poolkv::fuzz {
namespace {

// Chance would never hit on a master's name, so most orders start from a true one.
Bytes any_order(Input& input) {
  const std::string name = Masters::name_of(input.byte() % (Masters::kCount + 1));
  protocol::Order order{input.make<protocol::Action>(), name, name};
  size_t countdown = input.byte() % (2 * boost::pfr::tuple_size_v<protocol::Order>);
  boost::pfr::for_each_field(order, [&]<class Field>(Field& field) {
    if (countdown-- == 0) {
      field = input.make<Field>();
    }
  });
  Bytes bytes = encode<protocol::ToMaster>(order);
  for (int count = input.byte() % 4; count > 1; --count) {
    input.damage(bytes);
  }
  return bytes;
}

}  // namespace

void run(Input& input) {
  constexpr int kMostSteps = 24;
  Masters masters;
  for (int step = 0; step < kMostSteps && !input.done(); ++step) {
    const uint8_t choice = input.byte();
    const Bytes order = choice % 4 < 2 ? any_order(input) : Bytes();
    const uint8_t spared = input.byte();
    for (size_t index = 0; index < Masters::kCount; ++index) {
      if ((spared >> index) % 2 == 1) {
        continue;
      }
      if (choice % 4 < 2) {
        masters.give(index, order);
      } else if (choice % 4 == 2) {
        masters.wipe(index);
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
}

}  // namespace poolkv::fuzz
