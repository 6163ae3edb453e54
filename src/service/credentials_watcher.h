#pragma once

#include <thread>

#include "net/tls/credentials.h"

namespace poolkv::service {

// Renews a daemon's credentials as their files change, and logs what it finds, until the thread is
// destroyed.
std::jthread watch_credentials(net::Credentials credentials);

}  // namespace poolkv::service
