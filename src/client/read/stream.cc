#include <poolkv/client.h>

#include "client/errors.h"
#include "client/read/verifying.h"

namespace poolkv {
namespace client {

using protocol::ReadStatus;

// Reads in rounds, each of which is one request for as much as the budget has room for.
class PrefixReader final : private Tended {
 public:
  PrefixReader(std::shared_ptr<Connection> connection, Keys keys, Timeout timeout)
      : connection_(std::move(connection)),
        names_(keys.begin(), keys.end()),
        keys_(names_.begin(), names_.end()),
        deadline_(timeout) {}
  ~PrefixReader() override { connection_->stop_tending(*this); }

  void start() {
    const std::lock_guard lock(mutex_);
    deadline_.run([&] { start_round(); });
  }
  Result<std::optional<View>> next() {
    const std::lock_guard lock(mutex_);
    return deadline_.run([&] { return take_next(); });
  }

 private:
  Result<std::optional<View>> take_next();
  bool tend() override;
  void start_round();
  void take_answer();
  // Null if it lies beyond this round.
  Finding* await_next();
  void verify(Finding& finding);
  bool is_worth_another_round(const Finding& finding);

  const std::shared_ptr<Connection> connection_;
  const std::vector<std::string> names_;
  const std::vector<Key> keys_;
  Deadline deadline_;
  const ReportAtEnd report_{*connection_, deadline_.stopwatch()};

  std::mutex mutex_;  // The connection's thread only ever tries it.
  size_t given_ = 0;
  size_t round_start_ = 0;
  std::vector<Finding> findings_;  // For the keys from `round_start_` on.
  std::optional<Inquiry> inquiry_;
  Time handed_over_ = Clock::now();
};

Result<std::optional<View>> PrefixReader::take_next() {
  deadline_.stopwatch().note_copy(handed_over_);
  while (given_ < keys_.size()) {
    Finding* finding = await_next();
    if (finding != nullptr && needs_verifying(*finding)) {
      verify(*finding);
    }
    if (finding != nullptr && finding->view) {
      ++given_;
      handed_over_ = Clock::now();
      return std::exchange(finding->view, std::nullopt);
    }
    if (finding != nullptr && !is_worth_another_round(*finding)) {
      const Result<> verdict = check_end_of_prefix(*finding, given_);
      return verdict ? Result<std::optional<View>>() : verdict.error();
    }
    start_round();
  }
  return std::optional<View>();
}

// The leases in an answer count against the budget only once it has been taken. Streams that
// nobody reads could otherwise hold the whole pool.
bool PrefixReader::tend() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && inquiry_ && !inquiry_->awaits_answer()) {
    deadline_.stopwatch().note_copy(std::exchange(handed_over_, Clock::now()));
    take_answer();
  }
  return !lock || inquiry_;
}

void PrefixReader::start_round() {
  inquiry_.reset();
  round_start_ = given_;
  const Keys keys = batch_at(Keys(keys_), given_);
  findings_ = std::vector<Finding>(keys.size());
  Result<AttachmentGuard> owner = connection_->acquire(deadline_);
  if (owner) {
    inquiry_.emplace(*std::move(owner), keys, Want::kPrefix,
                     Inquiry::Options{.wants_arrivals = true}, deadline_, findings_);
    if (inquiry_->has_asked()) {
      connection_->start_tending(*this);
    }
  } else if (!keys.empty()) {
    findings_.front().error = owner.error();
  }
}

void PrefixReader::take_answer() {
  inquiry_->finish();
  inquiry_.reset();
  // The answer leases anew the blocks that went ahead of it.
  for (Finding& given : std::span(findings_).first(given_ - round_start_)) {
    given.view.reset();
  }
}

Finding* PrefixReader::await_next() {
  const size_t index = given_ - round_start_;
  while (inquiry_ &&
         (index == findings_.size() || !findings_[index].view || !inquiry_->awaits_answer())) {
    if (!inquiry_->await_arrivals()) {
      take_answer();
    }
  }
  return index < findings_.size() ? &findings_[index] : nullptr;
}

void PrefixReader::verify(Finding& finding) {
  const Time began = Clock::now();
  Deadline unhurried(Timeout::max());  // A block that is at hand is given however late it is.
  const bool is_good = unhurried.run([&] {
    return verify_views({&finding, 1}, connection_->checksums(), unhurried);
  });
  deadline_.stopwatch().note_copy(began);
  if (!is_good && !deadline_.pause()) {
    finding.error = damaged_copy_error();
  }
}

bool PrefixReader::is_worth_another_round(const Finding& finding) {
  const bool made_progress = given_ > round_start_;
  if (finding.status == ReadStatus::kOverBudget) {
    return should_ask_again(made_progress, finding.is_beyond_budget, deadline_);
  }
  return finding.is_open() || (finding.status == ReadStatus::kSkipped && made_progress);
}

}  // namespace client

Result<Stream> Client::restore_stream(Keys keys, Timeout timeout) {
  if (const Result<> valid = client::check_keys(keys); !valid) {
    return valid.error();
  }
  std::shared_ptr<client::PrefixReader> reader(new client::PrefixReader(connection_, keys, timeout),
                                               client::UnlessInherited());
  reader->start();
  return Stream(std::move(reader));
}

Result<std::optional<View>> Stream::next() {
  if (!reader_) {
    return std::optional<View>();
  }
  if (!std::get_deleter<client::UnlessInherited>(reader_)->fork_guard.is_this_process()) {
    return client::inherited_error();
  }
  // A throw ends the stream too, since it may take a block along.
  std::shared_ptr<client::PrefixReader> reader = std::move(reader_);
  Result<std::optional<View>> block = reader->next();
  if (block && *block) {
    reader_ = std::move(reader);
  }
  return block;
}

}  // namespace poolkv
