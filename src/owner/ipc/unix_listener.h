#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/system.h"

namespace poolkv::owner {

enum class PeersFiles { kRefused, kTaken };

// The listening socket, and its file for as long as this lives.
//
// Dropping a file that a worker has sent can block for as long as the worker likes, as with a
// socket that lingers. From Linux 6.16 the kernel refuses such files. Before that they are left
// unread, and every worker's socket is closed on a thread of its own.
class UnixListener {
 public:
  // Replaces a socket that nobody listens on, and nothing else.
  static Result<std::unique_ptr<UnixListener>> open(const std::string& path,
                                                    std::optional<gid_t> group,
                                                    PeersFiles files = PeersFiles::kRefused);

  ~UnixListener() { stop(); }
  void stop();

  const Fd& socket() const { return socket_; }
  // False once its file has been deleted or replaced, so that nobody can connect.
  bool is_in_place() const;

  // For the sockets that were accepted here. Neither blocks.
  std::optional<ByteSpan> receive(const Fd& socket, MutableByteSpan buffer) const;
  void close(Fd socket);
  // While so many sockets are still closing, no more should be accepted.
  bool is_backed_up() const;

 private:
  using FileId = std::optional<std::pair<dev_t, ino_t>>;

  static FileId file_at(const std::string& path);

  UnixListener(std::string path, Fd socket, bool refuses_files)
      : path_(std::move(path)), socket_(std::move(socket)), refuses_files_(refuses_files) {}

  std::string path_;
  FileId file_ = file_at(path_);  // The socket keeps its inode from being used again.
  Fd socket_;
  bool refuses_files_;
  std::shared_ptr<std::atomic<size_t>> closing_ = std::make_shared<std::atomic<size_t>>(0);
};

}  // namespace poolkv::owner
