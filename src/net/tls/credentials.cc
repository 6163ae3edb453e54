#include "net/tls/credentials.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <csignal>
#include <ctime>

#include "base/check.h"
#include "net/tls/openssl.h"

namespace poolkv::net {
namespace {

Error unusable(const std::string& file) {
  return {ErrorCode::kInvalidArgument,
          "cannot use " + file + ": " + take_openssl_error() +
              "; give one role's folder of those that `poolkv credentials` made"};
}

void restrict_to_mutual_tls13(SSL_CTX* context) {
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  // As strong as the cipher and the certificates. A stranger could choose any other, and P-384
  // costs ten times as much.
  SSL_CTX_set1_groups_list(context, "X25519:P-256");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without tickets nothing follows the handshake, so a stream can go on in the clear.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);  // Messages carry their lengths.
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_NO_AUTO_CHAIN);
  // This bounds what a stranger can make us hold.
  SSL_CTX_set_max_cert_list(context, 16384);
}

// OpenSSL parses a certificate's extensions when it first needs them, and publishes them to other
// threads by atomics that ThreadSanitizer cannot see. So it is done before there are any.
void parse_extensions(SSL_CTX* context) {
  X509_check_purpose(SSL_CTX_get0_certificate(context), -1, 0);
  const auto* authorities = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(authorities); ++index) {
    if (X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(authorities, index))) {
      X509_check_purpose(authority, -1, 0);
    }
  }
}

}  // namespace

std::string_view name_of(Role role) {
  constexpr std::array<std::string_view, kRoles.size()> kNames = {"master", "owner", "operator",
                                                                  "monitor"};
  return kNames.at(static_cast<size_t>(role));
}

Result<Credentials> Credentials::load(const std::string& folder) {
  std::signal(SIGPIPE, SIG_IGN);
  Credentials credentials;
  credentials.context_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = credentials.context();
  POOLKV_CHECK(context != nullptr);
  restrict_to_mutual_tls13(context);

  const std::string authority = folder + "/ca.pem";
  if (SSL_CTX_load_verify_file(context, authority.c_str()) != 1) {
    return unusable(authority);
  }
  const std::string certificate = folder + "/cert.pem";
  if (SSL_CTX_use_certificate_chain_file(context, certificate.c_str()) != 1) {
    return unusable(certificate);
  }
  const std::string key = folder + "/key.pem";
  if (SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM) != 1) {
    return unusable(key);
  }
  parse_extensions(context);
  return credentials;
}

int64_t Credentials::expiry() const {
  std::tm end{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context())), &end);
  return timegm(&end);
}

}  // namespace poolkv::net
