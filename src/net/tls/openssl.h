#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>
#include <system_error>

namespace poolkv::net {

template <class T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;

// The reason for this thread's last failure in OpenSSL, which is then forgotten.
inline std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace poolkv::net
