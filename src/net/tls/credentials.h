// A fleet has one certificate authority, and a certificate for each role.
#pragma once

#include <poolkv/result.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

struct ssl_ctx_st;

namespace poolkv::net {

// A monitor only reads the HTTP pages, and has no links.
enum class Role : uint8_t { kMaster, kOwner, kOperator, kMonitor };

inline constexpr std::array kRoles = {Role::kMaster, Role::kOwner, Role::kOperator, Role::kMonitor};

// The common name of the role's certificate, and the name of its folder.
std::string_view name_of(Role role);

// What one process proves itself with, and whom it trusts. Cheap to copy; any thread may use it.
class Credentials {
 public:
  // None: connections are plain TCP, and anybody is believed.
  Credentials() = default;

  // Reads ca.pem, cert.pem and key.pem. Also makes the process ignore SIGPIPE, which OpenSSL's
  // writes would raise.
  static Result<Credentials> load(const std::string& folder);

  explicit operator bool() const { return context_ != nullptr; }
  ssl_ctx_st* context() const { return context_.get(); }

  // When this process's own certificate ends, in seconds since 1970.
  int64_t expiry() const;

 private:
  std::shared_ptr<ssl_ctx_st> context_;
};

// Makes a new fleet's credentials, in a folder for each role within `folder`. The authority's key
// is then forgotten, so nobody can add to them.
Result<> issue_credentials(const std::string& folder, int days = 3650);

}  // namespace poolkv::net
