#include "master/daemon/order_reader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <future>

#include "master/daemon/explanations.h"

namespace poolkv::master {
namespace {

// Nobody is excused who has not had the time to dial a master that has just started.
constexpr Duration kTimeToDial = 3s;
// Links and owners miss a master that has just stopped well within this.
constexpr Duration kTimeToMiss = 8s;

// An empty disk is of no fleet yet, so it cannot be of another.
Result<> check_fleet(protocol::FleetId meant, const protocol::MasterStatus& own) {
  if (meant == protocol::FleetId{} || own.fleet == protocol::FleetId{} || own.fleet == meant) {
    return {};
  }
  return Error{
      ErrorCode::kRefused,
      fmt::format("{} is of another fleet, {}; check --data-dir, and --fleet or $POOLKV_FLEET",
                  own.name, protocol::name_of(own.fleet))};
}

}  // namespace

using admin::OrderState;

OrderReader::OrderReader(const Options& options, net::EventLoop& loop, Server& server)
    : data_dir_(options.data_dir),
      loop_(loop),
      server_(server),
      answer_{.run = entropy() | 1, .master = options.daemon.name},
      thread_(std::bind_front(&OrderReader::run, this)) {}

void OrderReader::run(const std::stop_token& stop) {
  std::optional<admin::AnswerFile> written;
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(admin::kOrderFileInterval);
    const std::optional<admin::OrderFile> file = admin::read_order(data_dir_);
    if (!file) {
      if (std::exchange(written, std::nullopt)) {
        admin::remove_answer(data_dir_);
      }
      continue;
    }
    if (file->nonce != answer_.nonce) {
      answer_ = {file->nonce, answer_.run, answer_.master, OrderState::kPending,
                 "the master has not come to the order in time; run this again"};
      first_read_ = Clock::now();
    }
    if (file->run == answer_.run && Clock::now() >= started_ + kTimeToDial) {
      const auto task =
          std::make_shared<std::packaged_task<void()>>([&] { decide(*file, Clock::now()); });
      const std::future<void> decided = task->get_future();
      loop_.post([task] { (*task)(); });
      decided.wait();
    }
    if (written != answer_ && admin::write_answer(data_dir_, answer_)) {
      written = answer_;
    }
  }
}

void OrderReader::decide(const admin::OrderFile& file, Time now) {
  const protocol::RecoveryOrder& order = file.order;
  if (answer_.state == OrderState::kPending) {
    const Result<> is_meant = check_fleet(file.fleet, server_.master().status(now));
    if (const Result<> taken = is_meant ? server_.recover(order, now) : is_meant) {
      spdlog::warn("took an order to recover without the masters [{}] and the owners [{}]",
                   fmt::join(order.masters, ", "), fmt::join(order.owners, ", "));
      answer_.state = OrderState::kTaken;
    } else if (const auto& [code, reason] = taken.error(); code == ErrorCode::kInvalidArgument) {
      answer_.state = OrderState::kInvalid;
      answer_.reason = reason;
    } else {
      const bool may_pass = code == ErrorCode::kRetry && now < first_read_ + kTimeToMiss;
      answer_.state = may_pass ? OrderState::kPending : OrderState::kRefused;
      answer_.reason = reason;
    }
  }
  if (answer_.state == OrderState::kTaken) {
    const consensus::NodeStatus node = server_.node().status(now);
    answer_.state = node.waiting == 0 ? OrderState::kDone : OrderState::kTaken;
    answer_.reason = explain_wait(server_.master(), node, now).text;
  }
}

}  // namespace poolkv::master
