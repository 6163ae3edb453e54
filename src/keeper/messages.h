// Between an owner and its keeper. The keeper knows nothing of pools: it holds numbered parcels of
// open files. It outlives many releases, so nothing here may ever change.
//
// It serves one connection at a time, and the next only once that has closed. An owner sends kPut,
// kDrop and kClear, which get no answer, and kFetch, which gets a kPut for each parcel and a kEnd.
// A keeper that wants to stop shuts down its half of the connection, and the owner sends kClear.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/system.h"

namespace poolkv::keeper {

// Where an owner looks for its keeper, unless it is told.
inline std::string socket_beside(const std::string& workers_socket) {
  return workers_socket + ".keeper";
}

enum class ParcelId : uint64_t {};

struct Parcel {
  Bytes note;
  std::vector<Fd> files;
};

using Parcels = std::map<ParcelId, Parcel>;

enum class Verb : uint8_t { kPut, kDrop, kClear, kFetch, kEnd };

struct Message {
  Verb verb{};
  ParcelId id{};
  Parcel parcel;
};

// Neither waits. They leave the reason for a failure in errno, and a closed socket is EPIPE.
bool send(const Fd& socket, Verb verb, ParcelId id = {}, const Parcel& parcel = {});
// A message that has lost any of its files is a failure.
std::optional<Message> receive(const Fd& socket);

}  // namespace poolkv::keeper
