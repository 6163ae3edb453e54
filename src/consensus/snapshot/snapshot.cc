#include "consensus/snapshot/snapshot.h"

#include "base/format_mark.h"

namespace poolkv::consensus {
namespace {

class SnapshotWithHeader final : public Snapshot {
 public:
  SnapshotWithHeader(Bytes header, std::unique_ptr<Snapshot> state)
      : header_(std::move(header)), state_(std::move(state)) {}

  bool is_ready() const override { return !state_ || state_->is_ready(); }

  bool next(Bytes& chunk) override {
    if (!header_.empty()) {
      chunk = std::exchange(header_, {});
      return true;
    }
    return state_ && state_->next(chunk);
  }

 private:
  Bytes header_;
  std::unique_ptr<Snapshot> state_;
};

}  // namespace

std::unique_ptr<Snapshot> with_header(const SnapshotHeader& header, Format format,
                                      std::unique_ptr<Snapshot> state) {
  return std::make_unique<SnapshotWithHeader>(encode_marked(header, format), std::move(state));
}

bool SnapshotIntake::add(ByteSpan chunk) {
  if (header_) {
    return restoration_ && restoration_->add(chunk);
  }
  header_ = decode_marked<SnapshotHeader>(chunk);
  if (header_ && header_->last != kFoundation && !header_->is_farewell) {
    restoration_ = machine_.restore();
  }
  return header_.has_value();
}

bool SnapshotIntake::finish() {
  return header_ && (!restoration_ || restoration_->finish());
}

}  // namespace poolkv::consensus
