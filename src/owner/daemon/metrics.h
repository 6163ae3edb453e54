#pragma once

#include "owner/core/masters/master_traffic.h"
#include "owner/core/metadata/mirror_reads.h"
#include "owner/core/mirror/mirror.h"
#include "owner/core/read/direct_counts.h"
#include "pool/pool.h"
#include "protocol/fleet.h"
#include "service/metrics.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::owner {

// For each transfer::PullResult.
using PullCounts = std::array<uint64_t, 5>;

void add_metrics(const PullCounts& pulls, service::Metrics& out);
void add_metrics(const DirectCounts& counts, service::Metrics& out);
void add_metrics(const MasterTraffic& traffic, service::Metrics& out);
void add_metrics(const MirrorReads::Counts& counts, service::Metrics& out);
void add_metrics(const Mirror::Totals& totals, service::Metrics& out);
void add_metrics(const pool::Pool& pool, service::Metrics& out);
void add_metrics(const protocol::OwnerReport& report, service::Metrics& out);
void add_metrics(const std::vector<protocol::NamespaceStatus>& namespaces, service::Metrics& out);
void add_metrics(const transfer::TcpCounters& counters, service::Metrics& out);

}  // namespace poolkv::owner
