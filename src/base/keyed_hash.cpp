#include "base/keyed_hash.h"

#include <xxhash.h>

#include <random>

#include "base/split_mix.h"

namespace weir {

using keyed_hash_detail::secret;

keyed_hash_detail::Secret keyed_hash_detail::draw_secret() {
  std::random_device random;
  Secret drawn{};
  for (std::uint64_t& word : drawn) word = std::uint64_t{random()} << 32 | random();
  return drawn;
}

/// XXH3 gets a whole secret and not just a seed, since some of its collisions hold for every seed.
std::uint64_t keyed_hash(Bytes bytes) {
  static_assert(sizeof secret >= XXH3_SECRET_SIZE_MIN);
  return XXH3_64bits_withSecret(bytes.data(), bytes.size(), secret.data(), sizeof secret);
}

void set_hash_secret(std::uint64_t seed) {
  for (std::uint64_t& word : secret) word = SplitMix::scramble(seed += SplitMix::kStep);
}

}  // namespace weir
