#include "log.h"

#include <fcntl.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace faults {

int64_t now_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::string name_of(poolkv::ByteSpan bytes) {
  constexpr size_t kBytesShown = 10;
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::array<unsigned char, SHA_DIGEST_LENGTH> hash{};
  SHA1(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hash.data());
  std::string name;
  for (unsigned char byte : std::span(hash).first(kBytesShown)) {
    name += {kDigits[byte / 16], kDigits[byte % 16]};
  }
  return name + ":" + std::to_string(bytes.size());
}

std::string word_for(const poolkv::Error& error) {
  switch (error.code) {
    case poolkv::ErrorCode::kRetry:
      return "retry";
    case poolkv::ErrorCode::kRefused:
      return "refused";
    case poolkv::ErrorCode::kOutcomeUnknown:
      return "unknown";
    case poolkv::ErrorCode::kInvalidArgument:
      return "invalid";
    default:
      return "system";
  }
}

Log::Log(const std::string& path_without_suffix)
    : fd_(open((path_without_suffix + "." + std::to_string(now_ns()) + ".jsonl").c_str(),
               O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) {
  if (fd_ < 0) {
    throw std::system_error(errno, std::generic_category(), path_without_suffix);
  }
}

Log::~Log() {
  close(fd_);
}

void Log::write(const char* what, Json fields) const {
  fields["what"] = what;
  fields.emplace("t", now_ns());
  const std::string line = fields.dump() + "\n";
  if (::write(fd_, line.data(), line.size()) != std::ssize(line)) {
    throw std::system_error(errno, std::generic_category(), "writing the record");
  }
}

int64_t Log::write_call(Json fields) {
  const int64_t number = calls_++;
  fields["n"] = number;
  write("call", std::move(fields));
  return number;
}

void Log::expect(bool condition, const char* promise, const char* complaint) const {
  if (!condition) {
    write("violation", {{"promise", promise}, {"text", std::string("C++: ") + complaint}});
  }
}

}  // namespace faults
