#include "bench/replay/stores/deafen.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <netinet/ip.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "base/system.h"

namespace poolkv::bench {
namespace {

namespace fs = std::filesystem;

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

bool is_tcp(const Fd& fd) {
  int protocol = 0;
  socklen_t size = sizeof protocol;
  return getsockopt(fd.get(), SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 &&
         protocol == IPPROTO_TCP;
}

}  // namespace

Result<> deafen(pid_t process, const std::vector<std::string>& senders) {
  std::vector<sock_filter> program = filter_for(senders);
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  const Fd handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  std::error_code gone;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process), gone), end; entry != end;
       entry.increment(gone)) {
    // Only sockets: closing a copy of some other file could have effects of its own.
    if (!entry->is_socket(gone)) {
      continue;
    }
    const int number = std::stoi(entry->path().filename());
    const Fd copy(static_cast<int>(syscall(SYS_pidfd_getfd, handle.get(), number, 0)));
    if (!copy && errno != EBADF && errno != ESRCH) {
      return errno_error("cannot reach a node's sockets; run as root, or without --dir");
    }
    if (is_tcp(copy) &&
        setsockopt(copy.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0) {
      return errno_error("cannot filter a node's socket");
    }
  }
  return {};
}

}  // namespace poolkv::bench
