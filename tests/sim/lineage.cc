#include "sim/lineage.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace poolkv::sim {
namespace {

class SnapshotWithLineage final : public consensus::Snapshot {
 public:
  SnapshotWithLineage(Lineage lineage, std::unique_ptr<Snapshot> real)
      : untold_(lineage), real_(std::move(real)) {}

  bool is_ready() const override { return real_->is_ready(); }

  bool next(Bytes& chunk) override {
    if (const std::optional<Lineage> lineage = std::exchange(untold_, std::nullopt)) {
      chunk = encode(*lineage);
      return true;
    }
    return real_->next(chunk);
  }

 private:
  std::optional<Lineage> untold_;
  std::unique_ptr<Snapshot> real_;
};

class RestorationWithLineage final : public consensus::Restoration {
 public:
  RestorationWithLineage(std::function<void(Lineage)> on_restored,
                         std::unique_ptr<Restoration> real)
      : on_restored_(std::move(on_restored)), real_(std::move(real)) {}

  bool add(ByteSpan chunk) override {
    if (lineage_) {
      return real_->add(chunk);
    }
    lineage_ = decode<Lineage>(chunk);
    return lineage_.has_value();
  }

  bool finish() override {
    const bool is_restored = real_->finish();
    if (is_restored) {
      on_restored_(lineage_.value_or(Lineage{}));
    }
    return is_restored;
  }

 private:
  std::function<void(Lineage)> on_restored_;
  std::unique_ptr<Restoration> real_;
  std::optional<Lineage> lineage_;
};

}  // namespace

Lineage Lineages::extend(Lineage before, LogIndex index, ByteSpan entry) {
  const auto [child, is_new] =
      children_.try_emplace({before, index, crc32c(entry)}, static_cast<Lineage>(parents_.size()));
  if (is_new) {
    parents_.push_back(before);
  }
  return child->second;
}

bool Lineages::begins_with(Lineage whole, Lineage part) const {
  while (whole > part) {
    whole = parents_[raw(whole)];
  }
  return whole == part;
}

std::unique_ptr<consensus::Snapshot> with_lineage(Lineage lineage,
                                                  std::unique_ptr<consensus::Snapshot> real) {
  return std::make_unique<SnapshotWithLineage>(lineage, std::move(real));
}

std::unique_ptr<consensus::Restoration> taking_lineage(
    std::function<void(Lineage)> on_restored, std::unique_ptr<consensus::Restoration> real) {
  return std::make_unique<RestorationWithLineage>(std::move(on_restored), std::move(real));
}

}  // namespace poolkv::sim
