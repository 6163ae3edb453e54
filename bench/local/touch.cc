#include "bench/local/touch.h"

#include "base/pages.h"
#include "base/system.h"
#include "bench/common/payload.h"

namespace poolkv::bench {
namespace {

constexpr Duration kTouchTimeout = 30s;

template <class Work>
void time(Histogram& times, Work work) {
  const Time start = Clock::now();
  work();
  times.record(Clock::now() - start);
}

}  // namespace

Result<Report> measure_first_touch(const std::string& socket, uint64_t blocks) {
  Histogram first_write;
  Histogram second_write;
  Histogram first_read;
  Histogram second_read;
  uint64_t wrong_answers = 0;
  for (uint64_t block = 0; block < blocks; ++block) {
    // A new client has new mappings, in which nothing has been touched.
    Result<Client> client = Client::connect(socket, kTouchTimeout);
    if (!client) {
      return client.error();
    }
    const uint64_t stamp = entropy();
    const std::string key = "touch-" + std::to_string(stamp);
    std::optional<Result<Slot>> slot;
    for (Histogram* times : {&first_write, &second_write}) {
      slot.reset();
      time(*times, [&] {
        if (slot.emplace(client->reserve(key, kMiB, kTouchTimeout))) {
          fill_payload((*slot)->buffer(), stamp);
        }
      });
    }
    const Result<> put = *slot ? (*slot)->commit({.pin = true}, kTouchTimeout) : slot->error();
    const auto view = put ? client->get(key, kTouchTimeout) : put.error();
    if (!view) {
      return view.error();
    }
    const ByteSpan bytes = *view ? (*view)->bytes() : ByteSpan();
    time(first_read, [&] { touch_pages(bytes); });
    time(second_read, [&] { touch_pages(bytes); });
    wrong_answers += bytes.size() == kMiB && is_payload(bytes, stamp) ? 0 : 1;
    if (const Result<> deleted = client->delete_(key, kTouchTimeout); !deleted) {
      return deleted.error();
    }
  }
  if (wrong_answers > 0) {
    return Error{ErrorCode::kSystem, "wrong answer: a value was not read as it was put"};
  }
  Report report;
  report.set("read_first", first_read.percentile_us(0.5));
  report.set("read_again", second_read.percentile_us(0.5));
  report.set("reserve_and_write_first", first_write.percentile_us(0.5));
  report.set("reserve_and_write_again", second_write.percentile_us(0.5));
  return report;
}

}  // namespace poolkv::bench
