#include "pool/mailboxes.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "base/codec.h"
#include "base/scheduling.h"

namespace poolkv::pool {
namespace {

// The other states are the size of the reply that is there.
constexpr uint32_t kEmpty = 0;
constexpr uint32_t kHungUp = UINT32_MAX;

// Holds the reply to the largest batch. Only the pages that are written take memory.
constexpr size_t kMailboxBytes = 20 * kKiB;

void wake(std::atomic<uint32_t>& futex) {
  syscall(SYS_futex, &futex, FUTEX_WAKE, 1);
}

}  // namespace

struct Mailboxes::Mailbox {
  std::atomic<uint32_t> state;
  std::array<std::byte, kMailboxBytes - sizeof state> reply;
};

uint64_t Mailboxes::bytes() {
  return kMailboxes * sizeof(Mailbox);
}

Mailboxes::Mailbox& Mailboxes::at(uint32_t mailbox) const {
  return memory_.at<Mailbox>(0)[mailbox];
}

void Mailboxes::deliver(const protocol::WorkerReply& reply) {
  Mailbox& mailbox = at(std::visit([](const auto& any) { return mailbox_of(any.id); }, reply));
  const Bytes encoded = encode(reply);
  POOLKV_CHECK(encoded.size() <= mailbox.reply.size());
  copy_bytes(encoded, mailbox.reply.data());
  mailbox.state = encoded.size();
  wake(mailbox.state);
}

void Mailboxes::empty(uint32_t mailbox) {
  at(mailbox).state = kEmpty;
}

void Mailboxes::hang_up(uint32_t mailbox) {
  uint32_t expected = kEmpty;
  if (at(mailbox).state.compare_exchange_strong(expected, kHungUp)) {
    wake(at(mailbox).state);
  }
}

bool Mailboxes::wait(uint32_t mailbox, Duration longest) const {
  std::atomic<uint32_t>& state = at(mailbox).state;
  const Duration spin = std::min(spin_, longest);
  spin_until([&] { return state != kEmpty; }, spin);
  longest -= spin;
  if (state == kEmpty && longest > 0s) {
    const timespec timeout{longest / 1s, (longest % 1s).count()};
    syscall(SYS_futex, &state, FUTEX_WAIT, kEmpty, &timeout);
  }
  return state != kEmpty;
}

std::optional<protocol::WorkerReply> Mailboxes::read(uint32_t mailbox) const {
  const ByteSpan reply = at(mailbox).reply;
  const uint32_t size = at(mailbox).state;
  return size <= reply.size() ? decode<protocol::WorkerReply>(reply.first(size)) : std::nullopt;
}

}  // namespace poolkv::pool
