#include "net/tls/role_secret.h"

#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "net/tls/openssl.h"

namespace poolkv::net {
namespace {

using Hash = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

struct RoleSecret {
  Hash name{};  // Goes in the clear.
  Hash secret{};
  std::vector<OpenSslPointer<X509>> chain;
};

// Where a context keeps its RoleSecret.
int slot() {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* kept, CRYPTO_EX_DATA*, int, long, void*) {
        delete static_cast<RoleSecret*>(kept);
      });
  return index;
}

// Empty unless this process would itself accept its certificate.
std::vector<OpenSslPointer<X509>> verified_chain(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  const OpenSslPointer<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  std::vector<OpenSslPointer<X509>> chain;
  if (X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context),
                          SSL_CTX_get0_certificate(context), intermediates) == 1 &&
      X509_verify_cert(check.get()) == 1) {
    const STACK_OF(X509)* found = X509_STORE_CTX_get0_chain(check.get());
    for (int at = 0; at < sk_X509_num(found); ++at) {
      chain.emplace_back(X509_dup(sk_X509_value(found, at)), X509_free);
    }
  }
  ERR_clear_error();
  return chain;
}

Hash derive(const EVP_PKEY* key, std::string_view purpose) {
  unsigned char* bytes = nullptr;
  const int size = i2d_PrivateKey(key, &bytes);
  Hash hash{};
  POOLKV_CHECK(size > 0 && HMAC(EVP_sha256(), bytes, size,
                                reinterpret_cast<const unsigned char*>(purpose.data()),
                                purpose.size(), hash.data(), nullptr));
  OPENSSL_clear_free(bytes, size);
  return hash;
}

// Null once a certificate has expired, so that the peers exchange theirs and find that out.
const RoleSecret* current_secret(SSL* tls) {
  const auto* role = static_cast<RoleSecret*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(tls), slot()));
  const auto lasts = [](const auto& certificate) {
    return X509_cmp_current_time(X509_get0_notAfter(certificate.get())) > 0;
  };
  return std::ranges::all_of(role->chain, lasts) ? role : nullptr;
}

SSL_SESSION* session_from(SSL* tls, const RoleSecret& role) {
  constexpr std::array<unsigned char, 2> kAes128GcmSha256{0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  POOLKV_CHECK(session != nullptr &&
               SSL_SESSION_set1_master_key(session, role.secret.data(), role.secret.size()) == 1 &&
               SSL_SESSION_set1_id_context(session, role.name.data(), role.name.size()) == 1 &&
               SSL_SESSION_set_cipher(session, SSL_CIPHER_find(tls, kAes128GcmSha256.data())) ==
                   1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int offer(SSL* tls, const EVP_MD* /*digest*/, const unsigned char** name, size_t* name_size,
          SSL_SESSION** session) {
  *session = nullptr;
  if (const RoleSecret* role = current_secret(tls)) {
    *name = role->name.data();
    *name_size = role->name.size();
    *session = session_from(tls, *role);
  }
  return 1;
}

int accept(SSL* tls, const unsigned char* name, size_t name_size, SSL_SESSION** session) {
  const RoleSecret* role = current_secret(tls);
  const bool is_ours =
      role != nullptr && std::ranges::equal(std::span(name, name_size), role->name);
  *session = is_ours ? session_from(tls, *role) : nullptr;
  return 1;
}

}  // namespace

void use_role_secret(SSL_CTX* context) {
  auto chain = verified_chain(context);
  if (chain.empty()) {
    return;
  }
  const EVP_PKEY* key = SSL_CTX_get0_privatekey(context);
  auto role = std::make_unique<RoleSecret>(RoleSecret{
      derive(key, "poolkv role name"), derive(key, "poolkv role secret"), std::move(chain)});
  // OpenSSL takes the secret for a session, which it resumes only in a context with a name.
  SSL_CTX_set_session_id_context(context, role->name.data(), role->name.size());
  POOLKV_CHECK(SSL_CTX_set_ex_data(context, slot(), role.release()) == 1);
  SSL_CTX_set_psk_use_session_callback(context, offer);
  SSL_CTX_set_psk_find_session_callback(context, accept);
}

}  // namespace poolkv::net
