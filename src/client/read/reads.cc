// Client's reads, beyond the local hit.
#include <poolkv/client.h>

#include <algorithm>
#include <numeric>

#include "client/copy/copier.h"
#include "client/errors.h"
#include "client/read/probes.h"

namespace poolkv {
namespace {

using namespace client;
using protocol::ReadStatus;
using Size = Result<std::optional<size_t>>;

std::vector<size_t> all_indexes(Keys keys) {
  std::vector<size_t> indexes(keys.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

// Each round copies and releases what fitted the budget, which makes room for the next.
Result<std::vector<size_t>> copy_prefix(Connection& connection, Keys keys, Destination destination,
                                        Timeout timeout) {
  Result<> verdict = check_keys(keys);
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<std::vector<size_t>> {
    const ReportAtEnd report(connection, deadline.stopwatch());
    std::vector<size_t> sizes;
    Copier copier(connection, keys, destination, Want::kPrefix, deadline);
    const std::vector<size_t> indexes = all_indexes(keys);
    for (bool again = true; verdict && again && sizes.size() < keys.size();) {
      const size_t first = sizes.size();
      for (const Finding& found : copier.read(batch_at(std::span(indexes), first))) {
        const auto& size = copier.result(sizes.size());
        if (size && *size) {
          copier.note_delivered(sizes.size());
          sizes.push_back(**size);
          continue;
        }
        again = !size && found.status == ReadStatus::kOverBudget &&
                copier.should_ask_again(sizes.size() > first, found.is_beyond_budget);
        if (!size && !again) {
          verdict = check_end_of_prefix(found, sizes.size());
        } else if (size && size->error().code != ErrorCode::kRetry) {  // That only ends it.
          verdict = size->error();
        }
        break;
      }
    }
    if (!verdict) {
      return verdict.error();
    }
    return sizes;
  });
}

std::vector<Size> copy_each(Connection& connection, Keys keys, Destination destination,
                            Timeout timeout) {
  std::vector<Size> results(keys.size());
  Deadline deadline(timeout);
  return deadline.run([&] {
    const ReportAtEnd report(connection, deadline.stopwatch());
    Copier copier(connection, keys, destination, Want::kEach, deadline);
    std::vector<size_t> waiting = all_indexes(keys);
    for (bool again = true; again;) {
      const std::vector<size_t> round = std::exchange(waiting, {});
      bool is_beyond_budget = true;
      for (size_t position = 0; position < round.size();) {
        for (const Finding& found : copier.read(batch_at(std::span(round), position))) {
          const size_t index = round[position++];
          if (const auto& size = copier.result(index)) {
            copier.note_delivered(index);
            results[index] = *size ? Size(std::optional(**size)) : size->error();
            continue;
          }
          results[index] = found.error ? Size(*found.error) : Size();
          if (found.status == ReadStatus::kOverBudget) {
            waiting.push_back(index);
            is_beyond_budget = is_beyond_budget && found.is_beyond_budget;
          }
        }
      }
      again = !waiting.empty() &&
              copier.should_ask_again(waiting.size() < round.size(), is_beyond_budget);
    }
    return results;
  });
}

}  // namespace

std::vector<Result<std::optional<View>>> Client::get_many(Keys keys, Timeout timeout) {
  Deadline deadline(timeout);
  return deadline.run([&]() -> std::vector<Result<std::optional<View>>> {
    const ReportAtEnd report(*connection_, deadline.stopwatch());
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
  });
}

std::vector<Result<bool>> Client::contains_many(Keys keys, Timeout timeout, LookupOptions options) {
  const Want want = options.exact ? Want::kPresence : Want::kUsable;
  Deadline deadline(timeout);
  return deadline.run([&]() -> std::vector<Result<bool>> {
    std::vector<Result<bool>> results;
    for_each_probe(*connection_, keys, want, deadline, [&](const Finding& finding) {
      results.push_back(finding.error ? Result<bool>(*finding.error) : finding.is_present());
      return true;
    });
    return results;
  });
}

Result<size_t> Client::match(Keys keys, Timeout timeout, LookupOptions options) {
  if (const Result<> valid = check_keys(keys); !valid) {
    return valid.error();
  }
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<size_t> {
    const Want want = options.exact ? Want::kPresence : Want::kUsablePrefix;
    Result<size_t> length = size_t{0};
    for_each_probe(*connection_, keys, want, deadline, [&](const Finding& finding) {
      if (finding.error && (options.exact || *length == 0)) {
        length = *finding.error;
      } else if (finding.is_present()) {
        ++*length;
      }
      return finding.is_present();
    });
    return length;
  });
}

Result<std::vector<View>> Client::restore(Keys keys, Timeout timeout) {
  Result<> verdict = check_keys(keys);
  if (!verdict) {
    return verdict.error();
  }
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<std::vector<View>> {
    const ReportAtEnd report(*connection_, deadline.stopwatch());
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
  });
}

Result<std::vector<size_t>> Client::restore_into(Keys keys, std::span<const Scatter> buffers,
                                                 Timeout timeout) {
  const Result<> valid = check_one_for_each_key(keys, buffers.size(), "lists of buffers");
  return valid ? copy_prefix(*connection_, keys, buffers, timeout) : valid.error();
}

Result<std::vector<size_t>> Client::restore_into(Keys keys, const BuffersFor& buffers_for,
                                                 Timeout timeout) {
  return copy_prefix(*connection_, keys, &buffers_for, timeout);
}

std::vector<Size> Client::get_many_into(Keys keys, std::span<const Scatter> buffers,
                                        Timeout timeout) {
  const Result<> valid = check_one_for_each_key(keys, buffers.size(), "lists of buffers");
  return valid ? copy_each(*connection_, keys, buffers, timeout)
               : std::vector<Size>(keys.size(), valid.error());
}

std::vector<Size> Client::get_many_into(Keys keys, const BuffersFor& buffers_for, Timeout timeout) {
  return copy_each(*connection_, keys, &buffers_for, timeout);
}

}  // namespace poolkv
