#include "owner/ipc/worker.h"

#include "base/format_mark.h"
#include "pool/handover.h"

namespace poolkv::owner {
namespace {

size_t batch_size(const protocol::WorkerRequest& request) {
  const auto size = [](const auto& any) -> size_t {
    if constexpr (requires { any.keys; }) {
      return any.keys.size();
    } else if constexpr (requires { any.slots; }) {
      return any.slots.size();
    } else if constexpr (requires { any.sizes; }) {
      return any.sizes.size();
    } else if constexpr (requires { any.requests; }) {
      return any.requests.size();
    } else if constexpr (requires { any.links; }) {
      return any.links.size();
    } else {
      return 1;
    }
  };
  return std::visit(size, request);
}

}  // namespace

Result<std::shared_ptr<Worker>> welcome(WorkerId id, LocalPeer peer, const Fd& socket,
                                        pool::Pool& pool, const protocol::Settings& settings,
                                        Duration spin, GatewayEvents& events) {
  using namespace pool;
  const uint32_t slots = slot_limit(pool.size());
  auto leases = share_memory("poolkv-leases", LeaseTable::bytes_for(slots), Writers::kAnyone);
  auto mailboxes = share_memory("poolkv-mailboxes", Mailboxes::bytes(), Writers::kAnyone);
  if (!leases || !mailboxes) {
    return leases ? mailboxes.error() : leases.error();
  }
  const auto table = std::make_shared<LeaseTable>(std::move(leases->mapping), slots);
  std::shared_ptr<Worker> worker(new Worker{id, std::move(peer), table,
                                            MappingWatch(std::move(leases->file), *table),
                                            Mailboxes(std::move(mailboxes->mapping))});
  worker->leases->covered_mailboxes() = worker->mailboxes_charged;
  pool.add_worker(id, worker->leases);
  if (const Result<> added = events.on_worker_added(id, worker->peer, worker->mapping.file());
      !added) {
    pool.remove_worker(id);
    return added.error();
  }

  const Fd locked = worker->mapping.open_for_worker();
  std::vector<const Fd*> files = {&pool.index_file(), locked ? &locked : &worker->mapping.file(),
                                  &mailboxes->file};
  for (const SharedMemory& segment : pool.segments()) {
    files.push_back(&segment.file);
  }
  files.push_back(&pool.annex_file());
  const Handshake handshake{.pool_bytes = pool.size(),
                            .settings = settings,
                            .clock_offset = clock_offset(),
                            .sent_at = Clock::now(),
                            .spin = spin};
  if (!send_message(socket, encode(handshake)) || !send_files(socket, files)) {
    const Error error = errno_error("cannot hand the pool over");
    pool.remove_worker(id);
    events.on_worker_removed(id);
    return error;
  }
  return worker;
}

std::optional<uint32_t> mailbox_for(const protocol::WorkerRequest& request) {
  const auto mailbox = [](const auto& any) -> std::optional<uint32_t> {
    if constexpr (requires { any.id; }) {
      return pool::mailbox_of(any.id);
    } else {
      return std::nullopt;
    }
  };
  return std::visit(mailbox, request);
}

std::optional<Format> format_named_by(ByteSpan message) {
  const auto [format, rest] = split_mark(message);
  return rest.empty() && common_format({}, {format, format}) ? std::optional(format) : std::nullopt;
}

std::optional<protocol::WorkerRequest> parse_request(ByteSpan message, Format format) {
  auto request = decode<protocol::WorkerRequest>(message, format);
  if (request && batch_size(*request) > protocol::kMaxBatchKeys) {
    request.reset();
  }
  return request;
}

}  // namespace poolkv::owner
