#include "bench/remote/bare_tcp.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "bench/common/payload.h"
#include "net/io/socket.h"
#include "pool/segments.h"
#include "transfer/tcp/tcp_transport.h"

namespace poolkv::bench {
namespace {

// Much larger than the caches, so that every copy is cold.
constexpr uint64_t kPoolBytes = kGiB;

// The same as an owner's. Under BBR the yardstick would be twice as easy to beat.
void choose_congestion_control(const Fd& socket) {
  net::choose_congestion_control(socket.get(), transfer::TcpOptions().congestion_control);
}

bool receive_all(int socket, void* into, size_t size) {
  return recv(socket, into, size, MSG_WAITALL) == static_cast<ssize_t>(size);
}

void send_all(int socket, const void* bytes, size_t size) {
  POOLKV_CHECK(send(socket, bytes, size, MSG_NOSIGNAL) == static_cast<ssize_t>(size));
}

template <class T>
std::vector<T> several(unsigned count, T make()) {
  std::vector<T> made(count);
  std::ranges::generate(made, make);
  return made;
}

}  // namespace

pool::SharedMemory make_cold_pool() {
  Result<pool::Segments> segments = pool::create_segments(kPoolBytes, pool::HugePages::kIfOffered);
  POOLKV_CHECK(segments.ok());
  fill_payload(segments->memory[0].mapping.bytes(), entropy());
  return std::move(segments->memory[0]);
}

BareTcp::BareTcp()
    : from_(make_cold_pool()),
      into_(make_cold_pool()),
      streams_(several(kMaxStreams, connect_over_tcp)),
      sealed_ends_(kMaxStreams),
      source_(Child::fork([this] { return be_source(); })) {}

BareTcp::~BareTcp() {
  for (const Connection& stream : streams_) {
    shutdown(stream.receiver.get(), SHUT_RDWR);
  }
}

Duration BareTcp::copy(uint64_t bytes, unsigned streams, Sending sending) {
  // The caller is the first stream's receiver. The others' are woken by their bytes.
  while (receivers_.size() + 1 < streams) {
    receivers_.emplace_back(&BareTcp::receive_when_sent, this, receivers_.size() + 1);
  }
  part_bytes_ = bytes / streams;
  sending_ = sending;
  parts_left_ = streams;
  if (offset_ + bytes > kPoolBytes) {
    offset_ = 0;
  }

  const Time start = Clock::now();
  for (unsigned stream = 0; stream < streams; ++stream) {
    const Order order{offset_ + stream * part_bytes_, part_bytes_, sending};
    send_all(streams_[stream].receiver.get(), &order, sizeof order);
  }
  receive_part(0);
  while (parts_left_ > 0) {
    std::this_thread::yield();
  }
  const Duration taken = Clock::now() - start;

  const uint64_t offset = offset_.fetch_add(bytes);
  std::byte* arrived = into_.mapping.at<std::byte>(offset);
  POOLKV_CHECK(std::memcmp(arrived, from_.mapping.at<void>(offset), part_bytes_ * streams) == 0);
  return taken;
}

Duration BareTcp::round_trip() {
  std::byte token{};
  const Time start = Clock::now();
  send_all(echo_.receiver.get(), &token, 1);
  POOLKV_CHECK(receive_all(echo_.receiver.get(), &token, 1));
  return Clock::now() - start;
}

BareTcp::Connection BareTcp::connect_over_tcp() {
  const Fd listener = *net::listen_on(*net::parse_address("127.0.0.1:0"));
  choose_congestion_control(listener);
  Fd receiver = *net::start_connect(net::local_address(listener.get()));
  choose_congestion_control(receiver);
  fcntl(listener.get(), F_SETFL, 0);
  fcntl(receiver.get(), F_SETFL, 0);
  return {std::move(receiver), Fd(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC))};
}

BareTcp::Connection BareTcp::connect_locally() {
  std::array<int, 2> ends{};
  POOLKV_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0);
  return {Fd(ends[0]), Fd(ends[1])};
}

Result<> BareTcp::be_source() {
  const auto mapping = pool::Mapping::of(from_.file, kPoolBytes, pool::Access::kReadOnly);
  if (!mapping) {
    return mapping.error();
  }
  madvise(mapping->bytes().data(), kPoolBytes, MADV_POPULATE_READ);
  std::vector<std::jthread> senders;
  for (unsigned stream = 0; stream < kMaxStreams; ++stream) {
    senders.emplace_back(&BareTcp::send_when_asked, this, stream, mapping->bytes());
  }
  for (std::byte token{}; receive_all(echo_.source.get(), &token, 1);) {
    send_all(echo_.source.get(), &token, 1);
  }
  return {};
}

void BareTcp::send_when_asked(unsigned stream, ByteSpan pool) {
  const int socket = streams_[stream].source.get();
  for (Order order; receive_all(socket, &order, sizeof order);) {
    if (order.sending == Sending::kSealed) {
      sealed_ends_[stream].send(socket, pool.subspan(order.offset, order.size));
      continue;
    }
    if (order.sending == Sending::kCopy) {
      send_all(socket, &pool[order.offset], order.size);
      continue;
    }
    const auto end = static_cast<off_t>(order.offset + order.size);
    for (auto at = static_cast<off_t>(order.offset); at < end;) {
      POOLKV_CHECK(sendfile(socket, from_.file.get(), &at, end - at) > 0);
    }
  }
}

void BareTcp::receive_when_sent(unsigned stream) {
  for (std::byte first{}; recv(streams_[stream].receiver.get(), &first, 1, MSG_PEEK) == 1;) {
    receive_part(stream);
  }
}

void BareTcp::receive_part(unsigned stream) {
  std::byte* into = into_.mapping.at<std::byte>(offset_ + stream * part_bytes_);
  const int socket = streams_[stream].receiver.get();
  if (sending_ == Sending::kSealed) {
    sealed_ends_[stream].receive(socket, {into, part_bytes_});
  } else {
    POOLKV_CHECK(receive_all(socket, into, part_bytes_));
  }
  --parts_left_;
}

}  // namespace poolkv::bench
