#pragma once

#include "bench/drive/stage.h"
#include "bench/verify/stamp.h"
#include "weir/client_options.h"

namespace weir::bench {

/// Opens and times the deliveries of one thread. An event for several sessions of a connection is opened only once.
class Intake {
 public:
  Intake(const Stage& stage, Tally& tally);

  /// False if the event is somebody else's or damaged. Otherwise stamp() and row() describe it until the next call.
  bool open(const Delivery& delivery);
  const Stamp& stamp() const { return stamp_; }
  Row row() const { return row_; }

  /// Counts a delivery of the open event.
  void count(int subscriber_site, bool slow);

  /// To be called whenever the client library has returned, and after the tally has been emptied.
  void forget() { opened_at_ = nullptr, second_ = -1; }

 private:
  struct Slot {
    Type type;
    std::optional<Column> column;
  };

  bool decode(const EventView& event);
  void learn_shape(const EventView& event);

  const Stage& stage_;
  Tally& tally_;

  const char* opened_at_ = nullptr;
  std::uint64_t opened_number_ = 0;
  std::string opened_publisher_;
  std::vector<Datum> row_;
  Stamp stamp_{};
  Micros latency_ = 0;

  std::string shape_;
  std::vector<Slot> slots_;
  std::vector<std::uint8_t> publisher_sites_;
  std::int64_t second_ = -1;
  Histogram* of_second_ = nullptr;
};

}  // namespace weir::bench
