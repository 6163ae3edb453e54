#pragma once

#include <poolkv/result.h>

#include <functional>

namespace poolkv::consensus {

// Called on the disk's threads.
struct DiskEvents {
  std::function<void()> on_headway;
  std::function<void(const Error&)> on_trouble;
};

}  // namespace poolkv::consensus
