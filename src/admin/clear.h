#pragma once

#include "admin/session.h"

namespace poolkv::admin {

// `action` clears the namespace or removes it. Returns once no host can serve its values.
// False if it was to be removed, and was gone already.
Result<bool> clear_namespace(const Access& access, protocol::Action action, const std::string& name,
                             Duration patience);

}  // namespace poolkv::admin
