// Every test program is linked with this, so that it does the same in each run.

#include "base/keyed_hash.h"

namespace {

struct FixedHashSecret {
  FixedHashSecret() { weir::set_hash_secret(1); }
} const fixed_hash_secret;

}  // namespace
