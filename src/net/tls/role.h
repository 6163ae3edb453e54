#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

struct x509_st;

namespace poolkv::net {

// A monitor only reads the HTTP pages, and has no links.
enum class Role : uint8_t { kMaster, kOwner, kOperator, kMonitor };

inline constexpr std::array kRoles = {Role::kMaster, Role::kOwner, Role::kOperator, Role::kMonitor};

// The common name of the role's certificate, and the name of its folder.
std::string_view name_of(Role role);

std::optional<Role> role_in(const x509_st* certificate);

// A master asks the others as an operator would, for its status page.
constexpr bool may_act_as(std::optional<Role> proved, Role claimed) {
  return proved == claimed || (proved == Role::kMaster && claimed == Role::kOperator);
}

}  // namespace poolkv::net
