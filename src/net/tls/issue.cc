#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <filesystem>

#include "base/check.h"
#include "base/system.h"
#include "net/tls/credentials.h"
#include "net/tls/openssl.h"

namespace poolkv::net {
namespace {

// A machine whose clock is behind must not find its certificate still in the future.
constexpr int kBackdatedDays = 2;

struct Identity {
  OpenSslPointer<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  OpenSslPointer<X509> certificate{X509_new(), X509_free};
};

void add_extension(X509* certificate, X509* issuer, int nid, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const OpenSslPointer<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, nid, value),
                                                 X509_EXTENSION_free);
  POOLKV_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

// Without an `authority`, the new identity is one.
Identity make_identity(const std::string& name, int days, const Identity* authority) {
  Identity identity;
  POOLKV_CHECK(identity.key && identity.certificate);
  const Identity& signer = authority != nullptr ? *authority : identity;
  X509* certificate = identity.certificate.get();
  X509* issuer = signer.certificate.get();

  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), entropy() >> 1);
  X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr);
  const OpenSslPointer<X509_NAME> subject(X509_NAME_new(), X509_NAME_free);
  POOLKV_CHECK(subject);
  X509_NAME_add_entry_by_NID(subject.get(), NID_commonName, MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_subject_name(certificate, subject.get());
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509_set_pubkey(certificate, identity.key.get());
  add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  if (authority == nullptr) {
    add_extension(certificate, issuer, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
    add_extension(certificate, issuer, NID_key_usage, "critical,keyCertSign");
  } else {
    add_extension(certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
    add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
    // For HTTP clients, which insist on checking a name.
    add_extension(certificate, issuer, NID_subject_alt_name, "DNS:poolkv");
  }
  POOLKV_CHECK(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0);
  return identity;
}

template <class Writer>
bool write_new_file(const std::filesystem::path& path, Writer write) {
  const Fd file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const OpenSslPointer<BIO> out(BIO_new_fd(file.get(), BIO_NOCLOSE), BIO_vfree);
  return file && write(out.get()) == 1;
}

bool write_folder(const std::filesystem::path& folder, const Identity& identity,
                  const Identity& authority) {
  const auto certificate_of = [](const Identity& whose) {
    return [&](BIO* out) { return PEM_write_bio_X509(out, whose.certificate.get()); };
  };
  const auto key = [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  };
  std::error_code shows_in_the_writes;
  std::filesystem::create_directories(folder, shows_in_the_writes);
  return write_new_file(folder / "ca.pem", certificate_of(authority)) &&
         write_new_file(folder / "cert.pem", certificate_of(identity)) &&
         write_new_file(folder / "key.pem", key);
}

}  // namespace

Result<> issue_credentials(const std::string& folder, int days) {
  const Identity authority =
      make_identity("poolkv fleet " + std::to_string(entropy()), days, nullptr);
  for (const Role role : kRoles) {
    const std::string name(name_of(role));
    const std::filesystem::path path = std::filesystem::path(folder) / name;
    if (!write_folder(path, make_identity(name, days, &authority), authority)) {
      Error error = errno_error("cannot write credentials in " + path.string());
      error.message += "; give a new folder in a place that you may write";
      return error;
    }
  }
  return {};
}

}  // namespace poolkv::net
