#include "service/credentials_watcher.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/dates.h"

namespace poolkv::service {
namespace {

// The contents are compared, since that is right however the files are replaced: in place, by a
// rename, or by turning a link to their folder, as Kubernetes does.
constexpr Duration kLookInterval = 500ms;

// Empty while all is well.
std::string trouble_with(const Result<bool>& renewed, const protocol::CredentialsStatus& status) {
  if (!renewed) {
    return renewed.error().message + ". The earlier files stay in use, and end on " +
           format_date(status.ends_at);
  }
  if (std::time(nullptr) >= status.ends_at) {
    return "this node's certificate or one above it expired on " + format_date(status.ends_at) +
           ", so no new link comes up; renew the files";
  }
  return "";
}

void watch(const std::stop_token& stop, net::Credentials credentials) {
  pthread_setname_np(pthread_self(), "credentials");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any bell;
  std::string told;
  while (!bell.wait_for(lock, stop, kLookInterval, [&] { return stop.stop_requested(); })) {
    const Result<bool> renewed = credentials.renew();
    const protocol::CredentialsStatus status = credentials.status();
    if (renewed && *renewed) {
      spdlog::info("took new credentials, which end on {}", format_date(status.ends_at));
    }
    const std::string trouble = trouble_with(renewed, status);
    if (std::exchange(told, trouble) != trouble && !trouble.empty()) {
      spdlog::error(trouble);
    }
  }
}

}  // namespace

std::jthread watch_credentials(net::Credentials credentials) {
  return std::jthread(watch, std::move(credentials));
}

}  // namespace poolkv::service
