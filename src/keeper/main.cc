// Holds a host's pool while its owner restarts. It maps nothing and decides nothing, so that it
// need not be restarted with the owner.

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "keeper/messages.h"
#include "keeper/presence.h"
#include "net/io/timer.h"
#include "owner/ipc/unix_listener.h"
#include "service/daemon.h"

namespace poolkv::keeper {
namespace {

using Door = std::unique_ptr<owner::UnixListener>;

Result<Door> open_door(const std::string& path) {
  return owner::UnixListener::open(path, std::nullopt, owner::PeersFiles::kTaken);
}

class Keeper {
 public:
  Keeper(std::string path, Door door) : path_(std::move(path)), door_(std::move(door)) {}

  void run(Duration linger) {
    net::Timer end_of_lingering(loop_, [this] { loop_.stop(); });
    const service::StopSignals signals(loop_, [&] {
      end_of_lingering.ring_by(Clock::now() + (std::exchange(is_leaving_, true) ? 0s : linger));
    });
    loop_.after_each_round([this] { leave_if_asked(); });
    const net::Timer repairs(loop_, 500ms, [this] { mend_door(); });
    await_owner();
    loop_.run();
  }

 private:
  void await_owner() {
    loop_.watch(door_->socket().get(), EPOLLIN, [this](uint32_t) { accept_owner(); });
  }

  // An owner may be ending at this very moment, so only its word says that the pool is not needed.
  void leave_if_asked() {
    if (is_leaving_ && parcels_.empty()) {
      loop_.stop();
    } else if (is_leaving_ && has_handed_over_) {
      shutdown(owner_.get(), SHUT_WR);
    }
  }

  void mend_door() {
    if (door_->is_in_place()) {
      return;
    }
    Result<Door> door = open_door(path_);
    const bool awaits_owner = !owner_;
    if (!door && awaits_owner) {
      spdlog::error("no owner can come for the pool any more: {}", door.error().message);
      loop_.stop();
    } else if (door) {
      if (awaits_owner) {
        loop_.unwatch(door_->socket().get());
      }
      door_ = *std::move(door);
      presence_ = show_presence(path_);  // The folder may be new too.
      if (awaits_owner) {
        await_owner();
      }
      spdlog::warn("made the socket {} again, since it had been deleted", path_);
    }
  }

  // The socket's mode admits only this user and root.
  void accept_owner() {
    owner_ = Fd(accept4(door_->socket().get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (owner_) {
      loop_.unwatch(door_->socket().get());
      loop_.watch(owner_.get(), EPOLLIN,
                  [this](uint32_t) { next_ ? hand_over() : take_message(); });
    }
  }

  void part_with_owner() {
    loop_.unwatch(owner_.get());
    owner_ = {};
    next_.reset();
    has_handed_over_ = false;
    await_owner();
  }

  // An owner that has died is heard to the end: a reset comes before its last messages.
  void take_message() {
    if (std::optional<Message> message = receive(owner_)) {
      obey(*std::move(message));
    } else if (errno == EPIPE) {
      part_with_owner();
    } else if (errno != EAGAIN && errno != ECONNRESET) {
      spdlog::error("{}", errno_error("dropping the pool, since a part of it is lost").message);
      parcels_.clear();
      part_with_owner();
    }
  }

  void obey(Message message) {
    has_handed_over_ = message.verb != Verb::kFetch;
    if (message.verb == Verb::kPut) {
      parcels_[message.id] = std::move(message.parcel);
    } else if (message.verb == Verb::kDrop) {
      parcels_.erase(message.id);
    } else if (message.verb == Verb::kClear) {
      parcels_.clear();
    } else if (message.verb == Verb::kFetch) {
      next_ = parcels_.begin();
      loop_.rewatch(owner_.get(), EPOLLOUT);
    }
  }

  void hand_over() {
    Parcels::iterator& next = *next_;
    while (next != parcels_.end() && send(owner_, Verb::kPut, next->first, next->second)) {
      ++next;
    }
    if (next == parcels_.end() && send(owner_, Verb::kEnd)) {
      next_.reset();
      has_handed_over_ = true;
      loop_.rewatch(owner_.get(), EPOLLIN);
    } else if (errno != EAGAIN) {
      part_with_owner();
    }
  }

  const std::string path_;
  net::EventLoop loop_;
  Fd owner_;
  Parcels parcels_;
  std::optional<Parcels::iterator> next_;  // While they are being handed over.
  bool has_handed_over_ = false;           // The owner has all of them.
  bool is_leaving_ = false;
  Fd presence_ = show_presence(path_);
  Door door_;  // It closes first, so that an owner that is hung up on does not come back.
};

int run(const std::string& path, Duration linger) {
  if (const Result<> prepared = service::prepare_process({.name = "keeper"}); !prepared) {
    return service::complain(prepared.error());
  }
  Result<Door> door = open_door(path);
  if (!door) {
    return service::complain(door.error());
  }
  spdlog::info("keeping the pool of the owner that comes to {}", path);
  Keeper(path, *std::move(door)).run(linger);
  spdlog::info("stopping: the pool now ends with its owner");
  return 0;
}

}  // namespace
}  // namespace poolkv::keeper

int main(int argc, char** argv) {
  std::string socket;
  // Lets keepers be replaced while owners restart. Off, since it delays a stop while the owner is
  // down. Turn it on where one command can restart both, as the package and the chart do. See
  // journal/keeping-the-pool.md.
  poolkv::Duration linger{};
  poolkv::service::Flags flags("poolkv-keeper", "Holds one host's pool while its owner restarts.");
  flags.add("--socket", socket, "the owner's --keeper, which is its --socket with .keeper added")
      .required();
  flags.add("--linger", linger, "how long after SIGTERM to wait until an owner has the pool");
  if (const auto status = flags.parse(argc, argv)) {
    return *status;
  }
  return poolkv::keeper::run(socket, linger);
}
