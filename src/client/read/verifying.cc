#include "client/read/verifying.h"

#include "client/errors.h"

namespace poolkv::client {

bool needs_verifying(const Finding& finding) {
  return finding.view && !finding.is_verified && !Attachment::is_trusted(*finding.view);
}

bool verify_views(std::span<Finding> findings, SharedChecksums& checksums, Deadline& deadline) {
  std::vector<Finding*> unverified;
  std::vector<ByteSpan> values;
  for (Finding& finding : findings) {
    if (needs_verifying(finding)) {
      unverified.push_back(&finding);
      values.push_back(finding.view->bytes());
    }
  }
  if (values.empty()) {
    return true;
  }
  const Time began = Clock::now();
  const std::vector<std::optional<Checksum>> taken = checksums.take(values, deadline);
  deadline.stopwatch().note_copy(began);

  bool are_good = true;
  for (size_t next = 0; Finding * finding : unverified) {
    const std::optional<Checksum> checksum = taken[next++];
    if (!checksum) {
      *finding = {.error = late_copy_error(ErrorCode::kRetry), .merely_late = true};
    } else if (Attachment::verify(*finding->view, *checksum)) {
      finding->is_verified = true;
    } else {
      *finding = {};
      are_good = false;
    }
  }
  return are_good;
}

}  // namespace poolkv::client
