#include "bench/common/process.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <fstream>

#include "base/check.h"
#include "base/system.h"

namespace poolkv::bench {

Child Child::fork(const std::function<Result<>()>& body) {
  std::fflush(nullptr);
  const pid_t parent = getpid();
  const pid_t pid = ::fork();
  POOLKV_CHECK(pid >= 0);
  if (pid > 0) {
    return Child(pid);
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) {
    _exit(1);
  }
  // The default slack would make every timed wake-up 50 µs late.
  prctl(PR_SET_TIMERSLACK, 1);
  const Result<> result = body();
  if (!result) {
    std::fprintf(stderr, "poolkv-bench: %s\n", result.error().message.c_str());
  }
  std::fflush(nullptr);
  _exit(result ? 0 : 1);  // The parent's objects are not the child's to destroy.
}

Child Child::exec(const std::vector<std::string>& argv, const std::string& log_path) {
  return fork([&]() -> Result<> {
    const Fd log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
    if (!log || dup2(log.get(), STDOUT_FILENO) < 0 || dup2(log.get(), STDERR_FILENO) < 0) {
      return errno_error(log_path);
    }
    setsid();  // Like poolkv's own daemons: the scheduler shares cores out by session.
    std::vector<char*> words;
    for (const std::string& word : argv) {
      words.push_back(const_cast<char*>(word.c_str()));
    }
    words.push_back(nullptr);
    execvp(words.front(), words.data());
    return errno_error(argv.front());
  });
}

Child::Child(Child&& other) noexcept {
  *this = std::move(other);
}

Child& Child::operator=(Child&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(ended_, other.ended_);
  std::swap(succeeded_, other.succeeded_);
  return *this;
}

Child::~Child() {
  signal(SIGKILL);
  reap(0);
}

void Child::signal(int number) {
  if (pid_ > 0 && !ended_) {
    kill(pid_, number);
  }
}

bool Child::is_running() {
  reap(WNOHANG);
  return !ended_;
}

bool Child::join() {
  reap(0);
  return succeeded_;
}

void Child::reap(int options) {
  if (pid_ <= 0 || ended_) {
    return;
  }
  int status = 0;
  const pid_t reaped = TEMP_FAILURE_RETRY(waitpid(pid_, &status, options));
  ended_ = reaped != 0;
  succeeded_ = reaped == pid_ && WIFEXITED(status) && WEXITSTATUS(status) == 0;
}

std::shared_ptr<void> map_shared(size_t bytes) {
  bytes = std::max<size_t>(bytes, 1);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  POOLKV_CHECK(memory != MAP_FAILED);
  return {memory, [bytes](void* mapped) { munmap(mapped, bytes); }};
}

uint64_t resident_bytes(pid_t process) {
  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/" + std::to_string(process) + "/statm") >> mapped_pages >> resident_pages;
  return resident_pages * getpagesize();
}

void sleep_until(Time time) {
  const Duration since_boot = time.time_since_epoch();
  const timespec deadline{since_boot / 1s, (since_boot % 1s).count()};
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &deadline, nullptr) == EINTR) {
  }
}

}  // namespace poolkv::bench
