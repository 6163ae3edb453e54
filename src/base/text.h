// A folder's or a node's name may have any bytes. These keep it text wherever it is shown.
#pragma once

#include <string>
#include <string_view>

namespace poolkv {

// One line of valid UTF-8. A control character, or a byte that is no part of UTF-8, becomes \xNN.
std::string printable(std::string_view text);

// For a command that is printed: a shell reads it as one word, which is `text`. It is printable.
std::string shell_word(std::string_view text);

}  // namespace poolkv
