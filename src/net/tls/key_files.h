// One role's folder: ca.pem, cert.pem and key.pem, and the checks that they must pass together.
#pragma once

#include <poolkv/result.h>

#include <ctime>
#include <memory>
#include <set>
#include <string>

#include "net/tls/role.h"
#include "protocol/credentials.h"

struct ssl_ctx_st;

namespace poolkv::net {

// The three files, as they were read at one moment.
struct KeyFiles {
  static Result<KeyFiles> read(const std::string& folder);

  std::string folder;
  std::string authorities;
  std::string certificates;  // The node's own, and then any intermediates.
  std::string key;

  friend bool operator==(const KeyFiles&, const KeyFiles&) = default;
};

// What handshakes need, made from files that have passed every check.
struct TlsContext {
  // The key must be the certificate's, and the certificate's whole chain must lead to one of the
  // authorities and hold at `now`. An error names the file that is at fault.
  static Result<TlsContext> make(const KeyFiles& files, std::time_t now);

  std::shared_ptr<ssl_ctx_st> openssl;
  std::optional<Role> role;
  std::set<std::string> authorities;  // Their public keys' fingerprints.
  protocol::CredentialsStatus status;
};

}  // namespace poolkv::net
