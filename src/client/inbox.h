#pragma once

#include <deque>

#include "client/dedup_table.h"
#include "client/links.h"

namespace weir::client {

class SessionChannel;

/// The part of a session that a delivery needs. It is one cache line.
struct alignas(64) Listener {
  std::function<void(const Delivery&)> on_event;
  std::uint32_t column = 0;  ///< The session's column in the DedupTable.
  bool listening = true;
  SessionChannel* bookmarked = nullptr;  ///< The session, if the library keeps a bookmark for it.
};

enum class FrameOutcome : std::uint8_t { handled, held, malformed };

/// Decodes deliveries, drops duplicates, and passes the rest to sessions. The Core owns it.
///
/// Each delivery reads a route, a row and a cell of the DedupTable, and a listener, and on a busy machine none of those
/// is in the CPU cache. So a batch of events is decoded first, and all that it will need is prefetched together.
class Inbox {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    /// Called just before the application is given the delivery, and if a publisher's latest comes again.
    virtual void on_delivery(const Listener& listener, const Delivery& delivery, bool is_leave) = 0;
  };

  /// The time at which this turn's deliveries arrive.
  Instant now() const { return now_; }
  void set_now(Instant now) { now_ = now; }

  /// It may be null.
  void set_observer(Observer* observer) { observer_ = observer; }
  /// `between` is called after each batch of deliveries, and while there is an observer, before each delivery too.
  void call_between_deliveries(std::function<void()> between) { between_deliveries_ = std::move(between); }
  void tell_observer(const Listener& listener, const Delivery& delivery, bool is_leave) const {
    if (!observer_) return;
    observer_->on_delivery(listener, delivery, is_leave);
    if (between_deliveries_) between_deliveries_();
  }

  void note_repeat(const Listener& listener, const Delivery& delivery, bool is_leave) const {
    if (observer_ && listener.bookmarked && listener.listening) observer_->on_delivery(listener, delivery, is_leave);
  }

  /// The reference is valid until the listener is removed.
  Listener& add(std::function<void(const Delivery&)> on_event);
  void remove(Listener& listener);

  /// While it is holding, the application is given nothing. A callback may begin that.
  bool is_holding() const { return is_holding_; }
  void set_holding(bool is_holding) { is_holding_ = is_holding; }

  /// Takes the body of a `deliveries` frame. If it is held, give it again later: what has been delivered of it then
  /// counts as duplicates.
  FrameOutcome deliver(Link& link, Bytes body);
  /// The highest number that the session has had from the publisher, in the series of that number.
  std::uint64_t& highest(const Listener& listener, Bytes publisher, std::uint64_t number) {
    return cell_of(dedup_table_, listener, publisher, number);
  }
  /// The same for the last leave that it has been told of.
  std::uint64_t& last_left(const Listener& listener, Bytes publisher, std::uint64_t number) {
    return cell_of(leaves_table_, listener, publisher, number);
  }
  /// A leave counts as an event.
  bool has_had_no_events(const Listener& listener) const { return dedup_table_.is_column_clear(listener.column); }
  std::size_t dedup_table_bytes() const { return dedup_table_.bytes() + leaves_table_.bytes(); }
  void prefetch_for_turn() const {
    if (columns_ > 0) prefetch(&listeners_.front(), sizeof(Listener));
  }

 private:
  std::uint64_t& cell_of(DedupTable& table, const Listener& listener, Bytes publisher, std::uint64_t number) const {
    table.widen(columns_);
    const std::size_t cell = table.first_cell_of(publisher, number) + listener.column;
    return table.cells()[cell];
  }
  struct Batch;

  bool read(Link& link, Reader& in, Batch& batch);
  /// Returns false if it has stopped at a delivery that is held.
  bool dispatch(Batch& batch);

  Instant now_;
  std::uint32_t columns_ = 0;
  bool is_holding_ = false;
  Observer* observer_ = nullptr;
  std::function<void()> between_deliveries_;
  DedupTable dedup_table_;
  std::deque<Listener> listeners_;  ///< By column.
  std::vector<std::uint32_t> free_columns_;
  DedupTable leaves_table_;
};

}  // namespace weir::client
