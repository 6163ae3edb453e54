#include "cli/local/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>

#include "service/units.h"

namespace poolkv::local {
namespace {

constexpr size_t kQuotedLogLines = 5;
constexpr int kMillisecondsToDie = 60'000;  // Giving a large pool back takes the kernel a while.

// Between fork and exec, where a program with threads may do little but system calls.
[[noreturn]] void become(char* const* argv, int log, Lifetime lifetime) {
  setsid();
  if (lifetime == Lifetime::kWithCaller) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
  }
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(argv[0], argv);
  _exit(127);
}

Error failure_of(const Node& node) {
  std::ifstream log(node.log);
  std::deque<std::string> tail;
  for (std::string line; std::getline(log, line);) {
    tail.push_back(line);
    if (tail.size() > kQuotedLogLines) {
      tail.pop_front();
    }
  }
  std::string message = node.name + " has stopped. The end of " + node.log + ":";
  for (const std::string& line : tail) {
    message += "\n  " + line;
  }
  return {ErrorCode::kSystem, message};
}

bool runs_one_of(const std::filesystem::path& process, const std::vector<Node>& nodes) {
  std::ifstream file(process / "cmdline");
  std::vector<std::string> argv;
  for (std::string word; std::getline(file, word, '\0');) {
    argv.push_back(word);
  }
  return std::ranges::any_of(nodes, [&](const Node& node) {
    return !node.argv.empty() && std::ranges::mismatch(node.argv, argv).in1 == node.argv.end();
  });
}

}  // namespace

Result<> start_node(Node& node, Lifetime lifetime) {
  if (access(node.argv.front().c_str(), X_OK) != 0) {
    return errno_error("cannot run " + node.argv.front());
  }
  const Fd log(
      open(node.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0644));
  if (!log) {
    return errno_error("cannot write " + node.log);
  }
  std::vector<char*> argv;
  for (std::string& word : node.argv) {
    argv.push_back(word.data());
  }
  argv.push_back(nullptr);
  node.pid = fork();
  if (node.pid == 0) {
    become(argv.data(), log.get(), lifetime);
  }
  return node.pid > 0 ? Result<>() : errno_error("cannot start " + node.name);
}

Result<> start_node_afresh(Node& node, Lifetime lifetime) {
  Node fresh = node;
  if (!node.socket.empty()) {
    fresh.argv.emplace_back("--fresh");
  }
  Result<> started = start_node(fresh, lifetime);
  node.pid = fresh.pid;
  return started;
}

Result<> check_running(const Node& node) {
  return waitpid(node.pid, nullptr, WNOHANG) == 0 ? Result<>() : failure_of(node);
}

Result<> await_success(const Node& node) {
  int status = 0;
  const bool reaped = TEMP_FAILURE_RETRY(waitpid(node.pid, &status, 0)) == node.pid;
  return reaped && status == 0 ? Result<>() : failure_of(node);
}

std::vector<Fd> find_processes(const std::vector<Node>& nodes) {
  std::vector<Fd> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const auto pid = service::parse_number(entry.path().filename().string());
    // Opened first, so that it cannot name a later process with the same number.
    Fd process(pid ? static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)) : -1);
    if (process && runs_one_of(entry.path(), nodes)) {
      found.push_back(std::move(process));
    }
  }
  return found;
}

void refresh_pids(Cluster& cluster) {
  for (std::vector<Node>* nodes : {&cluster.masters, &cluster.owners}) {
    for (Node& node : *nodes) {
      node.pid = 0;
      for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
        const auto pid = service::parse_number(entry.path().filename().string());
        if (pid && runs_one_of(entry.path(), {node})) {
          node.pid = static_cast<pid_t>(*pid);
        }
      }
    }
  }
}

Result<> kill_nodes(const std::vector<Node>& nodes, int signal) {
  const std::vector<Fd> processes = find_processes(nodes);
  for (const Fd& process : processes) {
    if (syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0) != 0 && errno != ESRCH) {
      return errno_error("cannot stop a node");
    }
  }
  for (const Fd& process : processes) {
    pollfd ended{.fd = process.get(), .events = POLLIN};
    if (TEMP_FAILURE_RETRY(poll(&ended, 1, kMillisecondsToDie)) != 1) {
      return Error{ErrorCode::kSystem, "a node was killed and has still not ended"};
    }
    siginfo_t only_if_our_child{};
    waitid(P_PIDFD, process.get(), &only_if_our_child, WEXITED | WNOHANG);
  }
  return {};
}

}  // namespace poolkv::local
