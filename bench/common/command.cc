#include "bench/common/command.h"

namespace poolkv::bench {

std::map<std::string, CommandEntry>& registry() {
  static std::map<std::string, CommandEntry> entries;
  return entries;
}

}  // namespace poolkv::bench
