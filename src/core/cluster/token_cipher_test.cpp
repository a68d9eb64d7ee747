#include "core/cluster/token_cipher.h"

#include <gtest/gtest.h>

#include <array>

namespace weir {
namespace {

using Numbers = std::array<std::uint64_t, 2>;

TEST(TokenCipher, ActsAsANewOneWouldWhateverItHasDoneBefore) {
  Context context;
  const TokenCipher used(context, "test");
  std::string earlier;
  for (const char* hash : {"one", "one", "two"}) {
    const bool has_same_key = std::exchange(context.tenants.operator_hash, hash) == hash;
    const std::string token = TokenCipher(context, "test").encrypt(Numbers{3, 4});
    EXPECT_NE(used.encrypt(Numbers{5, 6}), token);
    EXPECT_EQ(used.encrypt(Numbers{3, 4}), token);
    Numbers read{};
    EXPECT_FALSE(used.decrypt(std::string(token.size(), 'x'), read));
    EXPECT_EQ(used.decrypt(std::exchange(earlier, token), read), has_same_key);
    ASSERT_TRUE(used.decrypt(token, read));
    EXPECT_EQ(read, (Numbers{3, 4}));
  }
}

}  // namespace
}  // namespace weir
