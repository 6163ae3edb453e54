// Client's reads, beyond the local hit.
#include <poolkv/client.h>

#include <algorithm>
#include <numeric>

#include "client/copier.h"
#include "client/errors.h"

namespace poolkv {
namespace {

using namespace client;
using protocol::ReadStatus;

Result<> check_keys(Keys keys) {
  for (const Key key : keys) {
    if (Result<> valid = check_key(key); !valid) {
      return valid;
    }
  }
  return {};
}

// A prefix that stops here is a good answer, unless it is empty and something is wrong.
Result<> check_end_of_prefix(const Finding& end, size_t length) {
  if (length == 0 && end.error && !end.merely_late) {
    return *end.error;
  }
  return {};
}

// Takes the finding, so that its view ends here.
Result<std::optional<size_t>> copy_out(Finding finding, Copier& copier, size_t index) {
  if (!finding.view && !copier.has_copied(index)) {
    return finding.error ? Result<std::optional<size_t>>(*finding.error) : std::optional<size_t>();
  }
  const Result<size_t> size = copier.copy(index, finding.view);
  if (!size) {
    return size.error();
  }
  return std::optional(*size);
}

}  // namespace

std::vector<Result<std::optional<View>>> Client::get_many(Keys keys, Timeout timeout) {
  Deadline deadline(timeout);
  std::vector<Result<std::optional<View>>> results;
  results.reserve(keys.size());
  for_each_finding(*connection_, keys, Want::kEach, deadline, [&](Finding& finding) {
    if (finding.error) {
      results.emplace_back(*std::move(finding.error));
    } else {
      results.emplace_back(std::move(finding.view));
    }
    return true;
  });
  return results;
}

std::vector<Result<bool>> Client::contains_many(Keys keys, Timeout timeout) {
  Deadline deadline(timeout);
  std::vector<Result<bool>> results;
  for_each_finding(*connection_, keys, Want::kPresence, deadline, [&](const Finding& finding) {
    results.push_back(finding.error ? Result<bool>(*finding.error) : finding.is_present());
    return true;
  });
  return results;
}

Result<size_t> Client::match(Keys keys, Timeout timeout) {
  if (const Result<> valid = check_keys(keys); !valid) {
    return valid.error();
  }
  Deadline deadline(timeout);
  Result<size_t> length = size_t{0};
  for_each_finding(*connection_, keys, Want::kPresence, deadline, [&](const Finding& finding) {
    if (finding.error) {
      length = *finding.error;
    } else if (finding.is_present()) {
      ++*length;
    }
    return finding.is_present();
  });
  return length;
}

Result<std::vector<View>> Client::restore(Keys keys, Timeout timeout) {
  Result<> verdict = check_keys(keys);
  if (!verdict) {
    return verdict.error();
  }
  Deadline deadline(timeout);
  std::vector<View> views;
  views.reserve(keys.size());
  for_each_finding(*connection_, keys, Want::kPrefix, deadline, [&](Finding& finding) {
    if (!finding.view) {
      verdict = check_end_of_prefix(finding, views.size());
      return false;
    }
    views.push_back(*std::move(finding.view));
    return true;
  });
  if (!verdict) {
    return verdict.error();
  }
  return views;
}

// Each round copies and releases what fitted the budget, which makes room for the next.
Result<std::vector<size_t>> Client::restore_into(Keys keys, std::span<const Scatter> buffers,
                                                 Timeout timeout) {
  Result<> verdict = check_one_for_each_key(keys, buffers.size(), "lists of buffers");
  verdict = verdict ? check_keys(keys) : verdict;
  Deadline deadline(timeout);
  std::vector<size_t> sizes;
  Copier copier(keys, buffers);
  for (bool over_budget = true; verdict && over_budget;) {
    const size_t first = sizes.size();
    over_budget = false;
    const auto take = [&](Finding& found) {
      if (!found.view && !copier.has_copied(sizes.size())) {
        over_budget =
            found.status == ReadStatus::kOverBudget && (sizes.size() > first || deadline.pause());
        verdict = over_budget ? verdict : check_end_of_prefix(found, sizes.size());
        return false;
      }
      const auto size = copy_out(std::move(found), copier, sizes.size());
      if (size) {
        sizes.push_back(**size);
      } else {
        verdict = size.error();
      }
      return size.ok();
    };
    for_each_finding(*connection_, keys.subspan(first), Want::kPrefix, deadline, take,
                     copier.meanwhile());
  }
  if (!verdict) {
    return verdict.error();
  }
  return sizes;
}

std::vector<Result<std::optional<size_t>>> Client::get_many_into(Keys keys,
                                                                 std::span<const Scatter> buffers,
                                                                 Timeout timeout) {
  std::vector<Result<std::optional<size_t>>> results(keys.size());
  if (const Result<> valid = check_one_for_each_key(keys, buffers.size(), "lists of buffers");
      !valid) {
    std::ranges::fill(results, valid.error());
    return results;
  }
  Deadline deadline(timeout);
  Copier copier(keys, buffers);
  std::vector<size_t> waiting(keys.size());
  std::iota(waiting.begin(), waiting.end(), 0);
  for (bool again = true; again;) {
    const std::vector<size_t> round = std::exchange(waiting, {});
    auto index = round.begin();
    const auto take = [&](Finding& found) {
      if (found.status == ReadStatus::kOverBudget && !copier.has_copied(*index)) {
        waiting.push_back(*index);
      }
      results[*index] = copy_out(std::move(found), copier, *index);
      ++index;
      return true;
    };
    for_each_finding(*connection_, pick(keys, round), Want::kEach, deadline, take,
                     copier.meanwhile());
    again = !waiting.empty() && (waiting.size() < round.size() || deadline.pause());
  }
  return results;
}

}  // namespace poolkv
