// Child processes, and memory shared with them.
#pragma once

#include <poolkv/result.h>
#include <sys/types.h>

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"

namespace poolkv::bench {

// Killed when this object goes, or the thread that started it.
class Child {
 public:
  // Runs `body` in a fork, so call it before starting threads or connecting clients. If `body`
  // fails, the child prints the error.
  static Child fork(const std::function<Result<>()>& body);
  // Runs a program from the PATH, with its output appended to `log_path`.
  static Child exec(const std::vector<std::string>& argv, const std::string& log_path);

  Child(Child&& other) noexcept;
  Child& operator=(Child&& other) noexcept;
  ~Child();

  pid_t pid() const { return pid_; }
  void signal(int number);
  bool is_running();
  // Waits for its end. True if it succeeded.
  bool join();

 private:
  explicit Child(pid_t pid) : pid_(pid) {}
  void reap(int options);

  pid_t pid_ = 0;
  bool ended_ = false;
  bool succeeded_ = false;
};

// Zeroed, and backed only as it is touched.
std::shared_ptr<void> map_shared(size_t bytes);

// An array that children forked later share. Elements start as zero bytes, which must suit T.
template <class T>
class SharedArray {
 public:
  explicit SharedArray(size_t count) : memory_(map_shared(count * sizeof(T))), count_(count) {}

  size_t size() const { return count_; }
  T* begin() const { return static_cast<T*>(memory_.get()); }
  T* end() const { return begin() + count_; }
  T& operator[](size_t index) const { return begin()[index]; }

 private:
  static_assert(std::is_trivially_destructible_v<T>);

  std::shared_ptr<void> memory_;
  size_t count_;
};

// Zero if the process is gone.
uint64_t resident_bytes(pid_t process);

void sleep_until(Time time);

}  // namespace poolkv::bench
