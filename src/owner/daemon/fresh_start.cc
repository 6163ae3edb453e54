#include "owner/daemon/fresh_start.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "base/codec.h"
#include "base/system.h"

namespace poolkv::owner {
namespace {

// In format 10, since the program that is started may be of another release.
constexpr const char* kVariable = "POOLKV_SUCCESSOR_FLEET";
constexpr const char* kStillFresh = "POOLKV_STILL_FRESH";

Error start_again(const std::filesystem::path& program, char** argv) {
  execv(program.c_str(), argv);
  return errno_error("cannot start " + program.string() + " again");
}

}  // namespace

Error start_afresh(const std::filesystem::path& program, char** argv,
                   const protocol::CheckInReply& successor, bool is_still_fresh) {
  std::string text;
  for (const std::byte byte : encode(successor, Format::k10)) {
    text += fmt::format("{} ", std::to_integer<unsigned>(byte));
  }
  setenv(kVariable, text.c_str(), 1);
  return is_still_fresh ? start_again_fresh(program, argv) : start_again(program, argv);
}

Error start_again_fresh(const std::filesystem::path& program, char** argv) {
  setenv(kStillFresh, "1", 1);
  return start_again(program, argv);
}

bool is_fresh_start(bool has_flag) {
  const bool is_still_fresh = std::getenv(kStillFresh) != nullptr;
  unsetenv(kStillFresh);
  return is_still_fresh || (has_flag && std::getenv(kVariable) == nullptr);
}

protocol::CheckInReply inherited_fleet() {
  const char* text = std::getenv(kVariable);
  std::istringstream numbers(text != nullptr ? text : "");
  Bytes bytes;
  for (unsigned number = 0; numbers >> number;) {
    bytes.push_back(static_cast<std::byte>(number));
  }
  return decode<protocol::CheckInReply>(bytes, Format::k10).value_or(protocol::CheckInReply{});
}

}  // namespace poolkv::owner
