// A fleet has one certificate authority, and a certificate for each role.
#pragma once

#include "base/clock.h"
#include "net/tls/key_files.h"

namespace poolkv::net {

// What one process proves itself with, and whom it trusts. Cheap to copy; any thread may use it.
// All copies share one state, so a renewal reaches the next handshake of each.
class Credentials {
 public:
  // None: connections are plain TCP, and anybody is believed.
  Credentials() = default;

  // Reads and checks a role's folder. Also makes the process ignore SIGPIPE, which OpenSSL's writes
  // would raise.
  static Result<Credentials> load(const std::string& folder, std::time_t now = std::time(nullptr));

  // Reads the folder again. Changed files are judged once two calls in a row have found them alike,
  // since they are seldom all replaced at once. True if they have just been taken into use. After
  // an error the earlier ones stay in use. Only one thread may call it.
  Result<bool> renew();

  explicit operator bool() const { return state_ != nullptr; }
  std::shared_ptr<ssl_ctx_st> context() const;
  std::optional<Role> role() const;  // Empty if the certificate names none.
  protocol::CredentialsStatus status() const;

 private:
  friend class Admission;
  struct State;

  Result<> take(const KeyFiles& files);

  std::shared_ptr<State> state_;
};

// A link's right to stay up. It lapses once an authority has been taken out of ca.pem, so that
// whoever has a leaked key must shake hands again, and fails. Each link has its own moment within
// ten seconds, or a node would lose them all at once. Make it before the link's Stream.
class Admission {
 public:
  explicit Admission(const Credentials& credentials = {});

  bool has_lapsed(Time now) const;

 private:
  std::shared_ptr<const Credentials::State> state_;
  Time made_at_;
  Duration grace_{};
};

// Makes a new fleet's credentials, in a folder for each role within `folder`. The authority's key
// is then forgotten, so nobody can add to them.
Result<> issue_credentials(const std::string& folder, int days = 3650);

}  // namespace poolkv::net
