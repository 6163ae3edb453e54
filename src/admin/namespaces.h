#pragma once

#include "admin/session.h"

namespace poolkv::admin {

// By name, with the default one first. `newest` is the answer that knows most of the root.
std::vector<protocol::NamespaceStatus> sum_namespaces(
    const protocol::MasterStatus& newest, const std::vector<protocol::MasterStatus>& answers);

// Creates the namespace if it is new. It returns once every owner that is not silent has heard.
Result<> set_quotas(const Access& access, const std::string& name,
                    const protocol::QuotaChange& change, Duration patience);

}  // namespace poolkv::admin
