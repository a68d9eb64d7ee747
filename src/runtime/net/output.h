#pragma once

#include <boost/container/small_vector.hpp>

#include "base/buffer.h"
#include "base/prefetch.h"
#include "base/time.h"

namespace weir::net {

/// Bytes to send on one connection: its own, with shared ones spliced in.
struct Output {
  struct Splice {
    std::size_t at;  ///< How many of the own bytes precede it.
    Bytes bytes;
    std::shared_ptr<const void> owner;
  };

  Buffer own;
  std::size_t spliced_bytes = 0;
  Instant began;  ///< The start of the turn that wrote its first byte.
  boost::container::small_vector<Splice, 1> splices;

  std::size_t size() const { return own.size() + spliced_bytes; }

  /// The processor fetches the rest of a long piece by itself.
  void prefetch_bytes() const {
    constexpr std::size_t kMost = 1024;
    prefetch(own.view().data(), std::min(own.size(), kMost));
    if (!splices.empty()) prefetch(splices.front().bytes.data(), std::min(splices.front().bytes.size(), kMost));
  }

  /// Moves all the bytes to the end of `into`, and lets go of the shared ones. `own` keeps its memory.
  void move_to(Buffer& into) {
    into.room(size());
    std::size_t moved = 0;
    for (const Splice& splice : splices) {
      into.append(own.view().substr(moved, splice.at - moved));
      into.append(splice.bytes);
      moved = splice.at;
    }
    into.append(own.view().substr(moved));
    own.clear();
    splices.clear();
    spliced_bytes = 0;
  }
};

}  // namespace weir::net
