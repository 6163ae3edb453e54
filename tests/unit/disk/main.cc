#include <gmock/gmock.h>

#include "owner/disk/disk_process.h"

int main(int argc, char** argv) {
  poolkv::owner::run_if_disk_process(argc, argv);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
