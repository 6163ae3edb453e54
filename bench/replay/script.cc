#include "bench/replay/script.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <unordered_map>

#include "bench/common/report.h"

namespace poolkv::bench {
namespace {

// The buffers suffice for a store that answers within this.
constexpr Duration kLongestPlannedCall = 500ms;
constexpr double kBuffersShareOfMachine = 0.5;

// How many of a worker's lines there are up to the last that named a key, the last that put or
// deleted it, and the restore that first saved it.
struct LastUses {
  size_t named = 0;
  size_t written = 0;
  size_t saved = 0;
};

std::vector<Script> deal_lines(const Trace& trace, Layout layout) {
  std::vector<Script> scripts(size_t{layout.hosts} * layout.workers);
  std::vector<std::unordered_map<KeyNumber, LastUses>> uses(scripts.size());
  std::vector<bool> restored(trace.keys);
  const std::vector<uint32_t> largest_sizes = trace.largest_sizes();
  for (size_t index = 0; index < trace.requests.size(); ++index) {
    const Request& request = trace.requests[index];
    const size_t worker = size_t{request.host} * layout.workers + request.worker;
    const size_t earlier_lines = scripts[worker].lines.size();
    const bool writes = !is_read(request.op);
    Script::Line line{.request = index};
    for (const Block& block : request.blocks) {
      const bool saves = request.op == Op::kRestore && !restored[block.key];
      restored[block.key] = restored[block.key] || request.op == Op::kRestore;
      LastUses& last = uses[worker][block.key];
      const size_t awaited = writes                   ? last.named
                             : request.op == Op::kGet ? std::max(last.written, last.saved)
                                                      : last.written;
      // A request may name a key twice, and must not wait for itself.
      line.after = std::max(line.after, std::min(awaited, earlier_lines));
      last.named = earlier_lines + 1;
      last.written = writes ? last.named : last.written;
      last.saved = saves ? last.named : last.saved;
      line.bytes += largest_sizes[block.key];
    }
    scripts[worker].lines.push_back(line);
  }
  return scripts;
}

Script::Threads threads_for(const Script& script, const Trace& trace, uint32_t most) {
  Script::Threads threads;
  const auto add_one = [&](uint32_t& count) { count = std::min(count + 1, most); };
  for (const Script::Line& line : script.lines) {
    const Op op = trace.requests[line.request].op;
    add_one(is_read(op) ? threads.reading : threads.writing);
    if (op == Op::kRestore) {
      add_one(threads.saving);
    }
  }
  return threads;
}

// The most bytes that these lines have in use at one time, if every call is slow.
size_t peak_bytes(std::span<const Script::Line> lines, const Trace& trace) {
  std::multimap<Duration, size_t> ends;
  size_t in_use = 0;
  size_t peak = 0;
  for (const Script::Line& line : lines) {
    const Request& request = trace.requests[line.request];
    for (; !ends.empty() && ends.begin()->first < request.due; ends.erase(ends.begin())) {
      in_use -= ends.begin()->second;
    }
    const bool saves_while_held = request.op == Op::kRestore && request.hold > 0s;
    const size_t for_save = saves_while_held ? line.bytes : 0;
    ends.emplace(request.due + kLongestPlannedCall + request.hold, line.bytes);
    ends.emplace(request.due + kLongestPlannedCall, for_save);
    in_use += line.bytes + for_save;
    peak = std::max(peak, in_use);
  }
  return peak;
}

// Apart from holds, a worker has no more buffers in use than it has threads.
size_t buffer_bytes_for(const Script& script, const Trace& trace) {
  std::vector<Script::Line> held;
  std::ranges::copy_if(script.lines, std::back_inserter(held), [&](const Script::Line& line) {
    return trace.requests[line.request].hold > 0s;
  });
  size_t largest = 0;
  for (const Script::Line& line : script.lines) {
    largest = std::max(largest, line.bytes);
  }
  const size_t on_threads = largest * (script.needs.readers + script.needs.writers);
  return std::min(peak_bytes(script.lines, trace), peak_bytes(held, trace) + on_threads);
}

}  // namespace

std::vector<Script> write_scripts(const Trace& trace, Layout layout, uint32_t threads) {
  std::vector<Script> scripts = deal_lines(trace, layout);
  size_t all_buffers = 0;
  for (size_t worker = 0; worker < scripts.size(); ++worker) {
    Script& script = scripts[worker];
    script.threads = threads_for(script, trace, threads);
    script.needs.host = worker / layout.workers;
    script.needs.readers = script.threads.reading;
    script.needs.writers = script.threads.saving + script.threads.writing;
    script.needs.workers = scripts.size();
    script.needs.buffer_bytes = buffer_bytes_for(script, trace);
    all_buffers += script.needs.buffer_bytes;
  }
  const auto machine_bytes = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const double share = std::min(1.0, ratio(kBuffersShareOfMachine * machine_bytes, all_buffers));
  for (Script& script : scripts) {
    script.needs.touched_bytes =
        static_cast<size_t>(share * static_cast<double>(script.needs.buffer_bytes));
  }
  return scripts;
}

}  // namespace poolkv::bench
