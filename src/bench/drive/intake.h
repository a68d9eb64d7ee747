#pragma once

#include "bench/drive/stage.h"
#include "bench/verify/session_check.h"
#include "weir/client_options.h"

namespace weir::bench {

/// Times and checks the deliveries of one thread.
///
/// Deliveries are checked in small batches. A check is a chain of four cache misses into the filters of 30,000
/// sessions, and in a batch those of different deliveries overlap. A batch is timed when it is full, so a delivery may
/// seem a little later than it was, but never earlier.
class Intake {
 public:
  struct alignas(64) Recipient {
    std::uint8_t site;
    bool slow;
    SessionCheck check;
  };

  Intake(const Stage& stage, Tally& tally);

  void take(Recipient& recipient, const Delivery& delivery);

  /// Checks and counts all that was taken.
  void flush();
  /// Must come before an answer to one of the recipient's changes is applied.
  void flush_for(const Recipient& recipient);

 private:
  struct Taken {
    Recipient* recipient;
    std::uint32_t event, first_id, ids;
  };
  struct Slot {
    Type type;
    std::optional<Column> column;
  };

  bool is_open(const Delivery& delivery) const;
  bool open(const Delivery& delivery);
  bool decode(const EventView& event, std::span<Datum> row, Stamp& stamp);
  void learn_shape(const EventView& event);
  void keep_texts(std::span<Datum> row, std::string_view attributes);
  std::span<Datum> row_of(std::size_t event) { return {rows_.data() + event * columns_, columns_}; }
  std::span<const std::int64_t> ids_of(const Taken& taken) const { return {ids_.data() + taken.first_id, taken.ids}; }

  const Stage& stage_;
  Tally& tally_;
  std::size_t columns_;
  std::vector<std::uint8_t> publisher_sites_;

  std::vector<Taken> taken_;
  std::vector<std::int64_t> ids_;
  std::vector<Stamp> events_;
  std::vector<Datum> rows_;
  std::vector<char> texts_;  ///< Never reallocated while rows point into it.

  // An event for several sessions of a connection is opened only once.
  std::string_view last_bytes_;
  std::uint64_t last_number_ = 0;
  std::string last_publisher_;

  std::string shape_;
  std::vector<Slot> slots_;
};

}  // namespace weir::bench
