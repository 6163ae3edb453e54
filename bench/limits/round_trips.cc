#include <fcntl.h>
#include <openssl/ssl.h>
#include <semaphore.h>
#include <sys/socket.h>

#include <thread>

#include "base/check.h"
#include "bench/common/cpu.h"
#include "bench/common/scratch.h"
#include "bench/limits/limits.h"
#include "bench/remote/bare_tcp.h"
#include "net/tls/credentials.h"
#include "net/tls/openssl.h"

namespace poolkv::bench {
namespace {

constexpr Duration kIdleBeforeWakeUp = 2ms;  // Long enough for a core to go to sleep.
// Those of a lookup of 24 keys.
constexpr int kRequestBytes = 480;
constexpr int kAnswerBytes = 1360;

// POSIX's, since the standard library's spins before it sleeps.
struct Semaphore {
  Semaphore() { sem_init(&state, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  ~Semaphore() { sem_destroy(&state); }

  sem_t state{};
};

// On a core of its own, if there are two. Left alone, the scheduler often gives both the same.
std::jthread start_end(size_t which, const std::function<void()>& body) {
  return std::jthread([which, body] {
    const std::vector<unsigned> cores = list_cores();
    confine_this_thread({&cores[which * cores.size() / 2], 1});
    body();
  });
}

Histogram time_wake_ups(Duration length, Duration idle) {
  Semaphore call;
  Semaphore reply;
  bool is_over = false;
  Time woken;
  const std::jthread sleeper = start_end(1, [&] {
    while (sem_wait(&call.state) == 0 && !is_over) {
      woken = Clock::now();
      sem_post(&reply.state);
    }
  });
  Histogram times;
  start_end(0, [&] {
    times = sample_for(length, [&] {
      std::this_thread::sleep_for(idle);
      const Time called = Clock::now();
      sem_post(&call.state);
      sem_wait(&reply.state);
      return woken - called;
    });
  }).join();
  is_over = true;
  sem_post(&call.state);
  return times;
}

// Never sleeps. It calls OpenSSL itself, so that no change to poolkv's links moves the yardstick.
class PolledEnd {
 public:
  PolledEnd(Fd socket, const net::Credentials& credentials, void (*choose_side)(SSL*))
      : socket_(std::move(socket)), tls_(nullptr, SSL_free) {
    fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
    if (credentials) {
      tls_.reset(SSL_new(credentials.context().get()));
      POOLKV_CHECK(tls_ && SSL_set_fd(tls_.get(), socket_.get()) == 1);
      SSL_set_read_ahead(tls_.get(), 1);
      SSL_clear_mode(tls_.get(), SSL_MODE_RELEASE_BUFFERS);
      choose_side(tls_.get());
    }
  }

  void send(int bytes) {
    poll_for(bytes, [&](int left) {
      return tls_ ? SSL_write(tls_.get(), buffer_.data(), left)
                  : ::send(socket_.get(), buffer_.data(), left, MSG_NOSIGNAL);
    });
  }

  void receive(int bytes) {
    poll_for(bytes, [&](int left) {
      return tls_ ? SSL_read(tls_.get(), buffer_.data(), left)
                  : recv(socket_.get(), buffer_.data(), left, 0);
    });
  }

 private:
  void poll_for(int bytes, const auto& move_some) {
    while (bytes > 0) {
      const auto moved = static_cast<int>(move_some(bytes));
      POOLKV_CHECK(moved > 0 ||
                   (moved < 0 && (tls_ ? !SSL_want_nothing(tls_.get()) : errno == EAGAIN)));
      bytes -= std::max(moved, 0);
    }
  }

  Fd socket_;
  net::OpenSslPointer<SSL> tls_;
  std::array<std::byte, kAnswerBytes> buffer_{};
};

Histogram time_round_trips(Duration length, const net::Credentials& credentials) {
  BareTcp::Connection link = BareTcp::connect_over_tcp();
  PolledEnd asker(std::move(link.receiver), credentials, SSL_set_connect_state);
  PolledEnd answerer(std::move(link.source), credentials, SSL_set_accept_state);
  std::atomic<bool> is_over = false;
  const std::jthread answering = start_end(1, [&] {
    for (answerer.receive(kRequestBytes); !is_over; answerer.receive(kRequestBytes)) {
      answerer.send(kAnswerBytes);
    }
  });
  Histogram times;
  start_end(0, [&] {
    times = sample_for(length, [&] {
      const Time asked = Clock::now();
      asker.send(kRequestBytes);
      asker.receive(kAnswerBytes);
      return Clock::now() - asked;
    });
    is_over = true;
    asker.send(kRequestBytes);
  }).join();
  return times;
}

}  // namespace

Report measure_wake_ups(Duration length) {
  Report report;
  report.set("at_once", time_wake_ups(length, 0s));
  report.set("after_idling", time_wake_ups(length, kIdleBeforeWakeUp));
  return report;
}

Result<Report> measure_polled_round_trips(Duration length) {
  Scratch scratch;
  scratch.keep = false;
  const std::filesystem::path folder = scratch.path / "credentials";
  if (const Result<> issued = net::issue_credentials(folder); !issued) {
    return issued.error();
  }
  const auto credentials = net::Credentials::load(folder / name_of(net::Role::kOwner));
  if (!credentials) {
    return credentials.error();
  }
  Report report;
  report.set("tcp", time_round_trips(length, {}));
  report.set("tls", time_round_trips(length, *credentials));
  return report;
}

}  // namespace poolkv::bench
