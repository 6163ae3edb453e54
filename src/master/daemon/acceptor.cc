#include "master/daemon/acceptor.h"

#include <pthread.h>

namespace poolkv::master {

Acceptor::Acceptor(const std::string& name, Format oldest, const net::Credentials& credentials,
                   Fd socket, Homes homes)
    : homes_(std::move(homes)),
      links_(loop_, {net::Role::kMaster, name, {.oldest = oldest}}, credentials, *this) {
  links_.accept_from(std::move(socket));
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), "acceptor");
    loop_.run();
  });
}

}  // namespace poolkv::master
