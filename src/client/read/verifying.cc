#include "client/read/verifying.h"

#include "client/errors.h"

namespace poolkv::client {

bool needs_verifying(const Finding& finding) {
  return finding.view && !finding.is_verified && !Attachment::is_trusted(*finding.view);
}

bool verify_views(std::span<Finding> findings, CopyThreads& threads, Deadline& deadline) {
  std::vector<Chunk> chunks;
  std::vector<std::pair<Finding*, size_t>> ends_of_chunks;
  for (Finding& finding : findings) {
    if (needs_verifying(finding)) {
      add_chunks(finding.view->bytes(), nullptr, chunks);
      ends_of_chunks.emplace_back(&finding, chunks.size());
    }
  }
  if (chunks.empty()) {
    return true;
  }
  const Time began = Clock::now();
  threads.copy(chunks, deadline);
  deadline.stopwatch().note_copy(began);

  bool are_good = true;
  size_t first = 0;
  for (const auto& [finding, end] : ends_of_chunks) {
    const auto own = std::span(chunks).first(end).subspan(std::exchange(first, end));
    if (!std::ranges::all_of(own, &Chunk::is_copied)) {
      *finding = {.error = late_copy_error(ErrorCode::kRetry), .merely_late = true};
    } else if (Attachment::verify(*finding->view, checksum_of(own))) {
      finding->is_verified = true;
    } else {
      *finding = {};
      are_good = false;
    }
  }
  return are_good;
}

}  // namespace poolkv::client
