#include "runtime/etcd/compression.h"

#include <gtest/gtest.h>

namespace weir::etcd {
namespace {

TEST(EtcdCompression, OnlyLargeValuesChange) {
  EXPECT_EQ(compressed("short"), "short");
  const std::string large(50'000, 'a');
  EXPECT_LT(compressed(large).size(), 500u);
  EXPECT_EQ(decompressed(compressed(large)), large);
  EXPECT_EQ(decompressed(large), large) << "a value that was stored uncompressed must still be read";
}

TEST(EtcdCompression, AValueThatLooksCompressedComesBackAsItWas) {
  const std::string value = compressed(std::string(50'000, 'a'));
  EXPECT_EQ(decompressed(compressed(value)), value);
}

TEST(EtcdCompression, ADamagedValueIsNotTakenForAShorterOne) {
  std::string stored = compressed(std::string(50'000, 'a'));
  stored.pop_back();
  EXPECT_EQ(decompressed(stored), stored);
}

}  // namespace
}  // namespace weir::etcd
