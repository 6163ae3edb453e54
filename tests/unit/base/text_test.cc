#include "base/text.h"

#include <gtest/gtest.h>

namespace poolkv {
namespace {

TEST(Text, ValidTextStaysAsItIs) {
  for (const char* text : {"", "a b", "caf\xc3\xa9", "\xf0\x9f\x98\x80", R"("\)"}) {
    EXPECT_EQ(printable(text), text);
  }
}

TEST(Text, ControlsAndInvalidBytesAreSpeltOut) {
  EXPECT_EQ(printable("a\nb\x7f"), R"(a\x0ab\x7f)");
  EXPECT_EQ(printable("caf\xe9"), R"(caf\xe9)");
  EXPECT_EQ(printable("\xc2\x85"), R"(\xc2\x85)");
  EXPECT_EQ(printable("\xc0\xaf"), R"(\xc0\xaf)");          // Overlong.
  EXPECT_EQ(printable("\xed\xa0\x80"), R"(\xed\xa0\x80)");  // A surrogate.
}

TEST(Text, AWordIsQuotedOnlyIfAShellWouldChangeIt) {
  EXPECT_EQ(shell_word("/run/pool-kv/o_0.sock"), "/run/pool-kv/o_0.sock");
  EXPECT_EQ(shell_word("a,disk:1f"), "a,disk:1f");
  EXPECT_EQ(shell_word(""), "''");
  EXPECT_EQ(shell_word("a; $b"), "'a; $b'");
  EXPECT_EQ(shell_word("it's"), R"('it'\''s')");
  EXPECT_EQ(shell_word("\\'\n"), R"($'\\\'\x0a')");
}

}  // namespace
}  // namespace poolkv
