#include "net/tls/key_files.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <limits>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/system.h"
#include "net/tls/openssl.h"

namespace poolkv::net {
namespace {

constexpr const char* kAuthoritiesFile = "/ca.pem";
constexpr const char* kCertificatesFile = "/cert.pem";
constexpr const char* kKeyFile = "/key.pem";
constexpr size_t kLargestKeyFile = kMiB;

// A certificate is due for the last fifth of its life, and for a month at most. Tools that renew
// short-lived ones do so when a third is left.
constexpr int64_t kDuePart = 5;
constexpr int64_t kLongestDueSeconds = int64_t{30} * 24 * 3600;

using Certificates = std::vector<OpenSslPointer<X509>>;

Error unusable(const std::string& file, const std::string& reason) {
  ERR_clear_error();
  return {ErrorCode::kInvalidArgument,
          "cannot use " + file + ": " + reason +
              "; give one role's folder of those that `poolkv credentials` made"};
}

Result<> read_key_file(const std::string& path, std::string& text) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  std::array<char, 16 * kKiB> piece;
  ssize_t size = -1;
  while (file && (size = read(file.get(), piece.data(), piece.size())) > 0) {
    if (text.append(piece.data(), size).size() > kLargestKeyFile) {
      return unusable(path, "it is larger than 1 MiB");
    }
  }
  return size == 0 ? Result<>() : unusable(path, std::generic_category().message(errno));
}

OpenSslPointer<BIO> reader_of(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_vfree};
}

// Otherwise OpenSSL would ask for one on the terminal.
int give_no_passphrase(char* /*into*/, int /*room*/, int /*is_writing*/, void* /*data*/) {
  return -1;
}

Result<Certificates> parse_certificates(const std::string& path, const std::string& text) {
  const OpenSslPointer<BIO> reader = reader_of(text);
  Certificates all;
  while (X509* one = PEM_read_bio_X509_AUX(reader.get(), nullptr, give_no_passphrase, nullptr)) {
    all.emplace_back(one, X509_free);
    // OpenSSL parses extensions when it first needs them, and publishes them to other threads by
    // atomics that ThreadSanitizer cannot see. So it is done before any other has this certificate.
    X509_check_purpose(one, -1, 0);
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return unusable(path,
                    "a certificate in it is damaged or cut off (" + take_openssl_error() + ")");
  }
  ERR_clear_error();
  return all.empty() ? unusable(path, "it has no certificate in PEM form")
                     : Result<Certificates>(std::move(all));
}

// Of the dialer's protocols, each behind its length, the one that the listener's Stream has
// offered.
int choose_protocol(SSL* tls, const unsigned char** chosen, unsigned char* size,
                    const unsigned char* list, unsigned list_size, void* /*unused*/) {
  const auto* ours = static_cast<const std::string_view*>(SSL_get_app_data(tls));
  std::string_view rest(reinterpret_cast<const char*>(list), list_size);
  while (ours != nullptr && !rest.empty()) {
    const std::string_view name = rest.substr(1, static_cast<unsigned char>(rest.front()));
    if (name == *ours) {
      *chosen = reinterpret_cast<const unsigned char*>(name.data());
      *size = name.size();
      return SSL_TLSEXT_ERR_OK;
    }
    rest.remove_prefix(1 + name.size());
  }
  return SSL_TLSEXT_ERR_NOACK;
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

Result<> trust_authorities(const KeyFiles& files, TlsContext& context) {
  const auto authorities = parse_certificates(files.folder + kAuthoritiesFile, files.authorities);
  if (!authorities) {
    return authorities.error();
  }
  for (const auto& authority : *authorities) {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> fingerprint{};
    X509_pubkey_digest(authority.get(), EVP_sha256(), fingerprint.data(), nullptr);
    context.authorities.emplace(fingerprint.begin(), fingerprint.end());
    POOLKV_CHECK(
        X509_STORE_add_cert(SSL_CTX_get_cert_store(context.openssl.get()), authority.get()));
  }
  return {};
}

Result<> show_certificates(const KeyFiles& files, TlsContext& context) {
  const std::string path = files.folder + kCertificatesFile;
  const auto chain = parse_certificates(path, files.certificates);
  if (!chain) {
    return chain.error();
  }
  bool is_taken = SSL_CTX_use_certificate(context.openssl.get(), chain->front().get()) == 1;
  for (const auto& intermediate : std::span(*chain).subspan(1)) {
    is_taken = is_taken && SSL_CTX_add1_chain_cert(context.openssl.get(), intermediate.get()) == 1;
  }
  context.role = role_in(chain->front().get());
  return is_taken ? Result<>() : unusable(path, take_openssl_error());
}

Result<> take_key(const KeyFiles& files, TlsContext& context) {
  const std::string path = files.folder + kKeyFile;
  const OpenSslPointer<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(reader_of(files.key).get(), nullptr, give_no_passphrase, nullptr),
      EVP_PKEY_free);
  if (!key) {
    return unusable(path, "it has no private key in PEM form that needs no passphrase");
  }
  // A context has a place for each kind of key, so it would take one of another kind unasked.
  SSL_CTX* openssl = context.openssl.get();
  if (X509_check_private_key(SSL_CTX_get0_certificate(openssl), key.get()) != 1) {
    return unusable(path, "it is not the key of cert.pem");
  }
  return SSL_CTX_use_PrivateKey(openssl, key.get()) == 1 ? Result<>()
                                                         : unusable(path, take_openssl_error());
}

int64_t seconds_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return timegm(&parts);
}

protocol::CredentialsStatus status_of(const STACK_OF(X509) * chain) {
  constexpr int64_t kNever = std::numeric_limits<int64_t>::max();
  protocol::CredentialsStatus status{.ends_at = kNever, .due_at = kNever};
  for (int place = 0; place < sk_X509_num(chain); ++place) {
    const X509* certificate = sk_X509_value(chain, place);
    const int64_t end = seconds_of(X509_get0_notAfter(certificate));
    const int64_t life = end - seconds_of(X509_get0_notBefore(certificate));
    status.ends_at = std::min(status.ends_at, end);
    status.due_at = std::min(status.due_at, end - std::min(life / kDuePart, kLongestDueSeconds));
  }
  return status;
}

Error broken_chain(const std::string& folder, const X509_STORE_CTX* check) {
  const int verdict = X509_STORE_CTX_get_error(check);
  std::array<char, 256> subject{};
  X509_NAME_oneline(X509_get_subject_name(X509_STORE_CTX_get_current_cert(check)), subject.data(),
                    subject.size());
  const std::string reason =
      std::string(X509_verify_cert_error_string(verdict)) + ", for " + subject.data();
  if (verdict == X509_V_ERR_CERT_HAS_EXPIRED || verdict == X509_V_ERR_CERT_NOT_YET_VALID) {
    // No mistake of usage, so that a service manager tries again: a renewal or the clock may come.
    return {ErrorCode::kSystem, "cannot use " + folder + kCertificatesFile + ": " + reason +
                                    "; renew it, or set this machine's clock"};
  }
  return unusable(folder + kCertificatesFile, "it does not hold under ca.pem: " + reason);
}

// As a peer with the same authorities would check it, for one side of a handshake.
Result<> check_chain(const KeyFiles& files, int purpose, std::time_t now, TlsContext& context) {
  SSL_CTX* openssl = context.openssl.get();
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(openssl, &intermediates);
  const OpenSslPointer<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  POOLKV_CHECK(check && X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(openssl),
                                            SSL_CTX_get0_certificate(openssl), intermediates));
  X509_STORE_CTX_set_purpose(check.get(), purpose);
  X509_STORE_CTX_set_time(check.get(), 0, now);
  if (X509_verify_cert(check.get()) != 1) {
    return broken_chain(files.folder, check.get());
  }
  context.status = status_of(X509_STORE_CTX_get0_chain(check.get()));
  return {};
}

}  // namespace

Result<KeyFiles> KeyFiles::read(const std::string& folder) {
  KeyFiles files{folder};
  Result<> done = read_key_file(folder + kAuthoritiesFile, files.authorities);
  done = done ? read_key_file(folder + kCertificatesFile, files.certificates) : done;
  done = done ? read_key_file(folder + kKeyFile, files.key) : done;
  return done ? Result<KeyFiles>(std::move(files)) : done.error();
}

Result<TlsContext> TlsContext::make(const KeyFiles& files, std::time_t now) {
  TlsContext context{{SSL_CTX_new(TLS_method()), SSL_CTX_free}};
  POOLKV_CHECK(context.openssl != nullptr);
  restrict_to_mutual_tls13(context.openssl.get());
  SSL_CTX_set_alpn_select_cb(context.openssl.get(), choose_protocol, nullptr);
  Result<> done = trust_authorities(files, context);
  done = done ? show_certificates(files, context) : done;
  done = done ? take_key(files, context) : done;
  done = done ? check_chain(files, X509_PURPOSE_SSL_CLIENT, now, context) : done;
  if (done && (context.role == Role::kMaster || context.role == Role::kOwner)) {
    done = check_chain(files, X509_PURPOSE_SSL_SERVER, now, context);
  }
  return done ? Result<TlsContext>(std::move(context)) : done.error();
}

}  // namespace poolkv::net
