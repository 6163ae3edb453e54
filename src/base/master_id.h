// A master is a disk. Its id is made when the disk is first written, and an empty disk is a new
// master. The high half of the id stands for the master's name, which says where to find it and
// whom it succeeds. The low half tells the disks of one name apart.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"

namespace poolkv {

// Founders are formatted one by one, so each must be able to work out the others' ids.
MasterId founder_id(std::string_view name);
// Keeps the place of a master that has been added, until its disk is found. No disk has it.
MasterId vacant_id(std::string_view name);
// For an empty disk.
MasterId new_disk_id(std::string_view name, uint64_t random);

// What a disk is called where its master's name is not known.
std::string label_of(MasterId disk);
// Some id of the name that an operator means by a name or by such a label.
MasterId id_called(std::string_view name_or_label);

constexpr bool have_same_name(MasterId one, MasterId other) {
  return raw(one) >> 32 == raw(other) >> 32;
}

}  // namespace poolkv
