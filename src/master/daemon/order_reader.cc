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
          std::make_shared<std::packaged_task<void()>>([&] { decide(file->order, Clock::now()); });
      const std::future<void> decided = task->get_future();
      loop_.post([task] { (*task)(); });
      decided.wait();
    }
    if (written != answer_ && admin::write_answer(data_dir_, answer_)) {
      written = answer_;
    }
  }
}

void OrderReader::decide(const protocol::RecoveryOrder& order, Time now) {
  if (answer_.state == OrderState::kPending) {
    if (const Result<> taken = server_.recover(order, now)) {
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
