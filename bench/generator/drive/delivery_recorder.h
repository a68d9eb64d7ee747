#pragma once

#include <array>

#include "bench/generator/drive/run_state.h"
#include "bench/generator/verify/transcript.h"
#include "weir/client_options.h"

namespace weir::bench {

/// Measures the latency of one thread's deliveries, verifies their checksums, and appends them to transcripts to be
/// checked later. Each Worker has one.
///
/// The clock is read after every few events, so a delivery may seem a little later than it was, but never earlier.
class DeliveryRecorder {
 public:
  /// Sessions that share a transcript, and whose latencies are counted alike.
  struct SessionSet {
    DeliveryRecorder& recorder;
    Transcript& transcript;
    std::uint8_t site;
    bool slow;
  };

  DeliveryRecorder(const RunState& state, Tally& tally);

  /// Connections are numbered from one.
  void take(const SessionSet& session_set, std::uint32_t connection, std::uint32_t session, const Delivery& delivery) {
    if (!is_open(connection, delivery) && !open(session_set, connection, delivery)) return;
    session_set.transcript.delivered(session, delivery.subscriptions);
    ++untimed_[untimed_count_ - 1].deliveries;
  }

  /// Times and counts the deliveries taken so far.
  void read_clock();
  /// Does that, and brings the tally's histograms up to date.
  void flush();

 private:
  struct Untimed {
    Micros due;
    std::uint32_t deliveries;
    std::uint8_t sites;  ///< The index in Tally::by_sites.
    bool slow;
  };
  /// Latencies of the events that were due in one second. The tally counts each twice, and this only once.
  struct Second {
    std::int64_t number = 0;
    std::array<Histogram, std::size_t{kSites} * kSites> by_sites;
  };

  /// An event for several sessions of a connection is verified and written down only once.
  bool is_open(std::uint32_t connection, const Delivery& delivery) const {
    const Bytes bytes = delivery.event.bytes();
    return delivery.number == open_.number && connection == open_.connection && bytes.size() == open_.bytes &&
           Stamp::of(bytes).checksum == open_.checksum;
  }
  bool open(const SessionSet& session_set, std::uint32_t connection, const Delivery& delivery);
  void note_altered(const Delivery& delivery);
  void move_to_tally(Second& second);

  struct {
    std::uint32_t connection = 0;
    std::uint64_t number = 0;
    std::size_t bytes = 0;
    std::uint32_t checksum = 0;
  } open_;

  const RunState& state_;
  Tally& tally_;
  std::string prefix_;
  std::vector<std::uint8_t> publisher_sites_;
  std::size_t untimed_count_ = 0;
  std::array<Untimed, 32> untimed_;
  std::array<Second, 16> seconds_;  ///< By the low bits of their numbers.
};

}  // namespace weir::bench
