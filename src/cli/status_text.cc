#include "cli/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/dates.h"
#include "service/units.h"

namespace poolkv::cli {
namespace {

using protocol::DiskReport;
using protocol::OwnerReport;
using service::format_size;
using Table = std::vector<std::vector<std::string>>;

std::string share(uint64_t part, uint64_t whole) {
  return whole == 0 ? "-" : fmt::format("{:.1f}%", 100.0 * part / whole);
}

std::string hit_ratio(const OwnerReport& report) {
  const uint64_t hits = report.local_hits + report.remote_hits;
  return share(hits, hits + report.misses);
}

std::string lay_out(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : table) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string listed(std::string_view heading, const std::vector<std::string>& lines) {
  return lines.empty() ? "" : fmt::format("{}:\n  {}\n", heading, fmt::join(lines, "\n  "));
}

// After all other columns, and only if some node has something for it.
Table with_column(Table table, const std::string& heading, const std::vector<std::string>& cells) {
  if (!std::ranges::all_of(cells, &std::string::empty)) {
    table.front().push_back(heading);
    for (size_t row = 0; row < cells.size(); ++row) {
      table[row + 1].push_back(cells[row].empty() ? "-" : cells[row]);
    }
  }
  return table;
}

std::string disk_text(const DiskReport& disk) {
  if (disk.state == protocol::DiskState::kWorking) {
    return fmt::format("{} of {}", share(disk.saved_bytes, disk.size_bytes),
                       format_size(disk.size_bytes));
  }
  const auto working = std::ranges::count(*disk.drives, protocol::DiskState::kWorking,
                                          &protocol::DriveReport::state);
  if (working > 0) {
    return fmt::format("{} of {} drives work", working, disk.drives->size());
  }
  return disk.state == protocol::DiskState::kNone ? "" : std::string(name_of(disk.state));
}

// Readers count their hits and holders their loads, each since its own start.
std::string disks_text(const DiskReport& sum, uint64_t hits) {
  const uint64_t from_disk = std::min(sum.hits, hits);
  return fmt::format("{} of {} full; {} of hits from memory and {} from disk; {} of writes skipped",
                     share(sum.saved_bytes, sum.size_bytes), format_size(sum.size_bytes),
                     share(hits - from_disk, hits), share(from_disk, hits),
                     share(sum.skipped_bytes, sum.skipped_bytes + sum.written_bytes));
}

std::string verdict(const admin::FleetStatus& status) {
  const std::vector<std::string> problems = status.problems();
  return (problems.empty() ? "Healthy.\n" : listed("Needs attention", problems)) +
         listed("At risk", status.warnings());
}

std::string tolerance(const admin::FleetStatus& status) {
  const size_t masters = status.masters.size();
  if (status.spare_masters > 0) {
    return fmt::format("{}; any {} more may fail", masters, status.spare_masters);
  }
  return fmt::format("{}; none to spare{}", masters,
                     admin::is_laid_out_for_failure(status.settings, masters)
                         ? ""
                         : ", since that takes three in each shard");
}

std::string mirrors_text(const admin::FleetStatus& status, const OwnerReport& sum) {
  const auto is_mirrored = [](const std::vector<admin::MirrorSummary>& mirrors) {
    return std::ranges::any_of(mirrors, &admin::MirrorSummary::is_serving);
  };
  return fmt::format("for {} of {} shards; share of reads that needed a master {}",
                     std::ranges::count_if(status.mirrors | std::views::values, is_mirrored),
                     status.settings.shards, share(*sum.reads_by_masters, *sum.reads));
}

std::string totals(const admin::FleetStatus& status) {
  uint64_t pool_bytes = 0;
  OwnerReport sum;
  DiskReport disks;
  for (const auto& [member, report, copies, since_proof_of_life] : status.owners) {
    if (member.state != protocol::OwnerState::kLive &&
        member.state != protocol::OwnerState::kDraining) {
      continue;
    }
    pool_bytes += member.identity.pool_bytes;
    for (const auto field :
         {&OwnerReport::saved_bytes, &OwnerReport::pinned_bytes, &OwnerReport::cached_bytes,
          &OwnerReport::saved_puts, &OwnerReport::refused_puts, &OwnerReport::local_hits,
          &OwnerReport::remote_hits, &OwnerReport::misses}) {
      sum.*field += report.*field;
    }
    *sum.reads += *report.reads;
    *sum.reads_by_masters += *report.reads_by_masters;
    for (const auto field : {&DiskReport::size_bytes, &DiskReport::saved_bytes, &DiskReport::hits,
                             &DiskReport::written_bytes, &DiskReport::skipped_bytes}) {
      disks.*field += (*report.disk).*field;
    }
  }
  const uint64_t hits = sum.local_hits + sum.remote_hits;
  Table table = {
      {"values", fmt::format("{}, with {} copies each; {} under-replicated", status.values,
                             status.settings.replicas, status.under_replicated)},
      {"pools", fmt::format("{} of {} full: {} saved and {} cached; pins take up {}",
                            share(sum.saved_bytes + sum.cached_bytes, pool_bytes),
                            format_size(pool_bytes), format_size(sum.saved_bytes),
                            format_size(sum.cached_bytes), format_size(sum.pinned_bytes))},
      {"gets", fmt::format("{}; hit ratio {}; local share of hits {}", hits + sum.misses,
                           hit_ratio(sum), share(sum.local_hits, hits))},
      {"puts", fmt::format("{} saved, {} refused", sum.saved_puts, sum.refused_puts)},
      {"mirrors", mirrors_text(status, sum)},
  };
  if (disks.size_bytes > 0) {
    table.push_back({"disks", disks_text(disks, hits)});
  }
  table.push_back({"masters", tolerance(status)});
  if (const auto nodes = status.credentials(); !nodes.empty()) {
    const auto& [name, first] =
        *std::ranges::min_element(nodes, {}, [](const auto& node) { return node.second.ends_at; });
    table.push_back({"tls", fmt::format("the first certificate ends on {}, at {}",
                                        format_date(first.ends_at), name)});
  }
  table.push_back(
      {"fleet", status.fleet != protocol::FleetId{} ? admin::name_of(status.fleet) : "-"});
  return lay_out(table);
}

std::string masters(const admin::FleetStatus& status) {
  Table table = {{"MASTER", "STATE", "ADDRESS", "OWNERS", "LEADS"}};
  std::vector<std::string> zones;
  for (const admin::MasterSummary& master : status.masters) {
    zones.push_back(master.zone);
    table.push_back(
        {master.info.name, std::string(admin::name_of(master.state)), master.info.address,
         std::to_string(master.reach),
         fmt::format("{} shards{}", master.leads, master.leads_root ? " and the root" : "")});
  }
  return lay_out(with_column(table, "ZONE", zones));
}

std::string owners(const admin::FleetStatus& status) {
  Table table = {{"OWNER", "STATE", "POOL", "FULL", "COPIES", "HITS", "WORKERS", "OLDEST LEASE"}};
  std::vector<std::string> zones;
  std::vector<std::string> disks;
  for (const auto& [member, report, copies, since_proof_of_life] : status.owners) {
    zones.push_back(*member.identity.zone);
    disks.push_back(disk_text(*report.disk));
    const uint64_t pool_bytes = member.identity.pool_bytes;
    const std::string oldest_lease =
        fmt::format("{} s, by pid {}", report.oldest_lease_seconds, report.oldest_lease_pid);
    table.push_back(
        {member.identity.name, std::string(status.state_of(member)), format_size(pool_bytes),
         share(report.saved_bytes + report.cached_bytes, pool_bytes),
         std::to_string(copies) + (*member.identity.is_cache_only ? " (cache only)" : ""),
         hit_ratio(report), std::to_string(report.workers),
         report.oldest_lease_pid == 0 ? "-" : oldest_lease});
  }
  return lay_out(with_column(with_column(table, "ZONE", zones), "DISK", disks));
}

// Shards with the same mirrors share a row, so a small fleet has few.
std::string mirrors(const admin::FleetStatus& status) {
  struct Row {
    std::string mirrors;
    Duration lag{};
    std::vector<unsigned> shards;
  };
  std::vector<Row> rows;
  for (const auto& [shard, mirrors] : status.mirrors) {
    std::vector<std::string> names;
    Duration lag{};
    for (const admin::MirrorSummary& mirror : mirrors) {
      names.push_back(mirror.is_serving() ? mirror.name
                                          : fmt::format("{} ({})", mirror.name, mirror.state));
      lag = std::max(lag, mirror.lag);
    }
    const std::string text = names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
    const auto found = std::ranges::find(rows, text, &Row::mirrors);
    Row& row = found != rows.end() ? *found : rows.emplace_back(Row{text});
    row.lag = std::max(row.lag, lag);
    row.shards.push_back(raw(shard));
  }
  Table table = {{"MIRRORS", "LAG", "SHARDS"}};
  for (const Row& row : rows) {
    table.push_back({row.mirrors, fmt::format("{} ms", row.lag / 1ms),
                     fmt::to_string(fmt::join(row.shards, " "))});
  }
  return lay_out(table);
}

std::string quota_text(uint64_t used, uint64_t quota) {
  return quota == protocol::kNoQuota ? "-" : format_size(quota) + (used > quota ? " (over)" : "");
}

}  // namespace

// In quotes, since a name may be empty, or have spaces.
std::string namespaces_text(const std::vector<protocol::NamespaceStatus>& namespaces) {
  Table table = {
      {"NAMESPACE", "VALUES", "BYTES", "QUOTA", "PINNED", "PIN QUOTA", "HITS", "HIT RATIO"}};
  for (const auto& [entry, usage, hits, misses, is_known_to_owners] : namespaces) {
    table.push_back({fmt::format("{:?}", entry.name), std::to_string(usage.values),
                     format_size(usage.bytes), quota_text(usage.charged_bytes, entry.quota),
                     format_size(usage.pinned_bytes),
                     quota_text(usage.pinned_bytes, entry.pin_quota), std::to_string(hits),
                     share(hits, hits + misses)});
  }
  return lay_out(table);
}

std::string status_text(const admin::FleetStatus& status) {
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}", verdict(status), totals(status),
                     namespaces_text(status.namespaces), masters(status), mirrors(status),
                     owners(status));
}

}  // namespace poolkv::cli
