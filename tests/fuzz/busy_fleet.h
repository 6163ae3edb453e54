#pragma once

#include "input.h"
#include "unit/cores/rig.h"

namespace poolkv::fuzz {

// A fleet in which hostile messages meet evictions, fetches, repairs and drains. Its pools start
// nearly full, and it has an owner more than a value has copies.
class BusyFleet : public Rig {
 public:
  static constexpr size_t kHosts = 3;
  // Each restart takes a new link below this one, which is the honest operator's.
  static constexpr uint32_t kFirstFreeLink = 1'000'000;

  explicit BusyFleet(Input& input);

  size_t any_host() { return input_.byte() % kHosts; }
  // What honest workers, the operator and chance do between two hostile messages.
  void go_on();
  // Undoes what they have done that may keep a put from succeeding.
  void heal();
  bool is_full_of_pins();

 private:
  void put(size_t host, const Digest& key, uint32_t size, protocol::Commit commit = {});
  void work();
  void strike();

  Input& input_;
  bool was_struck_ = false;
};

}  // namespace poolkv::fuzz
