#include "bench/replay/stores/deafen.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <netinet/ip.h>

#include <cstddef>

#include "base/system.h"
#include "bench/replay/stores/sockets_of.h"

namespace poolkv::bench {
namespace {

std::vector<sock_filter> filter_for(const std::vector<std::string>& senders) {
  constexpr auto kSourceAddress =
      static_cast<uint32_t>(SKF_NET_OFF) + uint32_t{offsetof(iphdr, saddr)};
  std::vector<sock_filter> program{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSourceAddress)};
  for (const std::string& sender : senders) {
    const uint32_t address = inet_network(sender.substr(0, sender.find(':')).c_str());
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, address, 0, 1));
    program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  return program;
}

}  // namespace

Result<> deafen(pid_t process, const std::vector<std::string>& senders) {
  std::vector<sock_filter> program = filter_for(senders);
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  return for_each_tcp_socket(process, [&](int socket) -> Result<> {
    if (setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0) {
      return errno_error("cannot filter a node's socket");
    }
    return {};
  });
}

}  // namespace poolkv::bench
