#include "base/keyed_hash.h"

#include <gtest/gtest.h>

#include <set>
#include <string>
#include <vector>

namespace weir {
namespace {

constexpr std::uint64_t kPlaces = 1024, kKeys = 200;

/// Chooses keys that all have one place under one secret, and counts the places that they have under another.
template <class MakeKey>
std::size_t places_under_another_secret(MakeKey make_key) {
  set_hash_secret(2);
  std::vector<std::uint64_t> chosen;
  for (std::uint64_t number = 0; chosen.size() < kKeys; ++number)
    if (KeyedHash()(make_key(number)) % kPlaces == 0) chosen.push_back(number);
  set_hash_secret(1);
  std::set<std::uint64_t> places;
  for (const std::uint64_t number : chosen) places.insert(KeyedHash()(make_key(number)) % kPlaces);
  return places.size();
}

TEST(KeyedHash, KeysThatCollideInOneProcessAreSpreadInAnother) {
  EXPECT_GT(places_under_another_secret([](std::uint64_t number) { return number; }), kKeys * 3 / 4);
  EXPECT_GT(places_under_another_secret([](std::uint64_t number) { return number << 40; }), kKeys * 3 / 4);
  for (const std::size_t length : {0, 10, 100, 300})
    EXPECT_GT(places_under_another_secret(
                  [&](std::uint64_t number) { return std::string(length, 'x') + std::to_string(number); }),
              kKeys * 3 / 4);
}

TEST(KeyedHash, NoTwoSecretsAreAlike) { EXPECT_NE(keyed_hash_detail::draw_secret(), keyed_hash_detail::draw_secret()); }

}  // namespace
}  // namespace weir
