#pragma once

#include "admin/session.h"

namespace poolkv::admin {

// `action` clears the namespace or removes it. Returns once no host can serve its values.
Result<> clear_namespace(const Access& access, protocol::Action action, const std::string& name,
                         Duration patience);

}  // namespace poolkv::admin
