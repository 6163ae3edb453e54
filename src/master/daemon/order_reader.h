#pragma once

#include <thread>

#include "admin/order_files.h"
#include "master/daemon/server.h"

namespace poolkv::master {

// Takes orders to recover from the data folder. It has its own thread, since that disk may stall.
class OrderReader {
 public:
  OrderReader(const Options& options, net::EventLoop& loop, Server& server);

 private:
  void run(const std::stop_token& stop);
  void decide(const admin::OrderFile& file, Time now);  // On the loop's thread.

  const std::filesystem::path data_dir_;
  net::EventLoop& loop_;
  Server& server_;
  const Time started_ = Clock::now();
  admin::AnswerFile answer_;
  Time first_read_;  // Of the order that it answers.
  std::jthread thread_;
};

}  // namespace poolkv::master
