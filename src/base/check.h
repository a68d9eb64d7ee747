#pragma once

#include <cstdio>
#include <cstdlib>

/// Aborts if an invariant of our own code is broken, in release builds too. Bytes from the network or the disk must be
/// validated instead.
#define WEIR_CHECK(condition) ((condition) ? void() : ::weir::invariant_broken(#condition, __FILE__, __LINE__))

namespace weir {

[[noreturn]] inline void invariant_broken(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant broken: %s\n", file, line, condition);
  std::abort();
}

}  // namespace weir
