#include "binding/calls.h"

#include <algorithm>

#include "binding/copies.h"
#include "binding/memoryviews.h"
#include "binding/slot.h"
#include "binding/spare_buffers.h"
#include "client/errors.h"

namespace poolkv::python {
namespace {

using namespace nb::literals;

// Each of these adapts the client's methods of one shape.

template <auto method>
nb::object with_key(Calls& self, nb::handle key, Seconds seconds) {
  auto work = [key = to_key(key)](Client& client, Timeout timeout) {
    return (client.*method)(key, timeout);
  };
  return self.call(to_timeout(seconds), std::move(work));
}

template <auto method>
nb::object with_keys(Calls& self, nb::handle keys, Seconds seconds) {
  auto work = [list = KeyList(keys)](Client& client, Timeout timeout) {
    return (client.*method)(list.keys(), timeout);
  };
  return self.call(to_timeout(seconds), std::move(work));
}

template <auto method>
nb::object looking_up(Calls& self, nb::handle keys, Seconds seconds, bool exact) {
  auto work = [list = KeyList(keys), exact](Client& client, Timeout timeout) {
    return (client.*method)(list.keys(), timeout, {.exact = exact});
  };
  return self.call(to_timeout(seconds), std::move(work));
}

template <auto read>
nb::object with_copies(Calls& self, nb::handle keys, Seconds seconds) {
  auto work = [list = KeyList(keys)](Client& client, Timeout timeout) {
    return read(client, list.keys(), timeout);
  };
  return self.call(to_timeout(seconds), std::move(work));
}

// `instead` names the call that does the same and borrows nothing.
template <class Read>
nb::object with_buffers(Calls& self, nb::handle keys, nb::handle buffers, Seconds seconds,
                        const std::string& instead, Read read) {
  if (!self.may_borrow()) {
    raise_invalid(
        "a call that can be awaited cannot borrow your buffers; use `copies = await queue." +
        instead + "(keys)`, or poll a `store.queue(polled=True)`");
  }
  KeyList list(keys);
  Loans loans;
  auto lent = borrow_values<MutableByteSpan>(buffers, list, "buffers", loans);
  auto work = [list = std::move(list), lent = std::move(lent), read](Client& client,
                                                                     Timeout timeout) {
    return read(client, list.keys(), lent, timeout);
  };
  return self.call(to_timeout(seconds), std::move(work), std::move(loans));
}

nb::object restore_into(Calls& self, nb::handle keys, nb::handle buffers, Seconds seconds) {
  return with_buffers(
      self, keys, buffers, seconds, "restore_copies",
      [](Client& client, const auto&... all) { return client.restore_into(all...); });
}

nb::object get_many_into(Calls& self, nb::handle keys, nb::handle buffers, Seconds seconds) {
  return with_buffers(
      self, keys, buffers, seconds, "get_many_copies",
      [](Client& client, const auto&... all) { return client.get_many_into(all...); });
}

std::optional<BufferList<ByteSpan>> take_values(const Calls& self, nb::handle values,
                                                const KeyList& keys, const char* argument,
                                                Loans& loans, Timeout& timeout) {
  if (!self.may_borrow()) {
    return copy_values(values, keys, argument, loans, timeout);
  }
  return borrow_values<ByteSpan>(values, keys, argument, loans);
}

std::vector<Result<>> not_copied_in_time(const KeyList& list) {
  return std::vector<Result<>>(list.keys().size(), client::late_copy_error(ErrorCode::kRefused));
}

auto putting(const Calls& self, nb::handle keys, nb::handle values, PutOptions options,
             Loans& loans, Timeout& timeout) {
  KeyList list(keys);
  auto lent = take_values(self, values, list, "values", loans, timeout);
  return [list = std::move(list), lent = std::move(lent), options](Client& client, Timeout left) {
    return lent ? client.put_many_from(list.keys(), *lent, options, left)
                : not_copied_in_time(list);
  };
}

auto reserving(nb::handle keys, const std::vector<int64_t>& sizes, ReserveOptions options) {
  KeyList list(keys);
  list.check_count(sizes.size(), "sizes");
  if (std::ranges::any_of(sizes, [](int64_t size) { return size < 0; })) {
    raise_invalid("size must be 0 or more bytes");
  }
  std::vector<size_t> bytes(sizes.begin(), sizes.end());
  return
      [list = std::move(list), bytes = std::move(bytes), options](Client& client, Timeout timeout) {
        std::vector<Result<PySlot>> slots;
        for (Result<Slot>& slot : client.reserve_many(list.keys(), bytes, options, timeout)) {
          if (slot) {
            slots.emplace_back(PySlot({client, *std::move(slot)}));
          } else {
            slots.emplace_back(slot.error());
          }
        }
        return slots;
      };
}

// Makes a batch of one give its only result.
template <class Work>
auto single(Work batch) {
  return [batch = std::move(batch)](Client& client, Timeout timeout) {
    return std::move(batch(client, timeout).front());
  };
}

nb::object put(Calls& self, nb::handle key, nb::handle data, bool pin, bool if_absent,
               Seconds seconds) {
  Loans loans;
  Timeout timeout = to_timeout(seconds);
  auto work = single(
      putting(self, nb::make_tuple(key), nb::make_tuple(data), {pin, if_absent}, loans, timeout));
  return self.call(timeout, std::move(work), std::move(loans));
}

nb::object put_many(Calls& self, nb::handle keys, nb::handle values, bool pin, bool if_absent,
                    Seconds seconds) {
  Loans loans;
  Timeout timeout = to_timeout(seconds);
  auto work = putting(self, keys, values, {pin, if_absent}, loans, timeout);
  return self.call(timeout, std::move(work), std::move(loans));
}

nb::object save(Calls& self, nb::handle keys, nb::handle blocks, Seconds seconds,
                Seconds patience) {
  const SaveOptions options{patience ? std::optional(to_timeout(patience)) : std::nullopt};
  KeyList list(keys);
  Loans loans;
  Timeout timeout = to_timeout(seconds);
  auto lent = take_values(self, blocks, list, "blocks", loans, timeout);
  auto work = [list = std::move(list), lent = std::move(lent), options](Client& client,
                                                                        Timeout left) {
    return lent ? client.save_from(list.keys(), *lent, options, left) : not_copied_in_time(list);
  };
  return self.call(timeout, std::move(work), std::move(loans));
}

nb::object save_wait(Calls& self, Seconds seconds) {
  return self.call(to_timeout(seconds), [](Client& client, Timeout timeout) -> Result<double> {
    const Result<Timeout> wait = client.save_wait(timeout);
    return wait ? Result<double>(std::chrono::duration<double>(*wait).count()) : wait.error();
  });
}

nb::object reserve(Calls& self, nb::handle key, int64_t size, Seconds seconds, bool in_place) {
  return self.call(to_timeout(seconds), single(reserving(nb::make_tuple(key), {size}, {in_place})));
}

nb::object reserve_many(Calls& self, nb::handle keys, const std::vector<int64_t>& sizes,
                        Seconds seconds, bool in_place) {
  return self.call(to_timeout(seconds), reserving(keys, sizes, {in_place}));
}

nb::object commit_many(Calls& self, nb::handle slots, bool pin, bool if_absent, Seconds seconds) {
  // What can raise comes before the slots are taken.
  const Timeout timeout = to_timeout(seconds);
  self.client();
  auto work = [commit = Commit(slots, self.may_borrow()), pin, if_absent](Client& client,
                                                                          Timeout left) mutable {
    return commit.run(client, {pin, if_absent}, left);
  };
  return self.call(timeout, std::move(work));
}

nb::object limits(Calls& self, Seconds seconds) {
  return self.call(to_timeout(seconds),
                   [](Client& client, Timeout timeout) { return client.limits(timeout); });
}

nb::object chain_keys(Calls& self, nb::handle names, Seconds seconds) {
  return self.call(to_timeout(seconds), [list = KeyList(names)](Client& client, Timeout timeout) {
    return MadeKeys{client.chain_keys(list.keys(), timeout)};
  });
}

nb::object tagged_keys(Calls& self, nb::handle names, nb::handle tags, Seconds seconds) {
  auto work = [names = KeyList(names), tags = KeyList(tags)](Client& client, Timeout timeout) {
    return MadeKeys{client.tagged_keys(names.keys(), tags.keys(), timeout)};
  };
  return self.call(to_timeout(seconds), std::move(work));
}

void bind_single_keys(nb::class_<Calls>& calls) {
  // PutOptions in poolkv/types.h explains `pin` and `if_absent`, here and below.
  calls.def("put", &put, "key"_a, "data"_a, "pin"_a = false, "if_absent"_a = false,
            timeout_argument(),
            R"(Returns once the bytes are on R machines and their placement is committed.

A value with `pin` is never evicted. `if_absent` leaves a value that is there.)");
  calls.def("reserve", &reserve, "key"_a, "size"_a, timeout_argument(), nb::kw_only(),
            "in_place"_a = false,
            R"(A Slot of `size` bytes, to be filled and committed.

With `in_place` its buffer lies in the pool, and nothing is copied. Every device's write to it must
then have ended before it is committed or aborted.)");
  calls.def("get", &Calls::get, "key"_a, timeout_argument(),
            "A View of the key's value, or None if it has none.");
  calls.def("delete", &with_key<&Client::delete_>, "key"_a, timeout_argument(),
            "Returns once no get can find the key's value.");
  calls.def(
      "clear",
      [](Calls& self, Seconds seconds) {
        return self.call(to_timeout(seconds),
                         [](Client& client, Timeout timeout) { return client.clear(timeout); });
      },
      timeout_argument(), "Deletes every value of this namespace, pinned ones too.");
  calls.def_prop_ro("namespace", [](Calls& self) { return self.client().namespace_name(); });
  calls.def("where", &with_key<&Client::where>, "key"_a, timeout_argument(),
            "The Placement of the key's value, or None if it has none.");
  calls.def("digest", &with_key<&Client::digest>, "key"_a, timeout_argument(),
            "The name that `poolkv events` gives this key.");
}

void bind_chains(nb::class_<Calls>& calls) {
  calls.def("chain_keys", &chain_keys, "names"_a, timeout_argument(),
            R"(The keys to use for a chain, given the names of its blocks from the first on.

Runs of them lie in one shard, so a call asks few masters. It takes no message.)");
  calls.def("tagged_keys", &tagged_keys, "names"_a, "tags"_a, timeout_argument(),
            "As `chain_keys`, with a tag for each name. Keys with one tag lie in one shard.");
  calls.def("match", &looking_up<&Client::match>, "keys"_a, timeout_argument(), "exact"_a = true,
            R"(The length of the longest saved prefix of `keys`. Moves no bytes.

Unless `exact`, it ends at a block that is being evicted or replaced, as a restore does, and so
never waits for an owner that has failed.)");
  calls.def("restore", &with_keys<&Client::restore>, "keys"_a, timeout_argument(),
            "Views of the longest saved prefix, or as much as came in time and fits the budget.");
  calls.def("restore_into", &restore_into, "keys"_a, "buffers"_a, timeout_argument(),
            "Copies the longest saved prefix to `buffers`, and gives its blocks' sizes. It cannot "
            "be awaited.");
  calls.def("restore_copies", &with_copies<&restore_copies>, "keys"_a, timeout_argument(),
            "Copies of the longest saved prefix, or of as much as came in time.");
  for (const char* name : {"save", "save_from"}) {
    calls.def(name, &save, "keys"_a, "blocks"_a, timeout_argument(), nb::kw_only(),
              "patience"_a = nb::none(),
              R"(Puts a chain, each block if absent. None or an Error for each.

All are Refused at once if they would stand in line behind this host's other writes for more than
`patience` seconds, which by default is the timeout, or a sixteenth of it while this client restores.)");
  }
  calls.def("save_wait", &save_wait, timeout_argument(),
            "For how many seconds a save would stand in line now. It takes no message.");
}

void bind_routing(nb::class_<Calls>& calls) {
  calls.def("locate", &with_keys<&Client::locate>, "keys"_a, timeout_argument(),
            "By the owner's name, how many blocks of the saved prefix it holds saved copies of.");
  calls.def("prefetch", &with_keys<&Client::prefetch>, "keys"_a, timeout_argument(),
            R"(Has the saved prefix brought to this host, and does not wait for that.

Each block is kept until it is read or the timeout ends, for 30 s at most. An owner that is short of
room brings less.)");
  calls.def(
      "contains_locally", &with_keys<&Client::contains_locally>, "keys"_a, timeout_argument(),
      "Whether each key would be a local hit now. It takes no message, and counts as no use.");
}

void bind_batches(nb::class_<Calls>& calls) {
  calls.def("get_many", &with_keys<&Client::get_many>, "keys"_a, timeout_argument(),
            "A View, None or an Error for each key.");
  calls.def("get_many_into", &get_many_into, "keys"_a, "buffers"_a, timeout_argument(),
            "Copies values to `buffers`. The value's size, None or an Error for each key. It "
            "cannot be awaited.");
  calls.def("get_many_copies", &with_copies<&get_many_copies>, "keys"_a, timeout_argument(),
            "A Copy, None or an Error for each key.");
  calls.def("contains_many", &looking_up<&Client::contains_many>, "keys"_a, timeout_argument(),
            "exact"_a = true,
            "True, False or an Error for each key. Moves no bytes. See `match` for `exact`.");
  for (const char* name : {"put_many", "put_many_from"}) {
    calls.def(name, &put_many, "keys"_a, "values"_a, "pin"_a = false, "if_absent"_a = false,
              timeout_argument(), "Puts values at the same time. None or an Error for each key.");
  }
  calls.def("delete_many", &with_keys<&Client::delete_many>, "keys"_a, timeout_argument(),
            "None or an Error for each key.");
  calls.def("reserve_many", &reserve_many, "keys"_a, "sizes"_a, timeout_argument(), nb::kw_only(),
            "in_place"_a = false, "A Slot or an Error for each key. See `reserve` for `in_place`.");
  calls.def("commit_many", &commit_many, "slots"_a, "pin"_a = false, "if_absent"_a = false,
            timeout_argument(),
            "Commits slots as a chain; see Slot.commit. None or an Error for each.");
}

}  // namespace

nb::object Calls::get(nb::handle key, Seconds seconds) {
  return with_key<&Client::get>(*this, key, seconds);
}

Client& Calls::client() {
  if (!client_) {
    raise_invalid("this client or queue is closed; connect again");
  }
  end_unused_leases();  // They count against the budget.
  return *client_;
}

void bind_calls(nb::module_& module) {
  nb::class_<Calls> calls(module, "Calls", "The operations of a Client and of a Queue.");
  bind_single_keys(calls);
  bind_chains(calls);
  bind_routing(calls);
  bind_batches(calls);
  calls.def("limits", &limits, timeout_argument(), "The Limits of the cluster and of this owner.");
  calls.def(
      "close", &Calls::close,
      "Views, slots and copies stay valid. A Queue interrupts its calls, and waits for them.");
  bind_context_manager(calls, &Calls::close);
  module.def("tag_index", &tag_index, "index"_a,
             "Which block of a chain gives its name as the tag of block `index`.");
}

}  // namespace poolkv::python
