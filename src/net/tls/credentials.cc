#include "net/tls/credentials.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>

#include "base/system.h"

namespace poolkv::net {
namespace {

// Of the ten seconds that are promised, the rest is for noticing the files, and for a sweep.
constexpr Duration kLongestGrace = 7s;

}  // namespace

struct Credentials::State {
  // Only the thread that renews has these two.
  KeyFiles in_use;
  std::optional<KeyFiles> last_read;  // Empty if they could not be read.

  mutable std::mutex mutex;
  TlsContext context;
  std::atomic<Time> authority_dropped_at = Time::min();
};

Result<Credentials> Credentials::load(const std::string& folder, std::time_t now) {
  std::signal(SIGPIPE, SIG_IGN);
  const Result<KeyFiles> files = KeyFiles::read(folder);
  const Result<TlsContext> context = files ? TlsContext::make(*files, now) : files.error();
  if (!context) {
    return context.error();
  }
  Credentials credentials;
  credentials.state_ = std::make_shared<State>();
  credentials.state_->last_read = credentials.state_->in_use = *files;
  credentials.state_->context = *context;
  return credentials;
}

Result<bool> Credentials::renew() {
  if (!state_) {
    return false;
  }
  const Result<KeyFiles> files = KeyFiles::read(state_->in_use.folder);
  const std::optional<KeyFiles> read = files ? std::optional(*files) : std::nullopt;
  if (std::exchange(state_->last_read, read) != read) {
    return false;
  }
  const bool is_changed = read != state_->in_use;
  const Result<> taken = !files ? files.error() : is_changed ? take(*files) : Result<>();
  const std::lock_guard lock(state_->mutex);
  state_->context.status.has_bad_files = !taken;
  return taken ? Result<bool>(is_changed) : taken.error();
}

Result<> Credentials::take(const KeyFiles& files) {
  const Result<TlsContext> next = TlsContext::make(files, std::time(nullptr));
  if (!next) {
    return next.error();
  }
  if (next->role != role()) {
    return Error{ErrorCode::kInvalidArgument, "cannot use " + files.folder +
                                                  "/cert.pem: its common name is not the role of " +
                                                  "the certificate that it replaces"};
  }
  state_->in_use = files;
  const std::lock_guard lock(state_->mutex);
  const TlsContext previous = std::exchange(state_->context, *next);
  if (!std::ranges::includes(next->authorities, previous.authorities)) {
    state_->authority_dropped_at = Clock::now();
  }
  return {};
}

std::shared_ptr<ssl_ctx_st> Credentials::context() const {
  const std::lock_guard lock(state_->mutex);
  return state_->context.openssl;
}

std::optional<Role> Credentials::role() const {
  const std::lock_guard lock(state_->mutex);
  return state_->context.role;
}

protocol::CredentialsStatus Credentials::status() const {
  if (!state_) {
    return {};
  }
  const std::lock_guard lock(state_->mutex);
  return state_->context.status;
}

Admission::Admission(const Credentials& credentials) : state_(credentials.state_) {
  if (state_) {
    made_at_ = Clock::now();
    grace_ = Duration(entropy() % kLongestGrace.count());
  }
}

bool Admission::has_lapsed(Time now) const {
  const Time dropped_at = state_ ? state_->authority_dropped_at.load() : Time::min();
  return made_at_ <= dropped_at && now >= dropped_at + grace_;
}

}  // namespace poolkv::net
