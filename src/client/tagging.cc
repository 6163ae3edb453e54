// Client's calls that make keys.
#include <poolkv/client.h>

#include "client/attach/connection.h"
#include "client/errors.h"

namespace poolkv {
namespace {

static_assert(kMaxNameBytes + kLongestTagEnding <= kMaxKeyBytes);

Result<> check_names(Keys names, Keys tags) {
  using std::to_string;
  if (names.size() != tags.size()) {
    return Error{ErrorCode::kInvalidArgument, "there are " + to_string(names.size()) +
                                                  " names but " + to_string(tags.size()) +
                                                  " tags; give one for each name"};
  }
  for (const Key name : names) {
    if (name.empty() || name.size() > kMaxNameBytes) {
      return Error{ErrorCode::kInvalidArgument,
                   "a name must have 1 to " + to_string(kMaxNameBytes) +
                       " bytes, and this one has " + to_string(name.size())};
    }
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> Client::chain_keys(Keys names, Timeout timeout) {
  std::vector<Key> tags(names.size());
  for (size_t index = 0; index < names.size(); ++index) {
    tags[index] = names[tag_index(index)];
  }
  return tagged_keys(names, tags, timeout);
}

Result<std::vector<std::string>> Client::tagged_keys(Keys names, Keys tags, Timeout timeout) {
  if (const Result<> valid = check_names(names, tags); !valid) {
    return valid.error();
  }
  client::Deadline deadline(timeout);
  return deadline.run([&]() -> Result<std::vector<std::string>> {
    const Result<client::AttachmentGuard> owner = connection_->acquire(deadline);
    if (!owner) {
      return owner.error();
    }
    std::vector<std::string> keys;
    keys.reserve(names.size());
    for (size_t index = 0; index < names.size(); ++index) {
      keys.push_back((*owner)->tagged_key(names[index], tags[index]));
    }
    return keys;
  });
}

}  // namespace poolkv
