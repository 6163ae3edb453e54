// Client's calls that move no bytes. The others are in reads.cc and writes.cc.
#include <poolkv/client.h>

#include "client/errors.h"
#include "client/read/lookup.h"
#include "client/write/commits.h"

namespace poolkv {
namespace {

using namespace client;

// For at most one request's worth of valid keys.
void erase(Connection& connection, Keys keys, std::span<const size_t> indexes, Deadline& deadline,
           std::span<Result<>> results) {
  for (bool again = true; again;) {
    const Result<AttachmentGuard> guard = connection.acquire(deadline);
    again = false;
    if (guard) {
      Attachment& owner = **guard;
      protocol::Erase request;
      for (const size_t index : indexes) {
        request.keys.push_back(owner.digest(keys[index]));
      }
      if (std::optional<Call> call = owner.channel().start(std::move(request), deadline)) {
        await_outcomes(owner, *call, indexes, deadline, results);
        return;
      }
      again = owner.channel().is_closed();
    }
    for (const size_t index : indexes) {
      results[index] =
          guard ? no_answer_error(ErrorCode::kRefused, again) : as_refusal(guard.error());
    }
  }
}

Result<std::optional<Placement>> to_placement(protocol::Located located, const Digest& key,
                                              const Limits& limits) {
  using enum protocol::ReadStatus;
  if (located.status == kMissing) {
    return std::optional<Placement>();
  }
  if (located.status != kPresent && located.status != kDegraded) {
    return read_error(located.status, limits);
  }
  return std::optional(
      Placement{to_hex(key), located.size, located.pinned, std::move(located.owners)});
}

}  // namespace

Client::Client(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}

Result<Client> Client::connect(const std::string& socket_path, Timeout timeout) {
  return connect(socket_path, ConnectOptions{}, timeout);
}

Result<Client> Client::connect(const std::string& socket_path, const ConnectOptions& options,
                               Timeout timeout) {
  if (std::string fault = protocol::fault_of_namespace_name(options.namespace_name);
      !fault.empty()) {
    return Error{ErrorCode::kInvalidArgument, std::move(fault)};
  }
  if (socket_path.empty()) {
    return Error{ErrorCode::kInvalidArgument,
                 "the socket's path is empty; give the owner's --socket"};
  }
  Result<std::shared_ptr<Connection>> connection = Connection::open(socket_path, options, timeout);
  if (!connection) {
    return connection.error();
  }
  return Client(*std::move(connection));
}

Result<> Client::delete_(Key key, Timeout timeout) {
  return delete_many({&key, 1}, timeout).front();
}

std::vector<Result<>> Client::delete_many(Keys keys, Timeout timeout) {
  Deadline deadline(timeout);
  return deadline.run([&] {
    std::vector<Result<>> results;
    std::vector<size_t> valid;
    for (size_t i = 0; i < keys.size(); ++i) {
      if (results.emplace_back(check_key(keys[i]))) {
        valid.push_back(i);
      }
    }
    for (size_t first = 0; first < valid.size(); first += protocol::kMaxBatchKeys) {
      erase(*connection_, keys, batch_at(std::span(valid), first), deadline, results);
    }
    return results;
  });
}

Result<> Client::clear(Timeout timeout) {
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<> {
    while (true) {
      const Result<AttachmentGuard> guard = connection_->acquire(deadline);
      if (!guard) {
        return as_refusal(guard.error());
      }
      Channel& channel = (*guard)->channel();
      if (std::optional<Call> call = channel.start(protocol::Clear{}, deadline)) {
        const auto done = call->wait<protocol::NamespaceDone>(deadline);
        const Result<> result =
            done ? namespace_result(done->outcome)
                 : no_answer_error(ErrorCode::kOutcomeUnknown, channel.is_closed());
        return result ? result : as_refusal(result.error());
      }
      if (!channel.is_closed()) {
        return no_answer_error(ErrorCode::kRefused, /*connection_lost=*/false);
      }
    }
  });
}

const std::string& Client::namespace_name() const {
  return connection_->namespace_name();
}

Result<std::optional<Placement>> Client::where(Key key, Timeout timeout) {
  if (const Result<> valid = check_key(key); !valid) {
    return valid.error();
  }
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<std::optional<Placement>> {
    while (true) {
      const Result<AttachmentGuard> guard = connection_->acquire(deadline);
      if (!guard) {
        return guard.error();
      }
      Attachment& owner = **guard;
      const protocol::Locate request{.key = owner.digest(key)};
      if (auto located = owner.channel().ask<protocol::Located>(request, deadline)) {
        return to_placement(*std::move(located), request.key, owner.limits());
      }
      if (!owner.channel().is_closed()) {
        return no_answer_error(ErrorCode::kRetry, /*connection_lost=*/false);
      }
    }
  });
}

Result<std::string> Client::digest(Key key, Timeout timeout) {
  if (const Result<> valid = check_key(key); !valid) {
    return valid.error();
  }
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<std::string> {
    const Result<AttachmentGuard> owner = connection_->acquire(deadline);
    if (!owner) {
      return owner.error();
    }
    return to_hex((*owner)->digest(key));
  });
}

Result<Limits> Client::limits(Timeout timeout) {
  Deadline deadline(timeout);
  return deadline.run([&]() -> Result<Limits> {
    const Result<AttachmentGuard> owner = connection_->acquire(deadline);
    if (!owner) {
      return owner.error();
    }
    return (*owner)->limits();
  });
}

}  // namespace poolkv
