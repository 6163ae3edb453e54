#include "base/text.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/utf.hpp>
#include <cctype>

namespace poolkv {
namespace {

// The bytes of the first character, or zero if that is invalid or a control character.
size_t printable_prefix(std::string_view text) {
  const char* end = text.data();
  const uint32_t code = boost::locale::utf::utf_traits<char>::decode(end, end + text.size());
  const bool is_control = code < 0x20 || (code >= 0x7f && code < 0xa0);
  return boost::locale::utf::is_valid_codepoint(code) && !is_control ? end - text.data() : 0;
}

bool means_nothing_to_a_shell(unsigned char letter) {
  return std::isalnum(letter) != 0 ||
         std::string_view("-_.,:/+@").find(static_cast<char>(letter)) != std::string_view::npos;
}

}  // namespace

std::string printable(std::string_view text) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string shown;
  while (!text.empty()) {
    const size_t size = printable_prefix(text);
    if (const auto byte = static_cast<unsigned char>(text.front()); size == 0) {
      shown += {'\\', 'x', kDigits[byte / 16], kDigits[byte % 16]};
    }
    shown += text.substr(0, size);
    text.remove_prefix(std::max<size_t>(size, 1));
  }
  return shown;
}

std::string shell_word(std::string_view text) {
  std::string word(text);
  if (!word.empty() && std::ranges::all_of(word, means_nothing_to_a_shell)) {
    return word;
  }
  if (printable(word) == word) {
    return "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
  }
  boost::replace_all(word, "\\", R"(\\)");
  boost::replace_all(word, "'", R"(\')");
  return "$'" + printable(word) + "'";
}

}  // namespace poolkv
