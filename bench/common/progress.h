#pragma once

#include <string>

namespace poolkv::bench {

// A progress bar on standard error. Where that is not a terminal, a line for each tenth.
class Progress {
 public:
  explicit Progress(std::string title);
  Progress(const Progress&) = delete;
  ~Progress();

  void show(double fraction, const std::string& note);

 private:
  std::string title_;
  bool on_terminal_;
  int tenths_shown_ = -1;
};

}  // namespace poolkv::bench
