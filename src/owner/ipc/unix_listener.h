#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>

#include "base/system.h"

namespace poolkv::owner {

// The listening socket, and its file for as long as this lives.
class UnixListener {
 public:
  // Replaces a socket that nobody listens on, and nothing else.
  static Result<std::unique_ptr<UnixListener>> open(const std::string& path,
                                                    std::optional<gid_t> group);

  ~UnixListener();

  const Fd& socket() const { return socket_; }

 private:
  UnixListener(std::string path, Fd socket) : path_(std::move(path)), socket_(std::move(socket)) {}

  std::string path_;
  Fd socket_;
};

}  // namespace poolkv::owner
