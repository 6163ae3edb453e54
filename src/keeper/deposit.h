#pragma once

#include <atomic>
#include <set>
#include <string>

#include "keeper/messages.h"

namespace poolkv::keeper {

// An owner's parcels, of which it keeps a keeper's copies up to date: one that is there at the
// start, or any that comes later. For one thread at a time. Only `open` waits.
//
// A keeper may lag, or be cut off and live on. So each gets a random receipt, which stands in
// memory that the parcels share for just as long as all changes have been sent to that keeper.
class Deposit {
 public:
  using Receipt = std::atomic<uint64_t>;

  // Takes over what the keeper at `path` holds, if one runs.
  static Result<Deposit> open(std::string path);

  const Parcels& parcels() const { return parcels_; }
  // Whether they are all that their last owner had. If so, `receipt` is kept true from now on.
  [[nodiscard]] bool resume(Receipt& receipt);
  // Drops all parcels. Nothing that is put later can be trusted without `start`.
  void clear();
  void start(Receipt& receipt);

  void put(ParcelId id, Parcel parcel);  // Any id but zero.
  void drop(ParcelId id);

  // Notices that the keeper has gone, looks for another, and sends what could not be sent.
  void tend();
  bool has_keeper() const { return socket_ && !is_keeper_leaving_; }
  const std::string& path() const { return path_; }

 private:
  explicit Deposit(std::string path) : path_(std::move(path)) {}

  Result<> await_keeper();
  bool connect();
  Result<> fetch();
  void send_all_again();
  void flush();
  bool send_next();

  std::string path_;
  Fd socket_;
  bool is_keeper_leaving_ = false;
  Parcels parcels_;
  Receipt* receipt_ = nullptr;
  uint64_t keepers_receipt_ = 0;
  bool owes_clear_ = false;
  std::set<ParcelId> changed_;  // Since they were last sent.
};

}  // namespace poolkv::keeper
