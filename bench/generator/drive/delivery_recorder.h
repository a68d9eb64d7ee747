#pragma once

#include <array>

#include "bench/generator/drive/run_state.h"
#include "bench/generator/verify/transcript.h"
#include "weir/client_options.h"

namespace weir::bench {

/// Measures the latency of one thread's deliveries, and appends them to transcripts to be checked later. Each Worker
/// has one.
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

  void take(const SessionSet& session_set, std::uint32_t session, const Delivery& delivery) {
    if (!is_open(session_set, delivery) && !open(session_set, delivery)) return;
    session_set.transcript.delivered(session, delivery.subscriptions);
    ++untimed_[untimed_count_ - 1].deliveries;
  }

  /// Times and counts the deliveries taken so far. Call it before any transcript is read.
  void read_clock();

 private:
  struct Untimed {
    Micros due;
    std::uint32_t deliveries;
    std::uint16_t publisher;
    std::uint8_t site;
    bool slow;
  };

  /// An event for several sessions of a session set is written down only once.
  bool is_open(const SessionSet& session_set, const Delivery& delivery) const {
    const Bytes bytes = delivery.event.bytes();
    return delivery.number == open_.number && &session_set == open_.session_set && bytes.data() == open_.bytes.data() &&
           bytes.size() == open_.bytes.size() && std::memcmp(open_.stamp_at, &open_.stamp, sizeof(Stamp)) == 0;
  }
  bool open(const SessionSet& session_set, const Delivery& delivery);

  struct {
    const SessionSet* session_set = nullptr;
    std::uint64_t number = 0;
    Bytes bytes;
    const char* stamp_at = nullptr;
    Stamp stamp;
  } open_;

  const RunState& state_;
  Tally& tally_;
  std::string prefix_;
  std::vector<std::uint8_t> publisher_sites_;
  std::size_t untimed_count_ = 0;
  std::array<Untimed, 32> untimed_;
};

}  // namespace weir::bench
