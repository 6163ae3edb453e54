#include "consensus/snapshot/snapshot.h"

#include <deque>

#include "base/format_mark.h"

namespace poolkv::consensus {
namespace {

class SnapshotWithHeader final : public Snapshot {
 public:
  SnapshotWithHeader(std::deque<Bytes> header, std::unique_ptr<Snapshot> state)
      : header_(std::move(header)), state_(std::move(state)) {}

  bool is_ready() const override { return !state_ || state_->is_ready(); }

  bool next(Bytes& chunk) override {
    if (!header_.empty()) {
      chunk = std::move(header_.front());
      header_.pop_front();
      return true;
    }
    return state_ && state_->next(chunk);
  }

 private:
  std::deque<Bytes> header_;
  std::unique_ptr<Snapshot> state_;
};

}  // namespace

std::unique_ptr<Snapshot> with_header(SnapshotHeader header, Format format,
                                      std::unique_ptr<Snapshot> state) {
  const CommitHistory whole = std::exchange(header.commit_history, header.commit_history.latest());
  auto earlier = std::span(whole.term_spans)
                     .first(whole.term_spans.size() - header.commit_history.term_spans.size());
  std::deque<Bytes> chunks;
  while (format >= Format::k12 && !earlier.empty()) {
    const auto part = earlier.first(std::min(earlier.size(), CommitHistory::kTermSpansInChunk));
    chunks.push_back(encode_marked(CommitHistory{{part.begin(), part.end()}}, format));
    earlier = earlier.subspan(part.size());
  }
  header.chunks_of_history = static_cast<uint32_t>(chunks.size());
  chunks.push_front(encode_marked(header, format));
  return std::make_unique<SnapshotWithHeader>(std::move(chunks), std::move(state));
}

bool SnapshotIntake::add(ByteSpan chunk) {
  if (header_) {
    return restoration_ && restoration_->add(chunk);
  }
  const bool makes_sense = add_to_header(chunk);
  if (header_ && header_->last != kFoundation && !header_->is_farewell) {
    restoration_ = machine_.restore();
  }
  return makes_sense;
}

bool SnapshotIntake::add_to_header(ByteSpan chunk) {
  if (!begun_) {
    begun_ = decode_marked<SnapshotHeader>(chunk);
  } else if (const auto part = decode_marked<CommitHistory>(chunk)) {
    std::ranges::copy(part->term_spans, std::back_inserter(earlier_));
    --*begun_->chunks_of_history;
  } else {
    return false;
  }
  if (begun_ && *begun_->chunks_of_history == 0) {
    std::ranges::copy(begun_->commit_history.term_spans, std::back_inserter(earlier_));
    header_ = begun_;
    header_->commit_history.term_spans = std::move(earlier_);
  }
  return begun_.has_value();
}

bool SnapshotIntake::finish() {
  return header_ && (!restoration_ || restoration_->finish());
}

}  // namespace poolkv::consensus
