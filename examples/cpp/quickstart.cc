// Writes a chain of blocks through one owner, and restores it through another.
#include <poolkv/client.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>
#include <random>

namespace {

constexpr size_t kBlockBytes = 1 << 20;

template <class T>
T or_exit(poolkv::Result<T> result) {
  if (!result) {
    std::cerr << result.error().message << '\n';
    std::exit(1);
  }
  return *std::move(result);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: quickstart WRITER_SOCKET READER_SOCKET\n";
    return 2;
  }
  poolkv::Client writer = or_exit(poolkv::Client::connect(argv[1]));
  poolkv::Client reader = or_exit(poolkv::Client::connect(argv[2]));

  const std::string prompt = std::to_string(std::random_device()());
  const std::vector<std::string> names = {prompt + "/0", prompt + "/1", prompt + "/2",
                                          prompt + "/3", prompt + "/4"};
  const std::vector<std::string> chain =
      or_exit(writer.chain_keys(std::vector<poolkv::Key>(names.begin(), names.end())));
  const std::vector<poolkv::Key> keys(chain.begin(), chain.end());

  for (size_t i = 0; i < 4; ++i) {
    poolkv::Slot slot = or_exit(writer.reserve(keys[i], kBlockBytes));
    std::ranges::fill(slot.buffer(), static_cast<std::byte>(i + 1));
    or_exit(slot.commit());
  }

  // Each view is the pool's own memory, and its lease ends with it.
  const std::vector<poolkv::View> views = or_exit(reader.restore(keys));
  bool intact = true;
  for (size_t i = 0; i < views.size(); ++i) {
    intact &= std::ranges::count(views[i].bytes(), static_cast<std::byte>(i + 1)) == kBlockBytes;
  }
  std::cout << "restored " << views.size() << " of " << keys.size() << " blocks, "
            << (intact ? "intact" : "DAMAGED") << '\n';
}
