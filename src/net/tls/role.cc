#include "net/tls/role.h"

#include <openssl/x509.h>

namespace poolkv::net {

std::string_view name_of(Role role) {
  constexpr std::array<std::string_view, kRoles.size()> kNames = {"master", "owner", "operator",
                                                                  "monitor"};
  return kNames.at(static_cast<size_t>(role));
}

std::optional<Role> role_in(const X509* certificate) {
  std::array<char, 32> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                            name.size());
  for (const Role role : kRoles) {
    if (name_of(role) == name.data()) {
      return role;
    }
  }
  return std::nullopt;
}

}  // namespace poolkv::net
