#pragma once

#include <array>
#include <ctime>
#include <string>

namespace poolkv {

// Seconds since 1970, as "2027-01-09T22:30:57Z".
inline std::string format_date(std::time_t seconds) {
  std::tm parts{};
  gmtime_r(&seconds, &parts);
  std::array<char, 32> text{};
  return {text.data(), std::strftime(text.data(), text.size(), "%FT%TZ", &parts)};
}

}  // namespace poolkv
