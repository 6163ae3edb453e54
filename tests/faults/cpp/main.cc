// A worker process on the public C++ client. `python -m faults work` starts it, with its plan.
#include <csignal>
#include <thread>

#include "every_call.h"

namespace faults {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, socket, log, seed, threads, pause, seconds, raced, bulky,
                                   wide, fickle, largest)

namespace {

using Seconds = std::chrono::duration<double>;
constexpr std::chrono::nanoseconds kHeartbeat = std::chrono::milliseconds(100);

std::atomic<bool> stopping = false;

// A worker may start while its owner is down.
poolkv::Client connect(const std::string& socket) {
  for (;; std::this_thread::sleep_for(kHeartbeat)) {
    if (auto client = poolkv::Client::connect(socket)) {
      return *client;
    }
  }
}

void work(const Plan& plan) {
  Log log(plan.log);
  const poolkv::Client client = connect(plan.socket);
  std::signal(SIGTERM, [](int /*signal*/) { stopping = true; });

  std::atomic<size_t> running = plan.threads;
  std::vector<std::jthread> threads;
  const int64_t began = now_ns();
  for (size_t index = 0; index < plan.threads; ++index) {
    threads.emplace_back([&, index] {
      EveryCall load(plan, client, log, std::hash<std::string>()(plan.seed) + index);
      for (; !stopping; std::this_thread::sleep_for(Seconds(plan.pause))) {
        load.step();
      }
      --running;
    });
  }
  log.write("started", {{"threads", plan.threads}});

  // A call cannot keep its timeout while its process is stopped, so such times are written down.
  for (int64_t awake = began; running > 0;) {
    std::this_thread::sleep_for(kHeartbeat);
    const int64_t asleep = std::exchange(awake, now_ns());
    if (awake - asleep > 3 * kHeartbeat.count()) {
      log.write("stalled", {{"since", asleep}});
    }
    if (std::chrono::nanoseconds(awake - began) > Seconds(plan.seconds)) {
      stopping = true;
    }
  }
}

}  // namespace
}  // namespace faults

int main(int count, char** arguments) {
  faults::work(faults::Json::parse(count == 2 ? arguments[1] : "").get<faults::Plan>());
}
