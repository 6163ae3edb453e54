#include "input.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  poolkv::fuzz::Input input(std::as_bytes(std::span(data, size)));
  poolkv::fuzz::run(input);
  return 0;
}
