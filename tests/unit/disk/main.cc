#include <gmock/gmock.h>

#include "owner/disk/disk_process.h"

// ThreadSanitizer would keep each child, and its lock, for a second at its exit.
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_options() {  // NOLINT
  return "atexit_sleep_ms=0";
}

int main(int argc, char** argv) {
  poolkv::owner::run_if_disk_process(argc, argv);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
