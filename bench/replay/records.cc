#include "bench/replay/records.h"

#include <fmt/ranges.h>

#include <ranges>

namespace poolkv::bench {
namespace {

using Field = std::pair<std::string, int64_t>;

std::vector<Field> fields_of(const Request& request, const Outcome& outcome) {
  const bool saved = outcome.puts > outcome.dropped_puts;
  std::vector<Field> fields{
      {"due_us", request.due / 1us},
      {"failed", outcome.state != Outcome::State::kServed},
      {"wrong", outcome.corrupt + outcome.stale + outcome.changed_while_held},
      {"hits", outcome.hits},
      {"local_hits", outcome.local_hits},
      {"hit_kib", outcome.hit_bytes / kKiB},
      {"missed_kib", (bytes_of(request.blocks) - outcome.hit_bytes) / kKiB},
      {"puts", outcome.puts},
      {"refused_puts", outcome.refused_puts},
      {"unknown_puts", outcome.unknown_puts},
      {"restore_us", outcome.read / 1us},
      {"start_us", outcome.started / 1us},
      {"match_us", request.looks_up_first ? (outcome.looked_up - outcome.started) / 1us : 0},
      {"save_us", saved ? outcome.write / 1us : 0},
      {"save_start_us", saved ? outcome.save_queued / 1us : 0},
  };
  for (const protocol::ReadPhase& phase : protocol::kReadPhases) {
    fields.emplace_back(fmt::format("{}_us", phase.name), outcome.phases.*phase.time / 1us);
  }
  return fields;
}

}  // namespace

std::string records_csv(const Trace& trace, const Recording& recording) {
  std::string text;
  for (size_t index = 0; index < trace.requests.size(); ++index) {
    const std::vector<Field> fields = fields_of(trace.requests[index], recording.outcomes[index]);
    if (index == 0) {
      text = fmt::format("{}\n", fmt::join(fields | std::views::keys, ","));
    }
    text += fmt::format("{}\n", fmt::join(fields | std::views::values, ","));
  }
  return text;
}

}  // namespace poolkv::bench
