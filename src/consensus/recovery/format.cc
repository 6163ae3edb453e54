#include "consensus/recovery/format.h"

#include "base/format_mark.h"
#include "consensus/snapshot/snapshot.h"
#include "consensus/storage/log.h"

namespace poolkv::consensus {

void bootstrap_group(Disk& disk, GroupId group, const GroupPlacement& placement,
                     ByteSpan first_entry) {
  const Format format = format_of(first_entry);
  const Term term = kFoundation.term;
  const Membership members{.voters = placement.voters, .learners = placement.observers};
  disk.save(group,
            with_header({.term = term, .last = kFoundation, .membership = members}, format, {}));

  const Entry first{.id = {term, successor(kFoundation.index)},
                    .data = Bytes(first_entry.begin(), first_entry.end())};
  disk.append(encode_marked<LogItem>(LogRecord{.group = group,
                                               .term = term,
                                               .committed = first.id,
                                               .term_before_entries = term,
                                               .entries = {first}},
                                     format));
}

}  // namespace poolkv::consensus
