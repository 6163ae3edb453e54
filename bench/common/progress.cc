#include "bench/common/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace poolkv::bench {
namespace {

constexpr size_t kWidth = 20;
constexpr const char* kClearLine = "\r\x1b[K";

}  // namespace

Progress::Progress(std::string title)
    : title_(std::move(title)), on_terminal_(isatty(STDERR_FILENO) == 1) {}

Progress::~Progress() {
  if (on_terminal_) {
    fmt::print(stderr, "{}", kClearLine);
  }
}

void Progress::show(double fraction, const std::string& note) {
  fraction = std::clamp(fraction, 0.0, 1.0);
  const std::string bar(static_cast<size_t>(fraction * kWidth), '#');
  const std::string line =
      fmt::format("{} [{:.<{}}] {:3.0f}%  {}", title_, bar, kWidth, fraction * 100, note);
  const int tenths = static_cast<int>(fraction * 10);
  if (on_terminal_) {
    fmt::print(stderr, "{}{}", kClearLine, line);
  } else if (tenths > tenths_shown_) {
    fmt::print(stderr, "{}\n", line);
    tenths_shown_ = tenths;
  }
}

}  // namespace poolkv::bench
