#include "bench/replay/stores/yuanrong_session.h"

#include <datasystem/kv_client.h>

#include <algorithm>

namespace poolkv::bench {
namespace {

namespace ds = datasystem;

using Names = std::vector<std::string>;

bool is_answer(const ds::Status& status) {
  return status.IsOk() || status.GetCode() == ds::K_NOT_FOUND;
}

// Values in the daemon's shared memory. Unless they are latched, it may overwrite them in place.
struct Views {
  ~Views() {
    for (ds::ReadOnlyBuffer* buffer : latched) {
      (void)buffer->UnRLatch();
    }
  }

  std::vector<ds::Optional<ds::ReadOnlyBuffer>> buffers;
  std::vector<ds::ReadOnlyBuffer*> latched;
};

// It reads views, as poolkv's session does, and writes in place.
class YuanrongSession final : public Session {
 public:
  explicit YuanrongSession(const ds::ConnectOptions& options) : client_(options) {}

  ds::Status connect() { return client_.Init(); }

  Reading read(Keys keys, std::span<const size_t> /*sizes*/, bool prefix) override {
    Reading reading;
    Names names(keys.begin(), keys.end());
    // Without this round, the blocks beyond a gap would be fetched for nothing.
    if (prefix && names.size() > 1) {
      std::vector<bool> present;
      reading.failed = !is_answer(client_.Exist(names, present));
      names.resize(std::ranges::find(present, false) - present.begin());
    }
    const auto views = std::make_shared<Views>();
    reading.hold = views;
    reading.failed |= !names.empty() && !is_answer(client_.Get(names, views->buffers));
    views->buffers.resize(names.size());
    for (ds::Optional<ds::ReadOnlyBuffer>& buffer : views->buffers) {
      if (buffer && buffer->RLatch(kRequestTimeout / 1s).IsOk()) {
        views->latched.push_back(&*buffer);
        reading.values.emplace_back(Found{{static_cast<const std::byte*>(buffer->ImmutableData()),
                                           static_cast<size_t>(buffer->GetSize())}});
      } else if (prefix) {
        break;
      } else {
        reading.values.emplace_back();
      }
    }
    return reading;
  }

  std::vector<Written> write(Keys keys, std::span<const size_t> sizes, PutOptions options,
                             const Filler& fill) override {
    const ds::SetParam param{
        .writeMode = ds::WriteMode::NONE_L2_CACHE_EVICT,
        .existence = options.if_absent ? ds::ExistenceOpt::NX : ds::ExistenceOpt::NONE};
    const Names names(keys.begin(), keys.end());
    std::vector<std::shared_ptr<ds::Buffer>> buffers;
    if (client_.MCreate(names, {sizes.begin(), sizes.end()}, param, buffers).IsError()) {
      return std::vector(keys.size(), Written::kRefused);
    }
    // One at a time: when two hosts publish the same keys as batches, they can wait for each other
    // until the timeout.
    std::vector results(keys.size(), Written::kDone);
    for (size_t index = 0; index < buffers.size(); ++index) {
      // A key that is already there gets an empty buffer.
      if (buffers[index]->GetSize() > 0) {
        fill(index, {static_cast<std::byte*>(buffers[index]->MutableData()), sizes[index]});
        results[index] = client_.Set(buffers[index]).IsOk() ? Written::kDone : Written::kUnknown;
      }
    }
    return results;
  }

  std::vector<Written> erase(Keys keys) override {
    Names failed;
    const bool done = client_.Del(Names(keys.begin(), keys.end()), failed).IsOk() && failed.empty();
    return std::vector(keys.size(), done ? Written::kDone : Written::kUnknown);
  }

 private:
  ds::KVClient client_;
};

}  // namespace

Session* connect_yuanrong(uint16_t port, bool exclusive, std::string& error) {
  auto session = std::make_unique<YuanrongSession>(
      ds::ConnectOptions{.host = "127.0.0.1",
                         .port = port,
                         .requestTimeoutMs = static_cast<int32_t>(kRequestTimeout / 1ms),
                         .enableExclusiveConnection = exclusive});
  if (const ds::Status status = session->connect(); status.IsError()) {
    error = status.ToString();
    return nullptr;
  }
  return session.release();
}

}  // namespace poolkv::bench
