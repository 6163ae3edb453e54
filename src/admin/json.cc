#include "admin/json.h"

#include <nlohmann/json.hpp>

namespace poolkv::admin {
namespace {

using Json = nlohmann::ordered_json;

// Names come from other processes, and need not be valid UTF-8.
std::string text_of(const Json& json, int indent) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Json describe(const protocol::CredentialsStatus& credentials) {
  if (credentials.ends_at == 0) {
    return nullptr;
  }
  return {{"ends_at", credentials.ends_at},
          {"due_at", credentials.due_at},
          {"bad_files", credentials.has_bad_files}};
}

Json describe(protocol::FleetId fleet) {
  return fleet != protocol::FleetId{} ? Json(name_of(fleet)) : Json();
}

Json describe(const MasterSummary& master) {
  return {{"name", master.info.name},
          {"state", name_of(master.state)},
          {"address", master.info.address},
          {"leads", master.leads},
          {"leads_root", master.leads_root},
          {"replicas", master.replicas},
          {"leaving", master.info.leaving},
          {"owners_reached", master.reach},
          {"disk_stalled", master.disk_stalled},
          {"zone", master.zone},
          {"credentials", describe(master.credentials)}};
}

Json describe(const protocol::DiskReport& disk) {
  if (disk.state == protocol::DiskState::kNone) {
    return nullptr;
  }
  Json drives = Json::array();
  for (const protocol::DriveReport& drive : *disk.drives) {
    drives.push_back({{"folder", drive.folder},
                      {"state", name_of(drive.state)},
                      {"size_bytes", drive.size_bytes},
                      {"saved_bytes", drive.saved_bytes},
                      {"errors", drive.errors}});
  }
  return {{"state", name_of(disk.state)},
          {"size_bytes", disk.size_bytes},
          {"saved_bytes", disk.saved_bytes},
          {"shared_bytes", *disk.shared_bytes},
          {"copies", disk.copies},
          {"hits", disk.hits},
          {"hit_bytes", disk.hit_bytes},
          {"read_bytes", disk.read_bytes},
          {"written_bytes", disk.written_bytes},
          {"skipped_bytes", disk.skipped_bytes},
          {"evictions", disk.evictions},
          {"errors", disk.errors},
          {"drives", std::move(drives)}};
}

Json describe(const protocol::OwnerStatus& owner, std::string_view state) {
  const protocol::OwnerIdentity& identity = owner.member.identity;
  const protocol::OwnerReport& report = owner.report;
  return {{"name", identity.name},
          {"state", state},
          {"incarnation", raw(owner.member.incarnation)},
          {"machine", identity.machine},
          {"zone", *identity.zone},
          {"cache_only", *identity.is_cache_only},
          {"address", identity.address},
          {"cards", *identity.cards},
          {"dead_cards", protocol::dead_cards(identity, report)},
          {"pool_bytes", identity.pool_bytes},
          {"saved_bytes", report.saved_bytes},
          {"pinned_bytes", report.pinned_bytes},
          {"cached_bytes", report.cached_bytes},
          {"passing_bytes", report.passing_bytes},
          {"copies", owner.copies},
          {"keeps_pool", owner.member.pool->id != protocol::PoolId{}},
          {"restarting", owner.member.pool->is_restarting},
          {"shutting_down", owner.member.pool->is_shutting_down},
          {"awaited", owner.member.pool->awaited},
          {"reclaimed_copies", *report.reclaimed_copies},
          {"unreclaimed_copies", *report.unreclaimed_copies},
          {"awaits_order", *report.awaits_order},
          {"foreign_disk", describe(*report.foreign_disk)},
          {"puts", report.puts},
          {"saved_puts", report.saved_puts},
          {"refused_puts", report.refused_puts},
          {"local_hits", report.local_hits},
          {"remote_hits", report.remote_hits},
          {"disk_hits", report.disk->hits},
          {"misses", report.misses},
          {"reads", *report.reads},
          {"reads_by_masters", *report.reads_by_masters},
          {"evictions", report.evictions},
          {"disk", describe(*report.disk)},
          {"credentials", describe(*report.credentials)},
          {"unleased_shards", report.unleased_shards},
          {"unreachable_peers", report.unreachable_peers},
          {"backlog_us", *report.backlog / 1us},
          {"workers", report.workers},
          {"oldest_lease_pid", report.oldest_lease_pid},
          {"oldest_lease_seconds", report.oldest_lease_seconds}};
}

Json describe(const std::map<GroupId, uint64_t>& sequences) {
  Json by_group = Json::object();
  for (const auto& [group, sequence] : sequences) {
    by_group[std::to_string(raw(group))] = sequence;
  }
  return by_group;
}

Json describe(const std::vector<protocol::NamespaceStatus>& namespaces) {
  const auto quota = [](uint64_t bytes) {
    return bytes == protocol::kNoQuota ? Json() : Json(bytes);
  };
  Json list = Json::array();
  for (const auto& [entry, usage, hits, misses, is_known_to_owners] : namespaces) {
    list.push_back({{"name", entry.name},
                    {"values", usage.values},
                    {"bytes", usage.bytes},
                    {"charged_bytes", usage.charged_bytes},
                    {"pinned_bytes", usage.pinned_bytes},
                    {"quota", quota(entry.quota)},
                    {"pin_quota", quota(entry.pin_quota)},
                    {"hits", hits},
                    {"misses", misses}});
  }
  return list;
}

Json masters_of(const FleetStatus& status) {
  Json list = Json::array();
  for (const MasterSummary& master : status.masters) {
    list.push_back(describe(master));
  }
  return list;
}

Json owners_of(const FleetStatus& status) {
  Json list = Json::array();
  for (const protocol::OwnerStatus& owner : status.owners) {
    list.push_back(describe(owner, status.state_of(owner.member)));
  }
  return list;
}

Json mirrors_of(const FleetStatus& status) {
  Json by_shard = Json::object();
  for (const auto& [shard, mirrors] : status.mirrors) {
    Json& list = by_shard[std::to_string(raw(shard))] = Json::array();
    for (const MirrorSummary& mirror : mirrors) {
      list.push_back(
          {{"name", mirror.name}, {"state", mirror.state}, {"lag_us", mirror.lag / 1us}});
    }
  }
  return by_shard;
}

Json roll_calls_of(const FleetStatus& status) {
  Json list = Json::array();
  for (const protocol::RollCall& call : status.roll_calls) {
    list.push_back({{"master", call.master},
                    {"awaited_masters", call.awaited.masters},
                    {"awaited_owners", call.awaited.owners},
                    {"objectors", call.awaited.objectors}});
  }
  return list;
}

std::string_view name_of(protocol::EventKind kind) {
  switch (kind) {
    case protocol::EventKind::kEviction:
      return "eviction";
    case protocol::EventKind::kLoss:
      return "loss";
    case protocol::EventKind::kFence:
      return "fence";
    case protocol::EventKind::kBadCopy:
      return "bad_copy";
    case protocol::EventKind::kDroppedCopy:
      return "dropped_copy";
    case protocol::EventKind::kReset:
      return "reset";
    default:
      return "repair";
  }
}

}  // namespace

std::string to_json(const FleetStatus& status) {
  const std::vector<std::string> problems = status.problems();
  const Json json = {{"time_ms", std::chrono::system_clock::now().time_since_epoch() / 1ms},
                     {"fleet", describe(status.fleet)},
                     {"healthy", problems.empty()},
                     {"problems", problems},
                     {"warnings", status.warnings()},
                     {"values", status.values},
                     {"under_replicated", status.under_replicated},
                     {"in_one_zone", status.in_one_zone},
                     {"lacking_second_crc", status.lacking_second_crc},
                     {"replicas", status.settings.replicas},
                     {"shards", status.settings.shards},
                     {"leaderless_shards", status.leaderless_shards},
                     {"spare_masters", status.spare_masters},
                     {"lost_groups", status.lost_groups},
                     {"roll_call", roll_calls_of(status)},
                     {"latest_events", describe(status.latest_events)},
                     {"namespaces", describe(status.namespaces)},
                     {"mirrors", mirrors_of(status)},
                     {"masters", masters_of(status)},
                     {"owners", owners_of(status)}};
  return text_of(json, 2);
}

std::string to_json(const std::vector<protocol::NamespaceStatus>& namespaces) {
  return text_of(describe(namespaces), 2);
}

std::string to_json(const EventOrGap& item) {
  if (const auto* gap = std::get_if<Gap>(&item)) {
    return text_of({{"event", "gap"}, {"group", raw(gap->group)}, {"missed", gap->events}}, -1);
  }
  if (std::holds_alternative<Founding>(item)) {
    return text_of({{"event", "founding"}}, -1);
  }
  const auto& event = std::get<protocol::Event>(item);
  Json json = {{"event", name_of(event.kind)},
               {"group", raw(event.group)},
               {"sequence", event.sequence},
               {"index", raw(event.index)}};
  if (event.value.id != WriteId{}) {
    json["digest"] = to_hex(event.value.key);
    json["size"] = event.value.size;
    json["checksum"] = event.value.checksum.castagnoli;
    json["value"] =
        std::to_string(raw(event.value.id.writer)) + "." + std::to_string(event.value.id.sequence);
  }
  if (event.incarnation != Incarnation{}) {
    json["owner"] = event.owner;
    json["incarnation"] = raw(event.incarnation);
  }
  return text_of(json, -1);
}

}  // namespace poolkv::admin
