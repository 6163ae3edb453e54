// The poolkv client. A worker talks only to the owner on its own host, and reads and writes that
// owner's pool itself.
#pragma once

#include <poolkv/lease.h>
#include <poolkv/stream.h>
#include <poolkv/types.h>

#include <functional>
#include <memory>
#include <optional>

namespace poolkv {

namespace client {
class Connection;
class Deadline;
}  // namespace client

// Thread-safe, and survives a restart of its owner. Copies share one connection, which closes with
// the last of them. In a forked child every call fails, and the child can connect for itself.
//
// Batches may be of any length, and give a result for each key, in order. The writes of one batch
// are concurrent: of two to the same key, either may win.
//
// Nothing may write to a value's bytes until its put, save or commit has returned. They could be
// saved as a mix of old and new, which no copy can notice.
class POOLKV_API Client {
 public:
  static Result<Client> connect(const std::string& socket_path, Timeout timeout = kDefaultTimeout);
  static Result<Client> connect(const std::string& socket_path, const ConnectOptions& options,
                                Timeout timeout = kDefaultTimeout);
  const std::string& namespace_name() const;

  // Returns once the bytes are on R machines and their placement is committed.
  Result<> put(Key key, ByteSpan data, PutOptions options = {}, Timeout timeout = kDefaultTimeout);
  Result<Slot> reserve(Key key, size_t size, Timeout timeout = kDefaultTimeout);
  Result<Slot> reserve(Key key, size_t size, ReserveOptions options,
                       Timeout timeout = kDefaultTimeout);
  // Empty when the key has no value.
  Result<std::optional<View>> get(Key key, Timeout timeout = kDefaultTimeout);
  // A get that never waits. Empty unless it is a local hit, which says nothing about the key.
  std::optional<View> get_if_local(Key key);
  // Also empty if it would have to verify more bytes than that.
  std::optional<View> get_if_local(Key key, size_t most_to_verify);
  Result<> delete_(Key key, Timeout timeout = kDefaultTimeout);
  // Deletes every value of this namespace, pinned ones too, each at some moment of the call.
  Result<> clear(Timeout timeout = kDefaultTimeout);

  // The keys to use for a chain, given the names of its blocks from the first on. Runs of them lie
  // in one shard, so a call asks few masters. They are plain keys, each a name with an ending, and
  // the same for all clients of this fleet and namespace. It takes no message.
  Result<std::vector<std::string>> chain_keys(Keys names, Timeout timeout = kDefaultTimeout);
  // The same with a tag for each name, for part of a chain or for several keys to a block. Keys
  // with one tag lie in one shard, so give no tag to more than some hundreds. See `tag_index`.
  Result<std::vector<std::string>> tagged_keys(Keys names, Keys tags,
                                               Timeout timeout = kDefaultTimeout);

  // The length of the longest saved prefix. Moves no bytes. Unless it is exact, it gives as much
  // as it has found in time.
  Result<size_t> match(Keys keys, Timeout timeout = kDefaultTimeout, LookupOptions options = {});
  // That prefix, or as much of it as came in time and fits the budget. It ends at a block that is
  // being evicted or replaced.
  Result<std::vector<View>> restore(Keys keys, Timeout timeout = kDefaultTimeout);
  // The same block by block, and beyond the budget. The timeout is for the whole stream. The keys
  // are copied, and the first blocks are on their way when this returns.
  Result<Stream> restore_stream(Keys keys, Timeout timeout = kDefaultTimeout);
  // Puts a chain, each block if absent. A host that has too many saves waiting sheds it.
  std::vector<Result<>> save(Keys keys, std::span<const ByteSpan> blocks,
                             Timeout timeout = kDefaultTimeout);

  // For each owner that is not silent, how many blocks of the saved prefix it holds saved copies
  // of. The prefix is that of a `match` that is not exact.
  Result<BlockCounts> locate(Keys keys, Timeout timeout = kDefaultTimeout);
  // Has the saved prefix brought to this host, and does not wait for that. Each block is kept until
  // it is read or the timeout ends, for 30 s at most. An owner that is short of room brings less.
  Result<> prefetch(Keys keys, Timeout timeout = kDefaultTimeout);
  // Whether each key would be a local hit now. It takes no message, and counts as no use.
  Result<std::vector<bool>> contains_locally(Keys keys, Timeout timeout = kDefaultTimeout);

  // For how long a save would stand in line now. Ask before spending anything on its blocks: it
  // takes no message, and the timeout is only for finding an owner that has restarted.
  Result<Timeout> save_wait(Timeout timeout = kDefaultTimeout);

  std::vector<Result<std::optional<View>>> get_many(Keys keys, Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> put_many(Keys keys, std::span<const ByteSpan> values,
                                 PutOptions options = {}, Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> delete_many(Keys keys, Timeout timeout = kDefaultTimeout);
  // Whether each key has a value. Moves no bytes.
  std::vector<Result<bool>> contains_many(Keys keys, Timeout timeout = kDefaultTimeout,
                                          LookupOptions options = {});

  // A chain written through slots: reserve its blocks, fill them, and commit them in order.
  std::vector<Result<Slot>> reserve_many(Keys keys, std::span<const size_t> sizes,
                                         Timeout timeout = kDefaultTimeout);
  std::vector<Result<Slot>> reserve_many(Keys keys, std::span<const size_t> sizes,
                                         ReserveOptions options, Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> commit_many(std::span<Slot> slots, PutOptions options = {},
                                    Timeout timeout = kDefaultTimeout);

  // The same from and to the caller's own buffers, with one copy. The reads give each value's size,
  // and may cover more than the budget. A value that is larger than its buffers is an error, and so
  // is one that would overwrite another of the same call. Any part of the buffers that no size
  // covers may have been written to.
  std::vector<Result<>> put_many_from(Keys keys, std::span<const Gather> values,
                                      PutOptions options = {}, Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> save_from(Keys keys, std::span<const Gather> blocks,
                                  Timeout timeout = kDefaultTimeout);
  std::vector<Result<>> save_from(Keys keys, std::span<const Gather> blocks, SaveOptions options,
                                  Timeout timeout = kDefaultTimeout);
  std::vector<Result<std::optional<size_t>>> get_many_into(Keys keys,
                                                           std::span<const Scatter> buffers,
                                                           Timeout timeout = kDefaultTimeout);
  Result<std::vector<size_t>> restore_into(Keys keys, std::span<const Scatter> buffers,
                                           Timeout timeout = kDefaultTimeout);
  // The same for a caller that does not know the values' sizes.
  std::vector<Result<std::optional<size_t>>> get_many_into(Keys keys, const BuffersFor& buffers_for,
                                                           Timeout timeout = kDefaultTimeout);
  Result<std::vector<size_t>> restore_into(Keys keys, const BuffersFor& buffers_for,
                                           Timeout timeout = kDefaultTimeout);

  Result<std::optional<Placement>> where(Key key, Timeout timeout = kDefaultTimeout);
  // The name that `poolkv events` gives this key.
  Result<std::string> digest(Key key, Timeout timeout = kDefaultTimeout);
  Result<Limits> limits(Timeout timeout = kDefaultTimeout);

 private:
  explicit Client(std::shared_ptr<client::Connection> connection);

  std::shared_ptr<client::Connection> connection_;
};

// While this exists, a call on this thread asks `should_stop` every 50 ms, and after a signal that
// ends a wait. Once that says yes, the call ends as if its time had run out. If it throws, the call
// ends likewise, and then throws that instead of returning: so a write's outcome is unknown, and a
// stream gives no more. Several may be nested, and any of them ends the call.
class POOLKV_API Interruptible {
 public:
  explicit Interruptible(std::function<bool()> should_stop);
  Interruptible(const Interruptible&) = delete;
  Interruptible& operator=(const Interruptible&) = delete;
  ~Interruptible();

 private:
  friend class client::Deadline;

  std::function<bool()> should_stop_;
  const Interruptible* outer_;
};

}  // namespace poolkv
