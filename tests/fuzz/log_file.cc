// A master's log: the file, its records, and the commands in them.
#include "consensus/storage/log.h"
#include "consensus/storage/record_file.h"
#include "input.h"
#include "master/core/shard_state/shard_state.h"
#include "memory_file.h"

namespace poolkv::fuzz {

void run(Input& input) {
  Bytes file;
  uint64_t place = 0;
  while (!input.done()) {
    Bytes payload = input.message<consensus::LogItem>();
    auto item = decode<consensus::LogItem>(payload);
    if (auto* record = item ? std::get_if<consensus::LogRecord>(&*item) : nullptr) {
      record->entries.push_back({.data = input.message<master::ShardCommand>()});
      payload = encode(*item);
    }
    consensus::append_record(place++, payload, file);
    if (input.byte() == 255) {
      input.damage(file);
    }
  }

  const MemoryFile on_disk(file);
  const consensus::Path path = on_disk.path();
  consensus::RecordReader reader(*consensus::Folder::open(path.parent_path()) / path.filename());
  master::ShardState state;
  place = 0;
  while (const auto payload = reader.next(place++)) {
    (void)decode_each<consensus::LogItem>(*payload, [&](const consensus::LogItem& item) {
      const auto* record = std::get_if<consensus::LogRecord>(&item);
      for (const consensus::Entry& entry :
           record ? record->entries : std::vector<consensus::Entry>()) {
        (void)decode_each<master::ShardCommand>(entry.data, [&](auto& command) {
          master::for_each_single(
              command, [&](const auto& single) { state.apply(LogIndex{place}, single); });
        });
      }
    });
  }
}

}  // namespace poolkv::fuzz
