#include "master/daemon/summoner.h"

#include <poll.h>
#include <sys/epoll.h>

#include <list>
#include <random>

#include "base/codec.h"
#include "base/thread.h"
#include "net/io/socket.h"
#include "net/tls/stream.h"
#include "protocol/summons.h"

namespace poolkv::master {
namespace {

constexpr size_t kMostCallsInARound = 64;
constexpr Duration kPatienceWithOwners = 1500ms;

struct Call {
  net::Stream stream;
  ByteSpan unsent;
};

// The events that it waits for, or zero once it is over. It is the owner that hangs up, since a
// reset from here could overtake the summons.
uint32_t advance(Call& call) {
  if (const Result<uint32_t> awaited = call.stream.handshake(); !awaited || *awaited != 0) {
    return awaited ? *awaited : 0;
  }
  if (!call.unsent.empty()) {
    const Result<size_t> written = call.stream.write(call.unsent);
    call.unsent = call.unsent.subspan(written ? *written : 0);
    return written ? uint32_t{EPOLLOUT} : 0;
  }
  std::array<std::byte, 128> ignored{};
  return call.stream.read(ignored) ? uint32_t{EPOLLIN} : 0;
}

void summon(const std::vector<std::string>& owners, const Bytes& summons,
            const net::Credentials& credentials) {
  std::list<Call> calls;
  for (const std::string& owner : owners) {
    const Result<net::Address> address = net::resolve_address(owner);
    if (Result<Fd> socket = address ? net::start_connect(*address) : address.error()) {
      calls.push_back({net::Stream(std::move(*socket), net::Side::kDialer, credentials), summons});
    }
  }
  for (const Time end = Clock::now() + kPatienceWithOwners; !calls.empty() && Clock::now() < end;) {
    std::vector<pollfd> waits;
    calls.remove_if([&](Call& call) {
      const uint32_t events = advance(call);
      waits.push_back({events != 0 ? call.stream.fd() : -1, static_cast<int16_t>(events)});
      return events == 0;
    });
    static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT);
    ::poll(waits.data(), waits.size(), 100);
  }
}

}  // namespace

void Summoner::poll(const Master& master, Time now) {
  if (!rounds_.due(now) || (calls_.valid() && calls_.wait_for(0s) != std::future_status::ready)) {
    return;
  }
  const Master::Absentees absentees = master.absentees();
  std::vector<std::string> owners;
  std::ranges::set_intersection(std::exchange(absent_, absentees.addresses), absentees.addresses,
                                std::back_inserter(owners));
  protocol::Summons summons{.fleet = absentees.fleet};
  if (owners.empty() || absentees.own_address.size() > summons.address.size()) {
    return;
  }
  std::ranges::copy(absentees.own_address, summons.address.begin());
  std::ranges::shuffle(owners, std::mt19937_64(entropy()));
  owners.resize(std::min(owners.size(), kMostCallsInARound));
  std::packaged_task<void()> task(std::bind_front(summon, owners, encode(summons), credentials_));
  calls_ = task.get_future();
  if (std::jthread caller = try_thread(std::move(task)); caller.joinable()) {
    caller.detach();  // It owns all that it uses.
  }
}

}  // namespace poolkv::master
