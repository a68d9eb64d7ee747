#include "base/text.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

TEST(Text, ThatIsWellFormedIsLeftAlone) {
  const std::string text = "Z\u00fcrich \u6771\u4eac \U0001F600";
  EXPECT_EQ(as_utf8(text), text);
  EXPECT_EQ(printable(text), text);
}

TEST(Text, ThatIsCutShortOrOverlongIsMended) {
  EXPECT_EQ(as_utf8("a\xc3."), "a\ufffd.");
  EXPECT_EQ(as_utf8("\xc0\x80"), "\ufffd\ufffd");
}

TEST(Text, IsPrintedWithoutControlCharacters) {
  EXPECT_EQ(printable("\x1b[2J\n\x7f"), R"(\x1b[2J\x0a\x7f)");
  EXPECT_EQ(printable("\xc2\x9b \x9b"), R"(\xc2\x9b \x9b)");
  EXPECT_EQ(printable("a\u2028"
                      "b"),
            R"(a\xe2\x80\xa8b)");
}

}  // namespace
}  // namespace weir
