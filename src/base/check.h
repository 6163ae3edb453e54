#pragma once

namespace poolkv {

// For a process that is about to say why it ends: it then ends even if nobody reads that. A
// signal's handler may call it.
void limit_last_words();

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace poolkv

// An invariant, checked in every build: stopping costs time, going on could cost a right answer.
// Never for input from another process.
#define POOLKV_CHECK(condition) \
  ((condition) ? void() : ::poolkv::check_failed(#condition, __FILE__, __LINE__))
