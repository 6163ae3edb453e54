// A view goes to the caller only once its bytes have matched their checksum, unless they have just
// done so on their arrival, or the owner trusts its memory.
#pragma once

#include "client/read/lookup.h"

namespace poolkv::client {

bool needs_verifying(const Finding& finding);

// Takes away the views that are bad, or for which there is no time. False if any was bad: its
// owner has been told, and its finding is open again.
bool verify_views(std::span<Finding> findings, SharedChecksums& checksums, Deadline& deadline);

}  // namespace poolkv::client
