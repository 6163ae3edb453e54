#include "bench/remote/testbed.h"

#include <algorithm>

#include "bench/common/payload.h"

namespace poolkv::bench {
namespace {

constexpr uint64_t kBytesPerSave = 32 * kMiB;
constexpr size_t kMostVainTurns = 1000;
constexpr auto kLongestRestore = 60s;

Error came_back_short() {
  return {ErrorCode::kRetry, "a restore came back short"};
}

Result<std::vector<View>> read(Client& reader, Keys keys) {
  if (keys.size() > 1) {
    return reader.restore(keys);
  }
  Result<std::optional<View>> view = reader.get(keys[0]);
  if (!view) {
    return view.error();
  }
  std::vector<View> views;
  if (*view) {
    views.push_back(std::move(**view));
  }
  return views;
}

}  // namespace

std::vector<Key> keys_of(Blocks blocks) {
  std::vector<Key> keys;
  for (const StockedBlock& block : blocks) {
    keys.emplace_back(block.key);
  }
  return keys;
}

Result<std::vector<Client>> connect_to_all(const local::Cluster& cluster) {
  std::vector<Client> clients;
  for (const local::Node& owner : cluster.owners) {
    Result<Client> client = Client::connect(owner.socket);
    if (!client) {
      return client.error();
    }
    clients.push_back(*std::move(client));
  }
  return clients;
}

Result<std::vector<StockedBlock>> Testbed::save(size_t host, size_t count, uint64_t size,
                                                PutOptions options) {
  std::vector<StockedBlock> blocks;
  while (blocks.size() < count) {
    const uint64_t stamp = entropy();
    blocks.push_back({"block-" + std::to_string(stamp), stamp, size});
  }
  std::vector<Slot> slots;
  for (auto& slot : clients_[host].reserve_many(keys_of(blocks), std::vector(count, size))) {
    if (!slot) {
      return slot.error();
    }
    fill_payload(slot->buffer(), blocks[slots.size()].stamp);
    slots.push_back(*std::move(slot));
  }
  for (const Result<>& saved : clients_[host].commit_many(slots, options)) {
    if (!saved) {
      return saved.error();
    }
  }
  return blocks;
}

Result<std::vector<StockedBlock>> Testbed::stock(size_t count, uint64_t size) {
  std::vector<StockedBlock> kept;
  for (size_t turn = 0, vain_turns = 0; kept.size() < count; ++turn) {
    if (++vain_turns > kMostVainTurns) {
      return Error{ErrorCode::kRetry, "every new block gets a copy on the reader's host"};
    }
    const size_t host = 1 + turn % (clients_.size() - 1);
    const size_t batch = std::clamp<size_t>(kBytesPerSave / size, 1, 8);
    Result<std::vector<StockedBlock>> blocks = save(host, batch, size, {.pin = true});
    if (!blocks) {
      return blocks.error();
    }
    for (StockedBlock& block : *blocks) {
      const auto placement = clients_[host].where(block.key);
      if (!placement || !*placement) {
        return Error{ErrorCode::kRetry, "a value that was just saved cannot be located"};
      }
      block.owners = (*placement)->owners;
      if (kept.size() < count &&
          std::ranges::count(block.owners, cluster_.owners[kReaderHost].name) == 0) {
        kept.push_back(std::move(block));
        vain_turns = 0;
      } else {
        remove({&block, 1});
      }
    }
  }
  return kept;
}

void Testbed::remove(Blocks blocks) {
  clients_.back().delete_many(keys_of(blocks));
}

Result<Testbed::Restored> Testbed::restore(Client& reader, Blocks blocks) {
  const std::vector<Key> keys = keys_of(blocks);
  const Time start = Clock::now();
  const Result<std::vector<View>> views = read(reader, keys);
  Restored restored{Clock::now() - start};
  if (!views) {
    return views.error();
  }
  if (views->size() < blocks.size()) {
    return came_back_short();
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    const ByteSpan bytes = (*views)[index].bytes();
    wrong_answers_ += bytes.size() != blocks[index].size || !is_payload(bytes, blocks[index].stamp);
    restored.remote_bytes += (*views)[index].was_local() ? 0 : bytes.size();
  }
  return restored;
}

Result<Duration> Testbed::restore_unseen(Blocks blocks) {
  const Result<Restored> restored = restore(clients_[kReaderHost], blocks);
  if (!restored) {
    return restored.error();
  }
  if (restored->remote_bytes != blocks.size() * blocks[0].size) {
    return Error{ErrorCode::kRetry, "a block that should have been remote was a local hit"};
  }
  return restored->wait;
}

Result<> Testbed::match(Blocks blocks) {
  const Result<size_t> length = clients_[kReaderHost].match(keys_of(blocks));
  if (!length || *length < blocks.size()) {
    return length ? came_back_short() : length.error();
  }
  return {};
}

Result<Duration> Testbed::restore_into(Blocks blocks, MutableByteSpan room, size_t host) {
  const std::vector<Key> keys = keys_of(blocks);
  std::vector<Scatter> buffers;
  for (const StockedBlock& block : blocks) {
    buffers.push_back({room.subspan(buffers.size() * block.size, block.size)});
  }
  const Time start = Clock::now();
  const Result<std::vector<size_t>> sizes =
      clients_[host].restore_into(keys, buffers, kLongestRestore);
  const Duration wait = Clock::now() - start;
  if (!sizes || sizes->size() < blocks.size()) {
    return sizes ? came_back_short() : sizes.error();
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    wrong_answers_ += (*sizes)[index] != blocks[index].size ||
                      !is_payload(buffers[index][0], blocks[index].stamp);
  }
  return wait;
}

Result<Duration> Testbed::save_from(ByteSpan value) {
  const std::string key = "saved-" + std::to_string(claimed_stamp(value));
  const Time start = Clock::now();
  const Result<> saved =
      clients_[kReaderHost].save_from(std::array{Key(key)}, std::array{Gather{value}})[0];
  return saved ? Result<Duration>(Clock::now() - start) : saved.error();
}

Result<Testbed::Streamed> Testbed::restore_stream(Blocks blocks) {
  const std::vector<Key> keys = keys_of(blocks);
  std::vector<View> views;
  Streamed streamed;
  const Time start = Clock::now();
  Result<Stream> stream = clients_[kReaderHost].restore_stream(keys);
  while (views.size() < blocks.size()) {
    Result<std::optional<View>> view = stream ? stream->next() : stream.error();
    if (!view || !*view) {
      return view ? came_back_short() : view.error();
    }
    streamed.last = Clock::now() - start;
    streamed.first = views.empty() ? streamed.last : streamed.first;
    views.push_back(**std::move(view));
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    const ByteSpan bytes = views[index].bytes();
    wrong_answers_ += bytes.size() != blocks[index].size || !is_payload(bytes, blocks[index].stamp);
  }
  return streamed;
}

}  // namespace poolkv::bench
