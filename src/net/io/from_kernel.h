#pragma once

#include <cerrno>
#include <system_error>

namespace poolkv::net {

// For what a constructor needs of the kernel, whose tables may be full. A daemon that does not
// catch this says why, and exits with 1.
inline int from_kernel(int result, const char* what) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), what);
  }
  return result;
}

}  // namespace poolkv::net
