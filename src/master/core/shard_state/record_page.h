#pragma once

#include <memory>
#include <span>
#include <vector>

#include "protocol/value.h"

namespace poolkv::master {

// Some dozens of records, and a tag for each, so that a search reads the tags and then one record.
// All of it is one allocation: what a search costs is the pages of memory that it touches.
class RecordPage {
 public:
  // What is remembered of evicted keys: about two for each record.
  struct Ghosts {
    static constexpr size_t kCount = 128;

    std::array<uint16_t, kCount> tags{};
    std::array<protocol::LastUse, kCount> last_uses{};
  };

  // It has room for a few more than these.
  static std::unique_ptr<RecordPage> make(std::span<const protocol::Record> records,
                                          const Ghosts& ghosts);
  static void* operator new(size_t bytes, uint32_t capacity);
  static void operator delete(void* page) { ::operator delete(page); }
  RecordPage(const RecordPage&) = delete;
  RecordPage& operator=(const RecordPage&) = delete;

  Ghosts& ghosts() { return ghosts_; }
  const Ghosts& ghosts() const { return ghosts_; }
  std::span<const protocol::Record> records() const { return {slots(), size_}; }
  bool is_full() const { return size_ == capacity_; }
  bool is_oversized() const;
  // An erased record stays in its slot until another is put there.
  const protocol::Record& at(size_t slot) const { return slots()[slot]; }

  const protocol::Record* find(const Digest& key) const;
  size_t slot_of(const Digest& key) const;  // The first free one, if the key is not here.
  // Where `find` will look first. It reads only the tags.
  const protocol::Record* guess(const Digest& key) const;
  // Where the tags begin. It reads nothing.
  const void* front() const { return &size_; }

  // Each overwrites only that slot, which must be the key's.
  void put(size_t slot, const protocol::Record& record);
  void erase(size_t slot);

 private:
  RecordPage(const Ghosts& ghosts, uint32_t capacity) : ghosts_(ghosts), capacity_(capacity) {}

  // The tags follow this object, and the records follow them.
  uint16_t* tags() const;
  protocol::Record* slots() const;
  size_t find_tag(const Digest& key, size_t from) const;

  Ghosts ghosts_;
  uint32_t size_ = 0;
  uint32_t capacity_;
};

using RecordPages = std::vector<std::unique_ptr<RecordPage>>;

}  // namespace poolkv::master
