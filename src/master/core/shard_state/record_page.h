#pragma once

#include <memory>
#include <span>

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
  static std::shared_ptr<RecordPage> make(std::span<const protocol::Record> records,
                                          const Ghosts& ghosts, uint64_t generation);
  RecordPage(const RecordPage&) = delete;
  RecordPage& operator=(const RecordPage&) = delete;

  uint64_t generation() const { return generation_; }
  Ghosts& ghosts() { return ghosts_; }
  const Ghosts& ghosts() const { return ghosts_; }
  std::span<const protocol::Record> records() const { return {slots(), size_}; }
  bool is_full() const { return size_ == capacity_; }

  const protocol::Record* find(const Digest& key) const;
  // Where `find` will look first. It reads only the tags.
  const protocol::Record* guess(const Digest& key) const;
  // Where the tags begin. It reads nothing.
  const void* front() const { return &size_; }

  // It must not be full. True if the key is new.
  bool put(const protocol::Record& record);
  bool erase(const Digest& key);

 private:
  RecordPage(const Ghosts& ghosts, uint64_t generation, uint32_t capacity)
      : ghosts_(ghosts), generation_(generation), capacity_(capacity) {}

  // The tags follow this object, and the records follow them.
  uint16_t* tags() const;
  protocol::Record* slots() const;
  size_t find_tag(const Digest& key, size_t from) const;
  size_t position_of(const Digest& key) const;

  Ghosts ghosts_;
  uint64_t generation_;
  uint32_t size_ = 0;
  uint32_t capacity_;
};

}  // namespace poolkv::master
