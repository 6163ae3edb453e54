#include "base/check.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace poolkv {

void limit_last_words() {
  constexpr unsigned kSeconds = 2;
  alarm(kSeconds);  // Unlike SIGKILL, its signal cuts no core dump short.
}

void check_failed(const char* condition, const char* file, int line) {
  limit_last_words();
  std::fprintf(stderr, "poolkv: broken invariant at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace poolkv
