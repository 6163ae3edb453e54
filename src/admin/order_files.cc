#include "admin/order_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/system.h"

namespace poolkv::protocol {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryOrder, masters, owners)
}

namespace poolkv::admin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OrderFile, nonce, run, order, fleet)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AnswerFile, nonce, run, master, state, reason)

namespace {

constexpr const char* kOrderFile = "recover-order.json";
constexpr const char* kAnswerFile = "recover-answer.json";
constexpr Duration kFirstAnswerWithin = 5s;

template <class File>
std::optional<File> read_json(const std::filesystem::path& path) {
  std::ifstream stream(path);
  try {
    return stream ? std::optional(nlohmann::json::parse(stream).get<File>()) : std::nullopt;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

// The tool may run as root in the master's folder. So it follows no link, and lets all read.
Result<> write_json(const std::filesystem::path& path, const nlohmann::json& json) {
  const std::string text = json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  std::string draft = path.string() + ".XXXXXX";
  const Fd file(mkostemp(draft.data(), O_CLOEXEC));
  if (file && fchmod(file.get(), 0644) == 0 &&
      write(file.get(), text.data(), text.size()) == std::ssize(text) &&
      rename(draft.c_str(), path.c_str()) == 0) {
    return {};
  }
  Error error = errno_error("cannot write " + path.string());
  if (file) {
    unlink(draft.c_str());
  }
  return error;
}

Result<std::string> outcome_of(const AnswerFile& answer) {
  switch (answer.state) {
    case OrderState::kDone:
      return answer.master;
    case OrderState::kInvalid:
      return Error{ErrorCode::kInvalidArgument, answer.reason};
    case OrderState::kTaken:
      return Error{ErrorCode::kOutcomeUnknown, "the order holds, but " + answer.reason};
    default:
      return Error{ErrorCode::kRefused, answer.reason};
  }
}

// The latest answer to the order, once it `is_final` or the time is up.
std::optional<AnswerFile> await_answer(const std::filesystem::path& data_dir, uint64_t nonce,
                                       Duration patience, const auto& is_final) {
  const Time deadline = Clock::now() + patience;
  std::optional<AnswerFile> latest;
  while (!(latest && is_final(*latest)) && Clock::now() < deadline) {
    std::this_thread::sleep_for(kOrderFileInterval / 10);
    if (auto answer = read_json<AnswerFile>(data_dir / kAnswerFile);
        answer && answer->nonce == nonce) {
      latest = std::move(answer);
    }
  }
  return latest;
}

Result<std::string> hand_in(const std::filesystem::path& data_dir, OrderFile file,
                            Duration patience) {
  if (const Result<> written = write_json(data_dir / kOrderFile, file); !written) {
    return written.error();
  }
  const auto first = await_answer(data_dir, file.nonce, kFirstAnswerWithin,
                                  [](const AnswerFile&) { return true; });
  if (!first) {
    return Error{ErrorCode::kRefused,
                 "no master answers in " + data_dir.string() +
                     "; run this on a waiting master's host, with that master's --data-dir"};
  }
  file.run = first->run;
  if (const Result<> written = write_json(data_dir / kOrderFile, file); !written) {
    return written.error();
  }
  const auto is_final = [&](const AnswerFile& answer) {
    return answer.run != file.run ||
           (answer.state != OrderState::kPending && answer.state != OrderState::kTaken);
  };
  const AnswerFile last = await_answer(data_dir, file.nonce, patience, is_final).value_or(*first);
  if (last.run != file.run) {
    return Error{ErrorCode::kRefused,
                 last.master + " has restarted, which ends the order; run this again"};
  }
  return outcome_of(last);
}

}  // namespace

std::optional<OrderFile> read_order(const std::filesystem::path& data_dir) {
  return read_json<OrderFile>(data_dir / kOrderFile);
}

Result<> write_answer(const std::filesystem::path& data_dir, const AnswerFile& answer) {
  return write_json(data_dir / kAnswerFile, answer);
}

void remove_answer(const std::filesystem::path& data_dir) {
  unlink((data_dir / kAnswerFile).c_str());
}

Result<std::string> recover_through(const std::filesystem::path& data_dir,
                                    const protocol::RecoveryOrder& order, Duration patience,
                                    protocol::FleetId fleet) {
  Result<std::string> outcome =
      hand_in(data_dir, {.nonce = entropy(), .order = order, .fleet = fleet},
              std::max(patience, kFirstAnswerWithin));
  unlink((data_dir / kOrderFile).c_str());
  remove_answer(data_dir);
  return outcome;
}

}  // namespace poolkv::admin
