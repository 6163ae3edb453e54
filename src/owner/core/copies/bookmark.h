#pragma once

#include "owner/core/copies/copies.h"

namespace poolkv::owner {

// A read will want this copy later. That keeps what its lookup brought, the grant and the sources.
// Unlike a Hold it keeps no bytes, which may be dropped or evicted meanwhile.
class Bookmark {
 public:
  Bookmark(Copies& copies, WriteId value) : copies_(copies), value_(value) {
    copies_.add_bookmark(value_);
  }
  Bookmark(const Bookmark&) = delete;
  Bookmark& operator=(const Bookmark&) = delete;
  ~Bookmark() { copies_.remove_bookmark(value_); }

  // Empty if the copy has ended.
  Hold open() const { return copies_.find(value_); }

 private:
  Copies& copies_;
  WriteId value_;
};

}  // namespace poolkv::owner
