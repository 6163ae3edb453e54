#pragma once

#include <cstdint>

namespace poolkv::protocol {

// How a node's credentials stand. Times are seconds since 1970, and zero without credentials.
struct CredentialsStatus {
  int64_t ends_at = 0;  // The earliest end of any certificate from its own up to its authority.
  int64_t due_at = 0;   // From then on, one of those should have been renewed.
  bool has_bad_files = false;  // They have changed and cannot be used, so the earlier ones are.

  friend bool operator==(const CredentialsStatus&, const CredentialsStatus&) = default;
};

}  // namespace poolkv::protocol
