#pragma once

#include <memory>
#include <set>
#include <string>

#include "client/attach/attachment.h"
#include "client/read/shared_checksums.h"

namespace poolkv::client {

// A call that its caller may leave alone for a while.
class Tended {
 public:
  virtual ~Tended() = default;

  // On the connection's thread. Never waits. True if it wants to be called again soon.
  virtual bool tend() = 0;
};

// The way to whichever owner listens on a socket now. Its thread is on no call's path: it attaches
// again when the owner restarts, and cleans up after calls that gave up.
class Connection {
 public:
  static Result<std::shared_ptr<Connection>> open(const std::string& socket_path,
                                                  const ConnectOptions& options, Timeout timeout);

  ~Connection();

  // Empty while there is no owner. No lock, and no system call.
  AttachmentGuard try_acquire() {
    return fork_guard_.is_this_process() ? current_.load()->acquire() : nullptr;
  }
  // Waits for an owner.
  Result<AttachmentGuard> acquire(Deadline& deadline);

  void start_tending(Tended& call);
  void stop_tending(Tended& call);  // Once this returns, the thread has left it.

  const std::string& namespace_name() const { return namespace_name_; }
  CopyThreads& copy_threads() { return copy_threads_; }
  SharedChecksums& checksums() { return checksums_; }

 private:
  Connection(std::string socket_path, std::string namespace_name, EventFd event);

  AttachmentGuard acquire_if_connected();
  Result<std::shared_ptr<Attachment>> new_attachment(Deadline& deadline);
  Result<> attach(Deadline& deadline);
  void keep_attached();
  bool tend_calls();
  void watch(Attachment& attachment);

  const ForkGuard fork_guard_;
  std::atomic<Attachment*> current_ = nullptr;
  const std::string socket_path_;
  const std::string namespace_name_;
  const std::shared_ptr<const EventFd> event_;
  std::atomic<bool> closing_ = false;

  std::mutex mutex_;
  std::condition_variable attached_;
  std::string why_detached_;
  // A call may just have read `current_`, so each stays. A retired one holds next to nothing.
  std::vector<std::shared_ptr<Attachment>> attachments_;

  std::mutex tended_mutex_;
  std::set<Tended*> tended_;

  std::thread thread_;
  CopyThreads copy_threads_;
  SharedChecksums checksums_{copy_threads_};
};

}  // namespace poolkv::client
