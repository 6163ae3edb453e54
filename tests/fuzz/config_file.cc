// A TOML file, and the sizes, times and addresses in it.
#include "service/config_file.h"

#include "input.h"
#include "memory_file.h"
#include "service/daemon.h"
#include "service/units.h"

namespace poolkv::fuzz {

void run(Input& input) {
  const ByteSpan text = input.take(SIZE_MAX);
  (void)service::read_config_file(MemoryFile(text).path());
  (void)service::parse_size(as_text(text));
  (void)service::parse_duration(as_text(text));
  (void)service::parse_masters({std::string(as_text(text))});
}

}  // namespace poolkv::fuzz
