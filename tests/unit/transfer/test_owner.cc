#include "unit/transfer/test_owner.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/random.h"
#include "net/io/socket.h"

namespace poolkv::transfer {
namespace {

constexpr uint64_t kSegmentBytes = 64 * kMiB;
constexpr size_t kSegments = 8;

}  // namespace

std::pair<Fd, Peer> listen_as_new_peer(const std::string& address) {
  static std::atomic<uint32_t> last_incarnation = 0;
  Fd listener = *net::listen_on(*net::parse_address(address));
  Peer peer{Incarnation{++last_incarnation}, net::local_address(listener.get()).text()};
  return {std::move(listener), std::move(peer)};
}

TestOwner::TestOwner(const TcpOptions& options, protocol::FleetId fleet,
                     const std::string& listen) {
  while (segments_.size() < kSegments) {
    const int file = files_.emplace_back(memfd_create("pool", MFD_CLOEXEC)).get();
    POOLKV_CHECK(ftruncate(file, kSegmentBytes) == 0);
    void* memory = mmap(nullptr, kSegmentBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    POOLKV_CHECK(memory != MAP_FAILED);
    segments_.push_back({file, {static_cast<std::byte*>(memory), kSegmentBytes}});
  }
  auto [listener, peer] = listen_as_new_peer(listen);
  peer_ = peer;
  transport_ = TcpTransport::create(segments_, *this, options);
  transport_->set_identity({fleet, peer_.incarnation});
  transport_->accept_from(std::move(listener));
}

TestOwner::~TestOwner() {
  transport_->stop();
  for (const Segment& segment : segments_) {
    munmap(segment.mapping.data(), segment.mapping.size());
  }
}

MutableByteSpan TestOwner::bytes(Extent extent) const {
  return segments_.at(extent.offset / kSegmentBytes)
      .mapping.subspan(extent.offset % kSegmentBytes, extent.size);
}

protocol::Value TestOwner::store(uint32_t size) {
  const std::lock_guard lock(mutex_);
  const Extent extent = allocate(size);
  const MutableByteSpan content = bytes(extent);
  Random random(entropy());
  for (size_t at = 0; at < size; at += sizeof(uint64_t)) {
    const uint64_t word = random.next();
    std::memcpy(&content[at], &word, std::min(sizeof word, size - at));
  }
  const WriteId id{peer_.incarnation, ++last_id_};
  state_.values[id] = extent;
  return {{random.next(), random.next()}, id, size, Checksum::of(content)};
}

void TestOwner::delay(const protocol::Value& value) {
  locked([&] { state_.late.push_back(value.id); });
}

void TestOwner::answer_late_asks(const protocol::Value& value) {
  locked([&] {
    std::erase(state_.late, value.id);
    std::erase_if(state_.held, [&](const auto& ask) {
      if (ask.second.value == value.id) {
        answer(ask.first, ask.second);
      }
      return ask.second.value == value.id;
    });
  });
}

Pull TestOwner::pull(const Peer& source, const protocol::Value& value, Urgency urgency,
                     Duration patience, Duration patience_if_busy) {
  Pull pull;
  locked([&] {
    pull = {PullId{++last_id_}, source,          value, allocate(value.size), urgency,
            patience,           patience_if_busy};
    transport_->pull(pull);
  });
  return pull;
}

void TestOwner::warm(const Peer& source, Urgency urgency) {
  locked([&] { transport_->warm(source, urgency); });
}

void TestOwner::withdraw(const Pull& pull) {
  locked([&] { transport_->withdraw(pull.id); });
}

void TestOwner::withdraw_if_unheard(const Pull& pull) {
  locked([&] { transport_->withdraw_if_unheard(pull.id); });
}

void TestOwner::post(const Peer& to, ByteSpan note) {
  locked([&] { transport_->post(to, note); });
}

void TestOwner::ask(const Peer& mirror, ByteSpan question) {
  locked([&] { transport_->post_question(mirror, question); });
}

Bytes TestOwner::on_question(Incarnation sender, ByteSpan question) {
  Bytes answer = encode(sender);
  answer.insert(answer.end(), question.begin(), question.end());
  return as_text(question) == kGarbageQuestion ? Bytes() : answer;
}

PullResult TestOwner::result_of(const Pull& pull) {
  POOLKV_CHECK(eventually([&](const State& state) { return state.results.contains(pull.id); }));
  const std::lock_guard lock(mutex_);
  return state_.results.at(pull.id);
}

bool TestOwner::eventually(const std::function<bool(const State&)>& condition) {
  const Time deadline = Clock::now() + 60s;
  std::unique_lock lock(mutex_);
  while (!condition(state_) && Clock::now() < deadline) {
    changed_.wait_for(lock, 5ms);  // The condition may look at the counters too.
  }
  return condition(state_);
}

TestOwner::State TestOwner::state() {
  const std::lock_guard lock(mutex_);
  return state_;
}

void TestOwner::on_events(std::span<const Event> events) {
  locked([&] {
    state_.longest_run = std::max(state_.longest_run, events.size());
    for (const Event& event : events) {
      std::visit([this](const auto& what) { handle(what); }, event);
    }
  });
}

void TestOwner::handle(const Pulled& pulled) {
  POOLKV_CHECK(state_.results.emplace(pulled.id, pulled.result).second);
  state_.last_connecting = pulled.times.connecting;
  state_.last_backlog = pulled.times.backlog;
}

void TestOwner::handle(const Asked& asked) {
  ++state_.asked;
  if (std::ranges::count(state_.late, asked.route.value) > 0) {
    state_.held.emplace(asked.id, asked.route);
  } else {
    answer(asked.id, asked.route);
  }
}

void TestOwner::handle(const Served& /*served*/) {
  POOLKV_CHECK(state_.leases-- > 0);
}

void TestOwner::handle(const Noted& noted) {
  state_.notes.push_back(noted.note);
  state_.last_note_from = noted.sender;
}

void TestOwner::on_unreachable(Incarnation peer) {
  locked([&] { state_.unreachable.push_back(peer); });
}

void TestOwner::locked(const std::function<void()>& action) {
  std::unique_lock lock(mutex_);
  action();
  lock.unlock();
  changed_.notify_all();
  transport_->flush();
}

void TestOwner::answer(ServeId id, const Route& route) {
  const auto found = state_.values.find(route.value);
  if (found == state_.values.end() || route.source != peer_.incarnation) {
    transport_->decline(id);
    return;
  }
  ++state_.leases;
  transport_->serve(id, found->second);
}

Extent TestOwner::allocate(uint32_t size) {
  if (next_offset_ % kSegmentBytes + size > kSegmentBytes) {
    next_offset_ += kSegmentBytes - next_offset_ % kSegmentBytes;
  }
  return {std::exchange(next_offset_, next_offset_ + size), size};
}

}  // namespace poolkv::transfer
