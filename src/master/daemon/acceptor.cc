#include "master/daemon/acceptor.h"

#include <pthread.h>

namespace poolkv::master {

Acceptor::Acceptor(const std::string& name, Format oldest, const net::Credentials& credentials,
                   Fd socket, OlderDaemons& older_daemons, Homes homes)
    : older_daemons_(older_daemons),
      homes_(std::move(homes)),
      links_(loop_, {net::Role::kMaster, name}, credentials, *this) {
  links_.require_format(oldest);
  links_.accept_from(std::move(socket));
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), "acceptor");
    loop_.run();
  });
}

}  // namespace poolkv::master
