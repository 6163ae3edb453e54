#include "service/log_sink.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <algorithm>

#include "base/system.h"

namespace poolkv::service {
namespace {

TEST(LogSink, CountsWhatItDropsWhileNobodyReads) {
  constexpr size_t kLines = 5000;
  int ends[2];
  ASSERT_EQ(pipe(ends), 0);
  const Fd reader(ends[0]);
  const Fd writer(ends[1]);
  const Fd usual(dup(STDERR_FILENO));
  dup2(writer.get(), STDERR_FILENO);
  spdlog::logger logger("test", make_log_sink());
  for (size_t line = 0; line < kLines; ++line) {
    logger.info(std::string(1000, 'x'));
  }

  size_t written = 0;
  size_t dropped = 0;
  std::string line;
  std::string piece(4096, '\0');
  while (written + dropped < kLines) {
    const ssize_t count = read(reader.get(), piece.data(), piece.size());
    for (const char next : piece.substr(0, count)) {
      line += next;
      if (next == '\n') {
        const bool is_note = line.starts_with("dropped ");
        (is_note ? dropped : written) += is_note ? std::stoul(line.substr(8)) : 1;
        line.clear();
      }
    }
  }
  dup2(usual.get(), STDERR_FILENO);
  EXPECT_EQ(written + dropped, kLines);
  EXPECT_GT(dropped, kLines / 2);
}

}  // namespace
}  // namespace poolkv::service
