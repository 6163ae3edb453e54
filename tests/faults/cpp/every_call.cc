#include "every_call.h"

#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <thread>
#include <tuple>

namespace faults {
namespace {

using poolkv::ByteSpan;
using poolkv::Client;
using poolkv::Key;
using poolkv::PutOptions;
using poolkv::Result;
using poolkv::Slot;
using poolkv::Timeout;
using poolkv::View;
using namespace std::chrono_literals;

constexpr size_t kKeysInOneRequest = 1024;

std::string word(std::monostate /*done*/) {
  return "ok";
}
std::string word(bool is_there) {
  return is_there ? "present" : "absent";
}
std::string word(const poolkv::Placement& /*placement*/) {
  return "present";
}
std::string word(const View& view) {
  return name_of(view.bytes());
}

template <class T>
std::string word(const std::optional<T>& found) {
  return found ? word(*found) : "absent";
}

template <class T>
std::string word(const Result<T>& result) {
  return result ? word(*result) : word_for(result.error());
}

constexpr auto kOneWord = [](const auto& result) { return Words{word(result)}; };
constexpr auto kWordForEach = [](const auto& results) {
  Words words;
  for (const auto& result : results) {
    words.push_back(word(result));
  }
  return words;
};

std::vector<ByteSpan> spans(std::span<const Bytes> values) {
  return {values.begin(), values.end()};
}

std::vector<size_t> sizes_of(std::span<const Bytes> values) {
  std::vector<size_t> sizes;
  std::ranges::transform(values, std::back_inserter(sizes), &Bytes::size);
  return sizes;
}

void await_ticket(poolkv::Queue& queue, poolkv::Ticket ticket) {
  for (std::vector<poolkv::Ticket> done; done != std::vector{ticket}; done = queue.drain()) {
    pollfd readable{.fd = queue.fd(), .events = POLLIN, .revents = 0};
    poll(&readable, 1, -1);
  }
}

}  // namespace

EveryCall::EveryCall(const Plan& plan, Client client, Log& log, uint64_t seed)
    : plan_(plan), client_(std::move(client)), log_(log), random_(seed) {}

template <class Call>
auto EveryCall::make(Call call) {
  if (chance(0.5)) {
    const int64_t stop_at = now_ns() + (chance(0.2) ? moment() : 1h).count();
    const poolkv::Interruptible interruptible([stop_at] { return now_ns() > stop_at; });
    return call(timeout_);
  }
  if (!queue_) {
    queue_ = *poolkv::Queue::open(between(random_, 1, 4));
  }
  auto pending = queue_->submit(timeout_, call);
  if (chance(0.3)) {
    std::this_thread::sleep_for(moment());
    if (chance(0.5)) {
      queue_->interrupt(pending.ticket);
      std::ranges::for_each(reused_, &Buffers::scribble);
      are_taken_back_ = true;
    } else {
      queue_.reset();
    }
  }
  if (queue_) {
    await_ticket(*queue_, pending.ticket);
  }
  log_.expect(pending.result.wait_for(0s) == std::future_status::ready, "held bytes",
              "a queue let go of a call that was still running");
  return pending.result.get();
}

template <class Call, class Describe>
auto EveryCall::record(const char* op, const Batch& keys, Json fields, Call call,
                       Describe describe) {
  fields["op"] = op;
  fields["keys"] = keys;
  fields["timeout"] = std::chrono::duration<double>(timeout_).count();
  const int64_t number = log_.write_call(std::move(fields));
  auto result = make(call);
  const int64_t returned = now_ns();
  log_.write("return", {{"t", returned}, {"n", number}, {"results", describe(result)}});
  return result;
}

template <class Call>
void EveryCall::record_put(const Batch& keys, std::span<const Bytes> values, PutOptions options,
                           Call call) {
  Words names;
  std::ranges::transform(values, std::back_inserter(names), name_of);
  const Json fields{{"values", names}, {"pin", options.pin}, {"if_absent", options.if_absent}};
  record("put", keys, fields, call, kWordForEach);
}

void EveryCall::step() {
  if (turns_.empty()) {
    turns_ = {&EveryCall::one_key,
              &EveryCall::look_up,
              &EveryCall::route,
              &EveryCall::view,
              &EveryCall::write,
              &EveryCall::slots,
              &EveryCall::delete_and_save,
              &EveryCall::gather,
              &EveryCall::scatter,
              &EveryCall::scatter,
              &EveryCall::fork,
              &EveryCall::stream,
              &EveryCall::clear};
    std::ranges::shuffle(turns_, random_);
  }
  const std::vector<Buffers> earlier = std::exchange(reused_, {});
  are_taken_back_ = false;
  timeout_ = chance(0.2) ? 5 * moment() : 2s;
  (this->*turns_.back())();
  turns_.pop_back();
  for (const Buffers& buffers : earlier) {
    log_.write("held", {{"key", "a reused buffer"}, {"was", 0}, {"now", buffers.strays()}});
  }
}

bool EveryCall::chance(double share) {
  return std::bernoulli_distribution(share)(random_);
}

// From before a thread has taken the call until a large one is well under way.
Timeout EveryCall::moment() {
  const double factor = std::pow(1000, std::uniform_real_distribution()(random_));
  return std::chrono::duration_cast<Timeout>(20us * factor);
}

Key EveryCall::raced_key() {
  return plan_.raced[between(random_, 0, plan_.raced.size() - 1)];
}

// A few keys, more bytes than the budget, or more keys than one request takes.
EveryCall::Batch EveryCall::batch() {
  Batch keys;
  if (chance(0.25)) {
    keys.assign(plan_.bulky.begin(), plan_.bulky.end());
  } else if (chance(0.2)) {
    const size_t count = between(random_, kKeysInOneRequest + 1, plan_.wide.size());
    std::sample(plan_.wide.begin(), plan_.wide.end(), std::back_inserter(keys), count, random_);
  }
  if (keys.empty() || chance(0.7)) {
    std::generate_n(std::back_inserter(keys), between(random_, 2, 6), [&] { return raced_key(); });
  }
  if (chance(0.5)) {
    keys.push_back(keys.front());
  }
  std::ranges::shuffle(keys, random_);
  return keys;
}

PutOptions EveryCall::options() {
  return {.pin = chance(0.3), .if_absent = chance(0.3)};
}

std::vector<Bytes> EveryCall::values_for(const Batch& keys) {
  std::vector<Bytes> values;
  for (Key key : keys) {
    values.push_back(fresh_value(between(random_, 16, plan_.largest.find(key)->second)));
  }
  return values;
}

Buffers& EveryCall::buffers_for(std::span<const size_t> sizes) {
  return reused_.emplace_back(sizes, random_);
}

void EveryCall::one_key() {
  const Key key = raced_key();
  const std::vector<Bytes> values = values_for({key});
  const PutOptions how = options();
  std::ignore = record(
      "delete", {key}, {}, [&](Timeout left) { return client_.delete_(key, left); }, kOneWord);
  record_put({key}, values, how,
             [&](Timeout left) { return std::vector{client_.put(key, values[0], how, left)}; });
  std::ignore = record(
      "get", {key}, {}, [&](Timeout left) { return client_.get(key, left); }, kOneWord);
  const auto hit = record(
      "get", {key}, {}, [&](Timeout /*left*/) { return client_.get_if_local(key); },
      [](const std::optional<View>& view) { return view ? Words{word(*view)} : Words{}; });
  log_.expect(!hit || hit->was_local(), "errors", "a local hit says that it was not local");
  const auto place = record(
      "get", {key}, {}, [&](Timeout left) { return client_.where(key, left); }, kOneWord);
  const auto digest = client_.digest(key, timeout_);
  log_.expect(!place || !*place || !digest || (*place)->digest == *digest, "exact bytes",
              "`where` gave the placement of another key");
  const std::array<Key, 1> name{key};
  const auto of_chain = client_.chain_keys(name, timeout_);
  const auto tagged = client_.tagged_keys(name, name, timeout_);
  log_.expect(!of_chain || !tagged || *of_chain == *tagged, "exact bytes",
              "one name and tag gave two keys");
  const auto limits = client_.limits(timeout_);
  log_.expect(!limits || limits->budget_bytes <= limits->pool_bytes, "errors",
              "the budget is larger than the pool");
  const auto wait = client_.save_wait(timeout_);
  log_.expect(!wait || *wait >= Timeout::zero(), "errors", "a save would wait for less than none");
}

void EveryCall::look_up() {
  const Batch keys = batch();
  const poolkv::LookupOptions how{.exact = chance(0.5)};
  const std::string not_there = how.exact ? "absent" : "retry";  // Which claims nothing.
  const auto prefix = [&](const Result<size_t>& length) {
    if (!length) {
      return Words(keys.size(), word_for(length.error()));
    }
    Words words(*length, "present");
    words.resize(std::min(*length + 1, keys.size()), not_there);
    return words;
  };
  const auto each = [&](const std::vector<Result<bool>>& results) {
    Words words = kWordForEach(results);
    std::ranges::replace(words, "absent", not_there);
    return words;
  };
  std::ignore = record(
      "get", keys, {}, [&](Timeout left) { return client_.match(keys, left, how); }, prefix);
  record(
      "get", keys, {}, [&](Timeout left) { return client_.contains_many(keys, left, how); }, each);
}

// What a prefetch has brought is judged by the reads that find it.
void EveryCall::route() {
  const Batch keys = batch();
  // The prefix is at least as long as any owner's part of it.
  const auto prefix = [&](const Result<poolkv::BlockCounts>& counts) {
    if (!counts) {
      return Words(keys.size(), word_for(counts.error()));
    }
    size_t longest = 0;
    for (const auto& [owner, blocks] : *counts) {
      longest = std::max(longest, blocks);
    }
    log_.expect(longest <= keys.size(), "errors", "an owner holds more blocks than there are");
    return Words(longest, "present");
  };
  const auto each = [&](const Result<std::vector<bool>>& found) {
    Words words;
    for (size_t index = 0; index < keys.size(); ++index) {
      words.push_back(!found ? word_for(found.error()) : (*found)[index] ? "present" : "retry");
    }
    return words;
  };
  std::ignore = record(
      "get", keys, {}, [&](Timeout left) { return client_.locate(keys, left); }, prefix);
  const Result<> sent = make([&](Timeout left) { return client_.prefetch(keys, left); });
  log_.expect(sent || sent.error().code == poolkv::ErrorCode::kRetry, "errors",
              "a prefetch failed, and not with a retry");
  std::ignore = record(
      "get", keys, {}, [&](Timeout left) { return client_.contains_locally(keys, left); }, each);
}

void EveryCall::view() {
  const Batch keys = batch();
  record(
      "get", keys, {}, [&](Timeout left) { return client_.get_many(keys, left); }, kWordForEach);
  Words names;
  const auto prefix = [&](const Result<std::vector<View>>& views) {
    return names = views ? kWordForEach(*views) : Words(keys.size(), word_for(views.error()));
  };
  const auto views = record(
      "get", keys, {}, [&](Timeout left) { return client_.restore(keys, left); }, prefix);
  if (views && !views->empty()) {
    write();
    log_.write("held", {{"key", keys[0]}, {"was", names[0]}, {"now", word(views->front())}});
  }
}

// Releases each block as it comes, and may drop the stream before its end.
void EveryCall::stream() {
  const Batch keys = batch();
  const size_t most = between(random_, 0, 3 * keys.size());
  const auto read = [&](Timeout left) {
    Result<poolkv::Stream> blocks = client_.restore_stream(keys, left);
    if (!blocks) {
      return Words{word_for(blocks.error())};
    }
    Words words;
    while (words.size() < most) {
      const Result<std::optional<View>> block = blocks->next();
      if (block && !*block) {
        break;
      }
      words.push_back(word(block));
    }
    log_.expect(words.size() <= keys.size(), "errors", "a stream went on beyond its keys");
    return words;
  };
  record("get", keys, {}, read, std::identity());
}

void EveryCall::write() {
  const Batch keys = batch();
  const std::vector<Bytes> values = values_for(keys);
  const PutOptions how = options();
  record_put(keys, values, how,
             [&](Timeout left) { return client_.put_many(keys, spans(values), how, left); });
}

void EveryCall::delete_and_save() {
  const Batch keys = batch();
  const std::vector<Bytes> values = values_for(keys);
  record(
      "delete", keys, {}, [&](Timeout left) { return client_.delete_many(keys, left); },
      kWordForEach);
  record_put(keys, values, {.if_absent = true},
             [&](Timeout left) { return client_.save(keys, spans(values), left); });
}

void EveryCall::clear() {
  Result<Client> tenant = Client::connect(plan_.socket, {.namespace_name = "fickle"}, timeout_);
  if (!tenant) {
    return;
  }
  log_.expect(tenant->namespace_name() == "fickle", "errors", "a client is of another namespace");
  const Batch keys(plan_.fickle.begin(), plan_.fickle.end());
  std::ignore = record(
      "delete", keys, {}, [&](Timeout left) { return tenant->clear(left); },
      [&](const Result<>& result) { return Words(keys.size(), word(result)); });
  record(
      "get", keys, {}, [&](Timeout left) { return tenant->contains_many(keys, left); },
      kWordForEach);
}

void EveryCall::slots() {
  const Batch keys = batch();
  std::vector<Bytes> values = values_for(keys);
  const poolkv::ReserveOptions where{.in_place = chance(0.5)};
  auto reserved =
      make([&](Timeout left) { return client_.reserve_many(keys, sizes_of(values), where, left); });
  Batch filled_keys;
  std::vector<Bytes> filled_values;
  std::vector<Slot> filled;
  std::vector<poolkv::MutableByteSpan> kept;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (reserved.at(index)) {
      std::ranges::copy(values[index], reserved[index]->buffer().begin());
      if (chance(0.9)) {
        filled_keys.push_back(keys[index]);
        filled_values.push_back(std::move(values[index]));
        filled.push_back(*std::move(reserved[index]));
        if (chance(0.2)) {
          filled.back().keep_after_commit();
          kept.push_back(filled.back().buffer());
        }
      }
    }
  }
  const PutOptions how = options();
  record_put(filled_keys, filled_values, how,
             [&](Timeout left) { return client_.commit_many(filled, how, left); });
  for (poolkv::MutableByteSpan buffer : kept) {
    std::ranges::fill(buffer, std::byte{0});
  }
}

void EveryCall::gather() {
  const Batch keys = batch();
  const std::vector<Bytes> values = values_for(keys);
  Buffers& buffers = buffers_for(sizes_of(values));
  const std::vector<poolkv::Gather> pieces = buffers.fill(values);
  const bool saves = chance(0.4);
  const PutOptions how = saves ? PutOptions{.if_absent = true} : options();
  record_put(keys, values, how, [&](Timeout left) {
    return saves ? client_.save_from(keys, pieces, left)
                 : client_.put_many_from(keys, pieces, how, left);
  });
  buffers.scribble();
}

void EveryCall::scatter() {
  const Batch keys = batch();
  std::vector<size_t> rooms;
  for (Key key : keys) {
    rooms.push_back(plan_.largest.find(key)->second);
  }
  Buffers& buffers = buffers_for(rooms);
  const auto found = [&](size_t index, size_t size) {
    return are_taken_back_ ? "present" : name_of(buffers.value(index, size));
  };
  const auto each = [&](const std::vector<Result<std::optional<size_t>>>& sizes) {
    Words words;
    for (const auto& size : sizes) {
      if (size && *size) {
        words.push_back(found(words.size(), **size));
      } else {
        words.push_back(size ? "absent" : word_for(size.error()));
      }
    }
    return words;
  };
  const auto prefix = [&](const Result<std::vector<size_t>>& sizes) {
    if (!sizes) {
      return Words(keys.size(), word_for(sizes.error()));
    }
    Words words;
    for (size_t size : *sizes) {
      words.push_back(found(words.size(), size));
    }
    return words;
  };
  const auto& into = buffers.pieces();
  if (chance(0.6)) {
    record(
        "get", keys, {}, [&](Timeout left) { return client_.get_many_into(keys, into, left); },
        each);
  } else {
    std::ignore = record(
        "get", keys, {}, [&](Timeout left) { return client_.restore_into(keys, into, left); },
        prefix);
  }
  if (!are_taken_back_) {
    log_.expect(!buffers.is_overrun(), "held bytes", "a read wrote between its buffers");
    buffers.scribble();
  }
}

// The child destroys a view and a slot that it inherits, and its parent's stay whole.
void EveryCall::fork() {
  const Key key = raced_key();
  const std::vector<Bytes> values = values_for({key});
  auto view = record(
      "get", {key}, {}, [&](Timeout left) { return client_.get(key, left); }, kOneWord);
  const poolkv::ReserveOptions where{.in_place = chance(0.5)};
  auto slot =
      make([&](Timeout left) { return client_.reserve(key, values[0].size(), where, left); });
  if (!slot) {
    return;
  }
  const std::string name = word(view);
  std::ranges::copy(values[0], slot->buffer().begin());
  const pid_t child = ::fork();
  if (child == 0) {
    view = std::optional<View>();
    be_child(*slot);
    _exit(0);
  }
  int status = -1;
  waitpid(child, &status, 0);
  log_.expect(status == 0, "errors", "a forked child crashed");
  log_.write("held", {{"key", key}, {"was", name}, {"now", word(view)}});
  const PutOptions how = options();
  record_put({key}, values, how,
             [&](Timeout left) { return std::vector{slot->commit(how, left)}; });
}

void EveryCall::be_child(Slot& inherited) {
  log_.expect(!client_.get(raced_key()) && !Slot(std::move(inherited)).commit(), "held bytes",
              "a forked child used what it inherited");
  if (Result<Client> client = Client::connect(plan_.socket, 1s)) {
    Log log(std::filesystem::path(plan_.log).replace_filename("child"));
    EveryCall(plan_, *client, log, random_()).one_key();
  }
}

}  // namespace faults
