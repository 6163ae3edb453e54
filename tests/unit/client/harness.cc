#include "unit/client/harness.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "base/random.h"
#include "base/system.h"

namespace poolkv::test {

bool eventually(const std::function<bool()>& condition) {
  const Time deadline = Clock::now() + kPatience;
  while (!condition()) {
    if (Clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

Bytes pattern(size_t size, uint64_t seed) {
  Random random(seed);
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
  std::ranges::generate(words, [&] { return random.next(); });
  const auto* first = reinterpret_cast<const std::byte*>(words.data());
  return {first, first + size};
}

bool holds(const Result<std::optional<View>>& got, ByteSpan expected) {
  return got && *got && as_text((*got)->bytes()) == as_text(expected);
}

Chain::Chain(const std::string& prefix, size_t length, size_t size) {
  for (size_t i = 0; i < length; ++i) {
    names.push_back(prefix + std::to_string(i));
    values.push_back(pattern(size, std::hash<std::string>()(names.back())));
  }
  keys.assign(names.begin(), names.end());
  blocks.assign(values.begin(), values.end());
}

TemporaryFolder::TemporaryFolder()
    : path_(std::filesystem::temp_directory_path() / ("poolkv-" + std::to_string(entropy()))) {
  std::filesystem::create_directory(path_);
}

TemporaryFolder::~TemporaryFolder() {
  std::filesystem::remove_all(path_);
}

Process::Process(const std::function<int()>& body) : pid_(fork()) {
  POOLKV_CHECK(pid_ >= 0);
  if (pid_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    _exit(body());
  }
}

Process::~Process() {
  if (pid_ != 0) {
    signal(SIGKILL);
    wait();
  }
}

void Process::signal(int number) const {
  POOLKV_CHECK(pid_ != 0);
  kill(pid_, number);
}

int Process::wait() {
  int status = 0;
  waitpid(std::exchange(pid_, 0), &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace poolkv::test
