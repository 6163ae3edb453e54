// How an order to recover reaches a master: through two files in its data folder. Whoever can write
// there could as well replace the disk, so the order gives nobody more power than they had.
//
// The tool writes the order, and the master answers with the number that it drew for this run. It
// obeys only once the order has that number too, so one that is left behind, or comes back with a
// backup, does nothing.
#pragma once

#include <poolkv/result.h>

#include <filesystem>
#include <optional>

#include "protocol/fleet.h"
#include "protocol/recovery.h"

namespace poolkv::admin {

inline constexpr Duration kOrderFileInterval = 250ms;  // How often a master looks.

struct OrderFile {
  uint64_t nonce = 0;
  uint64_t run = 0;
  protocol::RecoveryOrder order;
  protocol::FleetId fleet{};  // A master of another refuses it. Zero if any will do.
};

enum class OrderState : uint8_t {
  kPending,  // Not taken yet, but it may be.
  kInvalid,
  kRefused,
  kTaken,  // The roll call still waits.
  kDone,
};

struct AnswerFile {
  uint64_t nonce = 0;
  uint64_t run = 0;
  std::string master;
  OrderState state = OrderState::kPending;
  std::string reason;

  friend bool operator==(const AnswerFile&, const AnswerFile&) = default;
};

// The master's side.
std::optional<OrderFile> read_order(const std::filesystem::path& data_dir);
Result<> write_answer(const std::filesystem::path& data_dir, const AnswerFile& answer);
void remove_answer(const std::filesystem::path& data_dir);

// The tool's side. Returns the master's name, once that one waits for nobody.
Result<std::string> recover_through(const std::filesystem::path& data_dir,
                                    const protocol::RecoveryOrder& order, Duration patience,
                                    protocol::FleetId fleet = {});

}  // namespace poolkv::admin
