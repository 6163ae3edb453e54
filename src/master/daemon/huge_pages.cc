#include "master/daemon/huge_pages.h"

#include <sys/auxv.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace poolkv::master {

void restart_with_huge_pages(char** argv) {
  constexpr const char* kTunables = "GLIBC_TUNABLES";
  // A program with privileges may not see the variable, and would start again for ever.
  if (getenv(kTunables) != nullptr || getauxval(AT_SECURE) != 0) {
    return;
  }
  std::error_code shows_in_the_call;
  const auto program = std::filesystem::read_symlink("/proc/self/exe", shows_in_the_call);
  setenv(kTunables, "glibc.malloc.hugetlb=1", 0);
  execv(program.c_str(), argv);
}

}  // namespace poolkv::master
