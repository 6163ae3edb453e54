#include "bench/replay/stores/mooncake_session.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "bench/replay/stores/buffers.h"

namespace poolkv::bench {
namespace {

constexpr const char* kBridgeSource =
#include "mooncake_bridge.inc"
    ;

enum Operation : int { kExists, kGet, kPutIfAbsent, kPut, kPinnedPut, kRemove };

// Mooncake's error codes.
constexpr int64_t kNoAnswer = -1;
constexpr int64_t kNoRoom = -200;
constexpr int64_t kStillBeingWritten = -703;
constexpr int64_t kNotFound = -704;

struct Bridge {
  int (*register_buffer)(std::byte* memory, size_t bytes);
  void (*call)(Operation, const char* keys, std::byte* const* addresses, const size_t* sizes,
               int64_t* results);
};

class MooncakeSession final : public Session {
 public:
  MooncakeSession(Bridge bridge, const Needs& needs)
      : bridge_(bridge), buffers_(needs, [bridge](size_t bytes) {
          std::byte* memory = allocate_private(bytes);
          POOLKV_CHECK(bridge.register_buffer(memory, bytes) == 0);
          return memory;
        }) {}

  Reading read(Keys keys, std::span<const size_t> sizes, bool prefix) override {
    Reading reading;
    // As the engines' connectors do. Without it, the blocks beyond a gap would be sent for nothing.
    if (prefix && keys.size() > 1) {
      const std::vector<int64_t> present = call(kExists, keys);
      const auto gap = std::ranges::find_if(present, [](int64_t result) { return result != 1; });
      reading.failed = gap != present.end() && *gap < 0 && !is_miss(*gap);
      keys = keys.first(gap - present.begin());
    }
    const Buffers::Loan loan = buffers_.borrow(sizes.first(keys.size()));
    const std::vector<int64_t> results = call(kGet, keys, loan.pieces);
    reading.hold = loan.hold;
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index] >= 0) {
        reading.values.emplace_back(Found{loan.pieces[index].first(results[index])});
        continue;
      }
      reading.failed |= !is_miss(results[index]);
      if (prefix) {
        break;
      }
      reading.values.emplace_back();
    }
    return reading;
  }

  std::vector<Written> write(Keys keys, std::span<const size_t> sizes, PutOptions options,
                             const Filler& fill) override {
    const Buffers::Loan loan = buffers_.borrow_filled(sizes, fill);
    const Operation operation = options.if_absent ? kPutIfAbsent : options.pin ? kPinnedPut : kPut;
    std::vector<Written> results;
    for (const int64_t result : call(operation, keys, loan.pieces)) {
      results.push_back(result == 0         ? Written::kDone
                        : result == kNoRoom ? Written::kRefused
                                            : Written::kUnknown);
    }
    return results;
  }

  std::vector<Written> erase(Keys keys) override {
    std::vector<Written> results;
    for (const int64_t result : call(kRemove, keys)) {
      results.push_back(result == 0 || result == kNotFound ? Written::kDone : Written::kUnknown);
    }
    return results;
  }

 private:
  static bool is_miss(int64_t result) {
    return result == kNotFound || result == kStillBeingWritten;
  }

  std::vector<int64_t> call(Operation operation, Keys keys,
                            std::span<const MutableByteSpan> pieces = {}) const {
    std::vector<std::byte*> addresses(keys.size());
    std::vector<size_t> sizes(keys.size());
    std::ranges::transform(pieces, addresses.begin(), &MutableByteSpan::data);
    std::ranges::transform(pieces, sizes.begin(), &MutableByteSpan::size);
    std::vector<int64_t> results(keys.size(), kNoAnswer);
    if (!keys.empty()) {
      const std::string joined = fmt::format("{}", fmt::join(keys, " "));
      bridge_.call(operation, joined.c_str(), addresses.data(), sizes.data(), results.data());
    }
    return results;
  }

  Bridge bridge_;
  Buffers buffers_;
};

template <class Function>
Function* function_in(void* library, const char* name) {
  void* symbol = dlsym(library, name);
  POOLKV_CHECK(symbol != nullptr);
  return reinterpret_cast<Function*>(symbol);
}

}  // namespace

Result<std::unique_ptr<Session>> connect_mooncake(const MooncakeClientOptions& options,
                                                  const Needs& needs) {
  // Loaded only here, so that the benchmark needs no Python for anything else.
  void* python = dlopen(options.libpython.c_str(), RTLD_NOW | RTLD_GLOBAL);
  if (python == nullptr) {
    return Error{ErrorCode::kSystem, dlerror()};
  }
  setenv("PYTHONPATH", options.site_packages.c_str(), 1);
  Bridge bridge{};
  const std::string program =
      fmt::format("{}\nbridge = connect({}, '127.0.0.1:{}', {})\n", kBridgeSource,
                  fmt::ptr(&bridge), options.master_port, options.replicas);
  function_in<void(int)>(python, "Py_InitializeEx")(0);
  if (function_in<int(const char*)>(python, "PyRun_SimpleString")(program.c_str()) != 0) {
    return Error{ErrorCode::kSystem, "cannot connect to Mooncake"};
  }
  function_in<void*()>(python, "PyEval_SaveThread")();  // Each call takes the lock for itself.
  return {std::make_unique<MooncakeSession>(bridge, needs)};
}

}  // namespace poolkv::bench
