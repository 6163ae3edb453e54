#include "owner/daemon/metrics.h"

namespace poolkv::owner {
namespace {

void add_waits(const std::string& name, const std::string& help, const pool::WaitHistogram& waits,
               service::Metrics::Labels labels, service::Metrics& out) {
  std::vector<double> bounds;
  std::ranges::transform(pool::kWaitBounds, std::back_inserter(bounds), in_seconds);
  out.histogram(name, help, bounds, {waits.counts.begin(), waits.counts.end()},
                static_cast<double>(waits.nanoseconds) / 1e9, std::move(labels));
}

// All zeros without a disk, so that one dashboard suits every fleet.
void add_drives(std::span<const protocol::DriveReport> drives, service::Metrics& out) {
  for (const protocol::DriveReport& drive : drives) {
    for (const std::string_view state : std::span(protocol::kDiskStates).subspan(1)) {
      out.gauge("owner_drive_state", "1 for the state that one of several drives is in.",
                state == name_of(drive.state) ? 1 : 0,
                {{"drive", drive.folder}, {"state", std::string(state)}});
    }
  }
  for (const protocol::DriveReport& drive : drives) {
    out.gauge("owner_drive_bytes", "Its size.", drive.size_bytes, {{"drive", drive.folder}});
  }
  for (const protocol::DriveReport& drive : drives) {
    out.gauge("owner_drive_saved_bytes", "The room that saved copies take up on it.",
              drive.saved_bytes, {{"drive", drive.folder}});
  }
  for (const protocol::DriveReport& drive : drives) {
    out.counter("owner_drive_errors_total", "Its errors, and wrong bytes from it.", drive.errors,
                {{"drive", drive.folder}});
  }
}

void add_disk(const protocol::DiskReport& disk, service::Metrics& out) {
  for (const std::string_view state : protocol::kDiskStates) {
    out.gauge("owner_disk_state", "1 for the state that the disk is in.",
              state == name_of(disk.state) ? 1 : 0, {{"state", std::string(state)}});
  }
  add_drives(*disk.drives, out);
  out.gauge("owner_disk_bytes", "The size of the disk.", disk.size_bytes);
  out.gauge("owner_disk_saved_bytes", "The room that saved copies take up there.",
            disk.saved_bytes);
  out.gauge("owner_disk_copies", "Saved copies on the disk.", disk.copies);
  out.counter("owner_disk_hits_total", "Values loaded from the disk, for a reader on any host.",
              disk.hits);
  out.counter("owner_disk_hit_bytes_total", "The bytes of those.", disk.hit_bytes);
  out.counter("owner_disk_read_bytes_total", "Bytes read from the disk, also for checks.",
              disk.read_bytes);
  out.counter("owner_disk_written_bytes_total", "Bytes written to the disk.", disk.written_bytes);
  out.counter("owner_disk_skipped_bytes_total",
              "Bytes left unwritten, for lack of write limit, speed or room.", disk.skipped_bytes);
  out.counter("owner_disk_evictions_total", "Values evicted to make room on the disk.",
              disk.evictions);
  out.counter("owner_disk_errors_total", "Errors of the disk, and wrong bytes from it.",
              disk.errors);
}

}  // namespace

void add_metrics(const PullCounts& pulls, service::Metrics& out) {
  constexpr std::array kResults = {"complete", "declined", "corrupt", "unreachable", "withdrawn"};
  for (size_t i = 0; i < pulls.size(); ++i) {
    out.counter("owner_pulls_total", "Values asked of other owners, by what came of it.", pulls[i],
                {{"result", kResults.at(i)}});
  }
}

void add_metrics(const DirectCounts& counts, service::Metrics& out) {
  for (const auto& [route, count] :
       {std::pair("looked_up", counts.looked_up), std::pair("hinted", counts.hinted),
        std::pair("repeated", counts.repeated)}) {
    out.counter("owner_direct_reads_total", "Values asked for on links lent to workers.", count,
                {{"route", route}});
  }
  for (const auto& [reason, count] :
       {std::pair("hot", counts.hot), std::pair("no_link", counts.without_link)}) {
    out.counter("owner_indirect_reads_total",
                "Values for workers' buffers that this owner chose to bring through its pool.",
                count, {{"reason", reason}});
  }
  constexpr std::array kOutcomes = {"unfinished", "drained", "silent", "broken", "cut_off"};
  for (size_t i = 0; i < kOutcomes.size(); ++i) {
    out.counter("owner_lent_links_total", "Links lent to workers, by how the loan ended.",
                i < counts.returned_links.size() ? counts.returned_links[i] : counts.links_cut_off,
                {{"outcome", kOutcomes.at(i)}});
  }
}

void add_metrics(const MasterTraffic& traffic, service::Metrics& out) {
  out.counter("owner_master_frames_total", "Frames sent to the masters.", traffic.frames);
  out.counter("owner_master_call_frames_total", "Those that carried a part of a worker's call.",
              traffic.call_frames);
  for (size_t kind = 0; kind < MasterTraffic::kKinds; ++kind) {
    out.counter("owner_shard_requests_total", "Requests sent to the shards' leaders.",
                traffic.requests[kind], {{"kind", MasterTraffic::kNames[kind]}});
  }
  for (const size_t kind : {MasterTraffic::kPut, MasterTraffic::kEviction}) {
    out.counter("owner_joined_requests_total", "Those that followed another in a run's message.",
                traffic.joined[kind], {{"kind", MasterTraffic::kNames[kind]}});
  }
}

void add_metrics(const Mirror::Totals& totals, service::Metrics& out) {
  out.gauge("owner_mirrored_shards", "Shards that this owner answers for.", totals.shards);
  out.gauge("owner_mirrored_records", "Records in its tables of those.", totals.records);
  out.gauge("owner_mirrored_bytes", "The memory of those tables.", totals.bytes);
  out.counter("owner_mirror_questions_total", "Questions that it has answered as a mirror.",
              totals.questions);
}

void add_metrics(const MirrorReads::Counts& counts, service::Metrics& out) {
  out.counter("owner_questions_total", "Questions sent to other owners that mirror shards.",
              counts.questions);
  out.counter("owner_late_questions_total", "Those that were not answered in time.",
              counts.late_questions);
  for (const auto& [verdict, count] :
       {std::pair("present", counts.present), std::pair("absent", counts.absent),
        std::pair("undecided", counts.undecided)}) {
    out.counter("owner_mirror_verdicts_total",
                "Keys that mirrors were to answer, by their verdict.", count,
                {{"verdict", verdict}});
  }
}

void add_metrics(const pool::Pool& pool, service::Metrics& out) {
  out.gauge("owner_pool_bytes", "The size of the pool.", pool.size());
  out.gauge("owner_huge_page_bytes", "How much of the pool is in huge pages.",
            pool.huge_page_bytes());
  out.gauge("owner_trusts_memory", "1 while workers take views without verifying them.",
            pool.annex().trusts_memory ? 1 : 0);
  out.gauge("owner_save_wait_seconds", "For how long a save would stand in line on this host.",
            in_seconds(pool.annex().save_wait.load()));

  pool::ReadHistograms reads{};
  pool.add_read_histograms(reads);
  add_waits("owner_read_seconds", "Gets and restores that needed more than local hits.",
            reads.waits, {}, out);
  for (size_t phase = 0; phase < reads.phases.size(); ++phase) {
    add_waits("owner_read_phase_seconds", "Where their time went.", reads.phases[phase],
              {{"phase", std::string(protocol::kReadPhases[phase].name)}}, out);
  }
}

void add_metrics(const protocol::OwnerReport& report, service::Metrics& out) {
  out.gauge("owner_fleet_format", "The fleet's format, as far as this owner has heard.",
            raw(*report.fleet_format));
  out.gauge("owner_saved_bytes", "Copies that count towards R.", report.saved_bytes);
  out.gauge("owner_pinned_bytes", "The room that pinned values take up, with their padding.",
            report.pinned_bytes);
  out.gauge("owner_cached_bytes", "Copies kept only for this host's reads.", report.cached_bytes);
  out.gauge("owner_passing_bytes", "Reserved, undecided, or on their way out.",
            report.passing_bytes);

  const std::string gets = "Keys that this host's workers have read, by what came of it.";
  out.counter("owner_gets_total", gets, report.local_hits, {{"result", "local_hit"}});
  out.counter("owner_gets_total", gets, report.remote_hits, {{"result", "remote_hit"}});
  out.counter("owner_gets_total", gets, report.misses, {{"result", "miss"}});
  out.counter("owner_reads_total", "Requests of this host's workers to match or to read keys.",
              *report.reads);
  out.counter("owner_reads_by_masters_total", "Those that waited for a master's answer.",
              *report.reads_by_masters);
  out.counter("owner_quorum_reads_total",
              "Keys that a majority of their shard answered, since its leader was late.",
              report.quorum_reads);
  out.counter("owner_capped_pulls_total",
              "Asks that were declined, since quorum reads sent too many readers of one value.",
              report.capped_pulls);
  out.counter(
      "owner_unsettled_stops_total",
      "Prefixes that ended at a block which was being evicted or replaced, or had no live holder.",
      report.unsettled_stops);
  const std::string puts = "Values that this host's workers have put, by what came of it.";
  out.counter("owner_puts_begun_total", "Values that this host's workers have tried to put.",
              report.puts);
  out.counter("owner_puts_total", puts, report.saved_puts, {{"result", "saved"}});
  out.counter("owner_puts_total", puts, report.refused_puts, {{"result", "refused"}});
  out.counter("owner_evictions_total", "Values evicted to make room here.", report.evictions);
  out.counter("owner_moved_bytes_total", "Bytes copied within the pool to join up its free space.",
              report.moved_bytes);
  out.counter("owner_waits_for_room_total", "Blocks that had to wait for an eviction or a move.",
              report.waits_for_room);
  out.counter("owner_scrubbed_bytes_total", "Bytes of the pool checked against their checksums.",
              report.scrubbed_bytes);
  out.counter("owner_damaged_copies_total", "Copies dropped because their bytes had changed.",
              report.damaged_copies);
  out.counter("owner_disowned_copies_total",
              "Saved copies reported to the masters as damaged or missing.",
              report.disowned_copies);

  out.gauge("owner_unleased_shards", "Shards on which it lacks a serving lease.",
            report.unleased_shards.size());
  out.gauge("owner_unreachable_peers", "Owners that do not answer its probes of their data ports.",
            report.unreachable_peers.size());
  out.gauge("owner_backlog_seconds", "How long one more MiB takes on its link. Zero is unknown.",
            in_seconds(*report.backlog));
  out.gauge("owner_workers", "Workers that are attached.", report.workers);
  out.gauge("owner_oldest_lease_seconds", "The age of the oldest read lease.",
            report.oldest_lease_seconds);
  add_disk(*report.disk, out);
}

void add_metrics(const std::vector<protocol::NamespaceStatus>& namespaces, service::Metrics& out) {
  for (const protocol::NamespaceStatus& space : namespaces) {
    out.counter("owner_namespace_hits_total", "Keys of a namespace that this host's workers found.",
                space.hits, {{"name", space.entry.name}});
    out.counter("owner_namespace_misses_total", "Those that they did not.", space.misses,
                {{"name", space.entry.name}});
  }
}

void add_metrics(const transfer::TcpCounters& counters, service::Metrics& out) {
  out.gauge("transfer_connections", "Open connections with other owners.", counters.connections);
  out.counter("transfer_connections_opened_total", "Connections opened with other owners.",
              counters.connections_opened);
  out.counter("transfer_sent_bytes_total", "Bytes of values sent.", counters.bytes_sent);
  out.counter("transfer_received_bytes_total", "Bytes of values received.",
              counters.bytes_received);
  out.counter("transfer_silent_sources_total", "Times that a source gave no sign of life.",
              counters.silent_sources);
  out.counter("transfer_rationed_pieces_total",
              "Pieces of values asked for under a limiter, since small reads queued behind them.",
              counters.rationed_pieces);
  out.counter("transfer_protocol_errors_total", "Connections closed for what they sent.",
              counters.protocol_errors);
  out.counter("transfer_indirect_links_total",
              "Connections encrypted because a proxy or NAT stood between their ends.",
              counters.indirect_links);
  out.gauge("transfer_spool_bytes", "Memory from which sealed values are sent.",
            counters.spool_bytes);
  out.counter("transfer_spool_misses_total", "Sealed chunks that were copied, since it was full.",
              counters.spool_misses);
  out.gauge("transfer_dead_cards", "Cards that have no carrier, or reach no peer.",
            std::ranges::count(counters.cards, true, &transfer::CardCounters::is_dead));
  for (const transfer::CardCounters& card : counters.cards) {
    const service::Metrics::Labels labels{{"card", transfer::name_of_card(card.interface)}};
    out.gauge("transfer_card_up", "0 while a card has no carrier, or reaches no peer.",
              card.is_dead ? 0 : 1, labels);
    out.counter("transfer_card_sent_bytes_total", "Bytes of values sent by each card.",
                card.bytes_sent, labels);
    out.counter("transfer_card_received_bytes_total", "Bytes of values received by each card.",
                card.bytes_received, labels);
    out.counter("transfer_card_path_failures_total",
                "Times that a way to a peer failed, at this card or beyond it.", card.failures,
                labels);
  }
}

}  // namespace poolkv::owner
