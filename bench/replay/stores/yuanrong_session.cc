#include "bench/replay/stores/yuanrong_session.h"

#include <datasystem/kv_client.h>

#include <algorithm>
#include <cstring>

#include "bench/replay/stores/buffers.h"

namespace poolkv::bench {
namespace {

namespace ds = datasystem;

using Names = std::vector<std::string>;

struct Batch {
  size_t first = 0;
  size_t count = 0;
};

std::vector<Batch> batches_of(std::span<const size_t> sizes, size_t most_bytes) {
  std::vector<Batch> batches;
  size_t bytes = 0;
  for (size_t index = 0; index < sizes.size(); ++index) {
    if (batches.empty() || bytes + sizes[index] > most_bytes) {
      batches.push_back({index});
      bytes = 0;
    }
    bytes += sizes[index];
    ++batches.back().count;
  }
  return batches;
}

template <class Range>
std::vector<typename Range::value_type> part_of(const Range& all, size_t first, size_t count) {
  return {all.begin() + first, all.begin() + first + count};
}

ds::ConnectOptions options_for(uint16_t port, bool exclusive) {
  return {.host = "127.0.0.1",
          .port = port,
          .requestTimeoutMs = static_cast<int32_t>(kRequestTimeout / 1ms),
          .enableExclusiveConnection = exclusive};
}

bool is_answer(const ds::Status& status) {
  return status.IsOk() || status.GetCode() == ds::K_NOT_FOUND;
}

// Unless a value is latched, the daemon may overwrite it in place.
std::optional<Found> copy_out(ds::Optional<ds::ReadOnlyBuffer>& value, MutableByteSpan into) {
  if (!value || value->RLatch(kRequestTimeout / 1s).IsError()) {
    return std::nullopt;
  }
  const size_t size = std::min<size_t>(value->GetSize(), into.size());
  std::memcpy(into.data(), value->ImmutableData(), size);
  (void)value->UnRLatch();
  return Found{into.first(size)};
}

// It copies values out, as an engine does, and so never holds more of its pool than one batch.
class YuanrongSession final : public Session {
 public:
  YuanrongSession(uint16_t port, uint32_t exclusive, size_t batch_bytes, const Needs& needs)
      : reader_(options_for(port, needs.readers <= exclusive)),
        writer_(options_for(port, needs.readers + needs.writers <= exclusive)),
        batch_bytes_(batch_bytes),
        buffers_(needs, allocate_private) {}

  ds::Status connect() {
    const ds::Status status = reader_.Init();
    return status.IsOk() ? writer_.Init() : status;
  }

  Reading read(Keys keys, std::span<const size_t> sizes, bool prefix) override {
    Reading reading;
    Names names(keys.begin(), keys.end());
    // Without this round, the blocks beyond a gap would be fetched for nothing.
    if (prefix && names.size() > 1) {
      std::vector<bool> present;
      reading.failed = !is_answer(reader_.Exist(names, present));
      names.resize(std::ranges::find(present, false) - present.begin());
    }
    const Buffers::Loan loan = buffers_.borrow(sizes);
    reading.hold = loan.hold;
    for (const auto [first, count] : batches_of(sizes.first(names.size()), batch_bytes_)) {
      std::vector<ds::Optional<ds::ReadOnlyBuffer>> buffers;
      reading.failed |= !is_answer(reader_.Get(part_of(names, first, count), buffers));
      buffers.resize(count);
      for (ds::Optional<ds::ReadOnlyBuffer>& buffer : buffers) {
        const std::optional<Found> value = copy_out(buffer, loan.pieces[reading.values.size()]);
        if (!value && prefix) {
          return reading;
        }
        reading.values.push_back(value);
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
    std::vector results(keys.size(), Written::kRefused);
    for (const auto [first, count] : batches_of(sizes, batch_bytes_)) {
      std::vector<std::shared_ptr<ds::Buffer>> buffers;
      if (writer_
              .MCreate(part_of(names, first, count), part_of(sizes, first, count), param, buffers)
              .IsError()) {
        break;
      }
      // One at a time: when two hosts publish the same keys as batches, they can wait for each
      // other until the timeout.
      for (size_t index = first; const std::shared_ptr<ds::Buffer>& buffer : buffers) {
        results[index] = Written::kDone;
        // A key that is already there gets an empty buffer.
        if (buffer->GetSize() > 0) {
          fill(index, {static_cast<std::byte*>(buffer->MutableData()), sizes[index]});
          results[index] = writer_.Set(buffer).IsOk() ? Written::kDone : Written::kUnknown;
        }
        ++index;
      }
    }
    return results;
  }

  std::vector<Written> erase(Keys keys) override {
    Names failed;
    const bool done = writer_.Del(Names(keys.begin(), keys.end()), failed).IsOk() && failed.empty();
    return std::vector(keys.size(), done ? Written::kDone : Written::kUnknown);
  }

 private:
  ds::KVClient reader_;
  ds::KVClient writer_;
  size_t batch_bytes_;
  Buffers buffers_;
};

}  // namespace

Session* connect_yuanrong(uint16_t port, uint32_t exclusive, size_t batch_bytes, const Needs& needs,
                          std::string& error) {
  auto session = std::make_unique<YuanrongSession>(port, exclusive, batch_bytes, needs);
  if (const ds::Status status = session->connect(); status.IsError()) {
    error = status.ToString();
    return nullptr;
  }
  return session.release();
}

}  // namespace poolkv::bench
