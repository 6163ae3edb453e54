#include "owner/disk/disk_process.h"

#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <thread>

#include "base/codec.h"
#include "base/thread.h"
#include "pool/backing.h"

namespace poolkv::owner {

// Both ends are one program, so it needs no format.
struct DiskChannel::Call {
  enum class Kind : uint8_t {
    kIdentify,
    kOpen,
    kBypassCache,
    kReserve,
    kResize,
    kSize,
    kRead,
    kWrite,
    kSync
  };

  Kind kind{};
  DiskFile file{};
  uint64_t bytes = 0;
  std::vector<FileRange> ranges;
};

namespace {

using CallKind = DiskChannel::Call::Kind;

struct CallReply {
  uint64_t number = 0;
  std::string error;
  ErrorCode code = ErrorCode::kSystem;  // Of the error.
};

constexpr size_t kLargestCallBytes = 64 * kKiB;
// Then the child is left to itself.
constexpr Duration kChildExitTimeout = 200ms;

template <class Message>
bool send_message(const Fd& socket, const Message& message) {
  const Bytes bytes = encode(message);
  POOLKV_CHECK(bytes.size() <= kLargestCallBytes);
  return TEMP_FAILURE_RETRY(send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)) > 0;
}

template <class Message>
std::optional<Message> receive_message(const Fd& socket) {
  std::array<std::byte, kLargestCallBytes> bytes;
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket.get(), bytes.data(), bytes.size(), 0));
  return size > 0 ? decode<Message>(ByteSpan(bytes).first(size)) : std::nullopt;
}

Result<> move_ranges(const DiskFiles& files, const DiskChannel::Call& call, MutableByteSpan rest) {
  for (const auto& [offset, size] : call.ranges) {
    POOLKV_CHECK(size <= rest.size());
    Result<> moved = call.kind == CallKind::kRead
                         ? files.read(call.file, offset, rest.first(size))
                         : files.write(call.file, offset, rest.first(size));
    if (!moved) {
      return moved;
    }
    rest = rest.subspan(size);
  }
  return {};
}

CallReply reply_of(const Error& error) {
  return {.error = error.message, .code = error.code};
}

CallReply reply_of(const Result<>& result) {
  return result ? CallReply{} : reply_of(result.error());
}

template <class Number>
CallReply reply_of(const Result<Number>& result) {
  return result ? CallReply{static_cast<uint64_t>(*result)} : reply_of(result.error());
}

CallReply carry_out(const DiskChannel::Call& call, const std::filesystem::path& folder,
                    DiskFiles& files, MutableByteSpan buffer) {
  switch (call.kind) {
    case CallKind::kIdentify:
      return reply_of(DiskFiles::identify(folder));
    case CallKind::kOpen:
      return reply_of(files.open(folder));
    case CallKind::kBypassCache:
      return reply_of(files.bypass_page_cache(call.file));
    case CallKind::kReserve:
      return reply_of(files.reserve(call.file, call.bytes));
    case CallKind::kResize:
      return reply_of(files.resize(call.file, call.bytes));
    case CallKind::kSize:
      return reply_of(files.size(call.file));
    case CallKind::kSync:
      return reply_of(files.sync(call.file));
    case CallKind::kRead:
    case CallKind::kWrite:
      break;
  }
  return reply_of(move_ranges(files, call, buffer));
}

MutableByteSpan nth_buffer(const pool::Mapping& buffers, size_t number) {
  return buffers.bytes().subspan(number * kDiskBufferBytes, kDiskBufferBytes);
}

// Its arguments are the folder, and then the numbers of the files that it inherits.
Result<pid_t> spawn_child(const std::filesystem::path& folder, const std::vector<Fd>& files) {
  std::vector<std::string> words = {kDiskProcessName, folder.string()};
  posix_spawn_file_actions_t actions{};
  posix_spawn_file_actions_init(&actions);
  for (const Fd& file : files) {
    posix_spawn_file_actions_adddup2(&actions, file.get(), file.get());
    words.push_back(std::to_string(file.get()));
  }
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  pid_t child = 0;
  const int error = posix_spawn(&child, "/proc/self/exe", &actions, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  return error == 0 ? Result<pid_t>(child) : errno_error("cannot start the disk's process");
}

}  // namespace

void run_if_disk_process(int argc, char** argv) {
  if (argc < 4 || std::string_view(argv[0]) != kDiskProcessName) {
    return;
  }
  pthread_setname_np(pthread_self(), kDiskProcessName);
  // A signal to the whole service must leave the owner its disk while it stops.
  sigset_t signals{};
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);

  const std::filesystem::path folder = argv[1];
  std::vector<Fd> sockets;
  for (const char* number : std::span(argv + 3, argv + argc)) {
    sockets.emplace_back(std::stoi(number));
  }
  const auto mapping = pool::Mapping::of(Fd(std::stoi(argv[2])), sockets.size() * kDiskBufferBytes,
                                         pool::Access::kReadWrite);
  POOLKV_CHECK(mapping);
  DiskFiles files;
  std::mutex opening;  // Orders each call after the one that opened the files.
  pollfd hang_up{.fd = sockets.front().get()};
  for (size_t number = 0; number < sockets.size(); ++number) {
    const auto serve = [&, number] {
      const Fd& socket = sockets[number];
      while (const auto call = receive_message<DiskChannel::Call>(socket)) {
        std::unique_lock lock(opening);
        if (call->kind != CallKind::kOpen) {
          lock.unlock();
        }
        send_message(socket, carry_out(*call, folder, files, nth_buffer(*mapping, number)));
      }
    };
    // To end for want of a thread would make a good disk look bad.
    std::jthread thread;
    while (thread = try_thread(serve), !thread.joinable()) {
      if (poll(&hang_up, 1, /*timeout=*/100) > 0) {
        _exit(0);
      }
    }
    thread.detach();
  }
  // This thread never waits for the disk, so it sees the owner's end, however that comes.
  TEMP_FAILURE_RETRY(poll(&hang_up, 1, -1));
  _exit(0);
}

Result<FolderId> DiskChannel::identify() {
  const Result<uint64_t> reply = ask({CallKind::kIdentify});
  return reply ? Result<FolderId>(FolderId{*reply}) : reply.error();
}

Result<bool> DiskChannel::open() {
  const Result<uint64_t> reply = ask({CallKind::kOpen});
  return reply ? Result<bool>(*reply != 0) : reply.error();
}

Result<> DiskChannel::bypass_page_cache(DiskFile file) {
  return order({CallKind::kBypassCache, file});
}

Result<> DiskChannel::reserve(DiskFile file, uint64_t bytes) {
  return order({CallKind::kReserve, file, bytes});
}

Result<> DiskChannel::resize(DiskFile file, uint64_t bytes) {
  return order({CallKind::kResize, file, bytes});
}

Result<uint64_t> DiskChannel::size(DiskFile file) {
  return ask({CallKind::kSize, file});
}

Result<> DiskChannel::read(DiskFile file, std::vector<FileRange> ranges) {
  return order({.kind = CallKind::kRead, .file = file, .ranges = std::move(ranges)});
}

Result<> DiskChannel::write(DiskFile file, std::vector<FileRange> ranges) {
  return order({.kind = CallKind::kWrite, .file = file, .ranges = std::move(ranges)});
}

Result<> DiskChannel::sync(DiskFile file) {
  return order({CallKind::kSync, file});
}

void DiskChannel::shut_down() const {
  shutdown(socket_.get(), SHUT_RDWR);
}

Result<uint64_t> DiskChannel::ask(const Call& call) {
  const std::optional<CallReply> reply =
      send_message(socket_, call) ? receive_message<CallReply>(socket_) : std::nullopt;
  if (!reply) {
    return Error{ErrorCode::kSystem, "its process, poolkv-disk, has ended; restart this owner"};
  }
  if (!reply->error.empty()) {
    return Error{reply->code, reply->error};
  }
  return reply->number;
}

Result<> DiskChannel::order(const Call& call) {
  const Result<uint64_t> reply = ask(call);
  return reply ? Result<>() : reply.error();
}

Result<std::unique_ptr<DiskProcess>> DiskProcess::start(const std::filesystem::path& folder,
                                                        size_t channels) {
  const uint64_t bytes = pool::round_up(channels * kDiskBufferBytes, pool::kHugePageBytes);
  auto memory = pool::share_memory("poolkv-disk-buffers", bytes, pool::Writers::kAnyone);
  if (!memory) {
    return memory.error();
  }
  // The drive then takes a buffer as one segment. See journal/disk-files.md.
  for (uint64_t offset = 0; offset < bytes; offset += pool::kHugePageBytes) {
    pool::make_huge_page(*memory, offset);
  }
  std::unique_ptr<DiskProcess> process(new DiskProcess(std::move(memory->mapping)));

  std::vector<Fd> inherited;
  inherited.push_back(std::move(memory->file));
  for (size_t number = 0; number < channels; ++number) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
      return errno_error("cannot make sockets for the disk's process");
    }
    process->channels_.emplace_back(Fd(ends[0]), nth_buffer(process->buffers_, number));
    inherited.emplace_back(ends[1]);
  }
  const Result<pid_t> child = spawn_child(folder, inherited);
  if (!child) {
    return child.error();
  }
  process->child_ = *child;
  return process;
}

DiskProcess::~DiskProcess() {
  stop();
  const Time until = Clock::now() + kChildExitTimeout;
  while (child_ > 0 && waitpid(child_, nullptr, WNOHANG) == 0 && Clock::now() < until) {
    std::this_thread::sleep_for(1ms);
  }
}

void DiskProcess::stop() const {
  std::ranges::for_each(channels_, &DiskChannel::shut_down);
}

}  // namespace poolkv::owner
