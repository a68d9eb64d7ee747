#pragma once

#include <deque>

#include "client/dedup_table.h"
#include "client/links.h"

namespace weir::client {

/// The part of a session that a delivery needs. It is one cache line.
struct alignas(64) Listener {
  std::function<void(const Delivery&)> on_event;
  std::uint32_t column = 0;  ///< The session's column in the DedupTable.
  bool listening = true;
};

/// Decodes deliveries, drops duplicates, and passes the rest to sessions. The Core owns it.
///
/// Each delivery reads a route, a row and a cell of the DedupTable, and a listener, and on a busy machine none of those
/// is in the CPU cache. So a batch of events is decoded first, and all that it will need is prefetched together.
class Inbox {
 public:
  /// The reference is valid until the listener is removed.
  Listener& add(std::function<void(const Delivery&)> on_event);
  void remove(Listener& listener);

  /// Takes the body of a `deliveries` frame. Returns false if it is malformed.
  bool deliver(Link& link, Bytes body);
  /// The highest number that the session has had from the publisher, in the series of that number.
  std::uint64_t& highest(const Listener& listener, Bytes publisher, std::uint64_t number) {
    dedup_table_.widen(columns_);
    const std::size_t cell = dedup_table_.first_cell_of(publisher, number) + listener.column;
    return dedup_table_.cells()[cell];
  }
  std::size_t dedup_table_bytes() const { return dedup_table_.bytes(); }
  void prefetch_for_turn() const {
    if (columns_ > 0) prefetch(&listeners_.front(), sizeof(Listener));
  }

 private:
  struct Batch;

  bool read(Link& link, Reader& in, Batch& batch);
  void dispatch(Batch& batch);

  std::uint32_t columns_ = 0;
  DedupTable dedup_table_;
  std::deque<Listener> listeners_;  ///< By column.
  std::vector<std::uint32_t> free_columns_;
};

}  // namespace weir::client
