// A stand-alone experiment: four ways for a worker to ask a sleeping owner and hear back.
//   g++ -O2 -std=c++20 wakeups.cc && ./a.out
#include <linux/futex.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <thread>
#include <vector>

using namespace std::chrono_literals;
using Word = std::atomic<uint32_t>;

enum Way { kSocketSocket, kSocketSocketHandOff, kSocketFutex, kFutexFutex };
constexpr const char* kNames[] = {"socket, socket", "socket, socket and a reader thread",
                                  "socket, futex", "futex, futex"};

void post(Word& word) {
  word = 1;
  syscall(SYS_futex, &word, FUTEX_WAKE, 1);
}

void take(Word& word) {
  while (word.exchange(0) == 0) {
    syscall(SYS_futex, &word, FUTEX_WAIT, 0, nullptr);
  }
}

struct Pair {
  explicit Pair(Way way) : way(way) {
    socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends);
    owner = fork();
    if (owner == 0) {
      be_owner();
    }
    if (way == kSocketSocketHandOff) {
      std::thread([this] {
        for (char reply[64]; recv(ends[0], reply, 64, 0) > 0;) {
          post(words[32]);
        }
      }).detach();
    }
  }

  void be_owner() {
    const int epoll = epoll_create1(0);
    epoll_event event{EPOLLIN};
    epoll_ctl(epoll, EPOLL_CTL_ADD, ends[1], &event);
    for (char message[64];;) {
      if (way == kFutexFutex) {
        take(words[0]);
      } else {
        epoll_wait(epoll, &event, 1, -1);
        recv(ends[1], message, 64, 0);
      }
      if (way < kSocketFutex) {
        send(ends[1], message, 64, 0);
      } else {
        post(words[32]);
      }
    }
  }

  void ask() {
    char message[64] = {};
    const auto start = std::chrono::steady_clock::now();
    if (way == kFutexFutex) {
      post(words[0]);
    } else {
      send(ends[0], message, 64, 0);
    }
    if (way == kSocketSocket) {
      recv(ends[0], message, 64, 0);
    } else {
      take(words[32]);
    }
    times.push_back((std::chrono::steady_clock::now() - start) / 1.0us);
  }

  Way way;
  int ends[2];
  Word* words = static_cast<Word*>(
      mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pid_t owner;
  std::vector<double> times;
};

int main() {
  Pair pairs[] = {Pair(kSocketSocket), Pair(kSocketFutex), Pair(kFutexFutex),
                  Pair(kSocketSocketHandOff)};
  for (int i = 0; i < 2000; ++i) {
    for (Pair& pair : pairs) {
      std::this_thread::sleep_for(200us);
      pair.ask();
    }
  }
  for (Pair& pair : pairs) {
    kill(pair.owner, SIGKILL);
    std::ranges::sort(pair.times);
    std::printf("%-36s p50 %.0f p99 %.0f us\n", kNames[pair.way], pair.times[1000],
                pair.times[1980]);
  }
}
