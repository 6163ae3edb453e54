#include "keeper/deposit.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

#include "base/clock.h"
#include "base/codec.h"
#include "keeper/presence.h"
#include "pool/handover.h"

namespace poolkv::keeper {
namespace {

constexpr ParcelId kReceiptParcel{0};

// The kernel may be slow to take a killed predecessor apart, whose connection closes last.
constexpr int kMillisecondsForAnswer = 20'000;

int events_of(const Fd& socket, int milliseconds) {
  pollfd wanted{.fd = socket.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(poll(&wanted, 1, milliseconds)) == 1 ? wanted.revents : 0;
}

// Whoever has the parcels can read and change every value.
bool is_own_or_roots(const Fd& socket) {
  ucred peer{};
  socklen_t bytes = sizeof peer;
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &bytes) == 0 &&
         (peer.uid == 0 || peer.uid == geteuid());
}

}  // namespace

Result<Deposit> Deposit::open(std::string path) {
  Deposit deposit(std::move(path));
  if (const Result<> reached = deposit.await_keeper(); !reached) {
    return reached.error();
  }
  if (const Result<> fetched = deposit.has_keeper() ? deposit.fetch() : Result<>(); !fetched) {
    return fetched.error();
  }
  return deposit;
}

// An owner that started beside a keeper which it cannot reach would replace that keeper's pool.
Result<> Deposit::await_keeper() {
  const Time deadline = Clock::now() + kMillisecondsForAnswer * 1ms;
  for (bool has_said = false; !connect() && is_present(path_);) {
    if (Clock::now() >= deadline) {
      return Error{ErrorCode::kSystem,
                   "a keeper holds its lock on the folder, but does not listen at " + path_ +
                       ". Resume or kill that keeper, or give --keeper a path in another folder"};
    }
    if (!std::exchange(has_said, true)) {
      spdlog::warn("waiting for the keeper, which runs but does not listen at {}", path_);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

bool Deposit::connect() {
  const Result<pool::SocketAddress> address = pool::SocketAddress::of(path_);
  if (Fd socket = pool::make_socket();
      address && address->connect(socket) && is_own_or_roots(socket)) {
    socket_ = std::move(socket);
  }
  return has_keeper();
}

Result<> Deposit::fetch() {
  send(socket_, Verb::kFetch);  // If that fails, so does the next step.
  while (events_of(socket_, kMillisecondsForAnswer) != 0) {
    std::optional<Message> message = receive(socket_);
    if (!message && errno != EPIPE && errno != ECONNRESET) {
      return errno_error("cannot take the pool from the keeper at " + path_);
    }
    if (!message) {  // It has ended, and its pool with it.
      socket_ = {};
      parcels_.clear();
      return {};
    }
    if (message->verb == Verb::kEnd) {
      return {};
    }
    if (message->id == kReceiptParcel) {
      keepers_receipt_ = decode<uint64_t>(message->parcel.note).value_or(0);
    } else {
      parcels_[message->id] = std::move(message->parcel);
    }
  }
  return Error{ErrorCode::kSystem,
               "the keeper at " + path_ +
                   " does not answer: another owner has its pool, or it is paused. Stop that "
                   "owner, or give each its own --keeper"};
}

bool Deposit::resume(Receipt& receipt) {
  if (keepers_receipt_ == 0 || receipt != keepers_receipt_) {
    return false;
  }
  receipt_ = &receipt;
  return true;
}

void Deposit::clear() {
  if (receipt_ != nullptr) {
    *std::exchange(receipt_, nullptr) = 0;
  }
  parcels_.clear();
  send_all_again();
}

void Deposit::start(Receipt& receipt) {
  receipt_ = &receipt;
  changed_.insert(kReceiptParcel);
  flush();
}

void Deposit::put(ParcelId id, Parcel parcel) {
  parcels_[id] = std::move(parcel);
  changed_.insert(id);
  flush();
}

void Deposit::drop(ParcelId id) {
  parcels_.erase(id);
  changed_.insert(id);
  flush();
}

void Deposit::tend() {
  const int events = events_of(socket_, 0);
  is_keeper_leaving_ = events == POLLIN;
  if (is_keeper_leaving_) {
    send(socket_, Verb::kClear);
  } else if (events != 0) {
    socket_ = {};
  }
  if (!socket_ && connect()) {
    send_all_again();
  }
  flush();
}

void Deposit::send_all_again() {
  keepers_receipt_ = entropy() | 1;
  owes_clear_ = true;
  changed_.clear();
  if (receipt_ != nullptr) {  // A keeper lingers for any parcel.
    changed_.insert(kReceiptParcel);
  }
  for (const auto& [id, parcel] : parcels_) {
    changed_.insert(id);
  }
  flush();
}

void Deposit::flush() {
  if (!has_keeper()) {
    changed_.clear();
  }
  while (has_keeper() && send_next()) {
  }
  if (receipt_ != nullptr) {
    *receipt_ = has_keeper() && changed_.empty() ? keepers_receipt_ : 0;
  }
}

bool Deposit::send_next() {
  if (owes_clear_) {
    owes_clear_ = !send(socket_, Verb::kClear);
    return !owes_clear_;
  }
  if (changed_.empty()) {
    return false;
  }
  const ParcelId id = *changed_.begin();
  bool is_sent = false;
  if (id == kReceiptParcel) {
    is_sent = send(socket_, Verb::kPut, id, {encode(keepers_receipt_)});
  } else if (parcels_.contains(id)) {
    is_sent = send(socket_, Verb::kPut, id, parcels_.at(id));
  } else {
    is_sent = send(socket_, Verb::kDrop, id);
  }
  return is_sent && changed_.erase(id) > 0;
}

}  // namespace poolkv::keeper
