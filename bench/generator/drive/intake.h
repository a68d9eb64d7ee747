#pragma once

#include <array>

#include "bench/generator/drive/stage.h"
#include "bench/generator/verify/transcript.h"
#include "weir/client_options.h"

namespace weir::bench {

/// Times one thread's deliveries, and writes them down for the examiner.
///
/// The clock is read after every few events, so a delivery may seem a little later than it was, but never earlier.
class Intake {
 public:
  /// Sessions that share a transcript, and whose latencies are counted alike.
  struct Party {
    Intake& intake;
    Transcript& transcript;
    std::uint8_t site;
    bool slow;
  };

  Intake(const Stage& stage, Tally& tally);

  void take(const Party& party, std::uint32_t session, const Delivery& delivery) {
    if (!is_open(party, delivery) && !open(party, delivery)) return;
    party.transcript.delivered(session, delivery.subscriptions);
    ++untimed_[untimed_count_ - 1].deliveries;
  }

  /// Times and counts all that was taken. Must come before any transcript is read.
  void read_clock();

 private:
  struct Untimed {
    Micros due;
    std::uint32_t deliveries;
    std::uint16_t publisher;
    std::uint8_t site;
    bool slow;
  };

  /// An event for several sessions of a party is written down only once.
  bool is_open(const Party& party, const Delivery& delivery) const {
    const Bytes bytes = delivery.event.bytes();
    return delivery.number == open_.number && &party == open_.party && bytes.data() == open_.bytes.data() &&
           bytes.size() == open_.bytes.size() && std::memcmp(open_.stamp_at, &open_.stamp, sizeof(Stamp)) == 0;
  }
  bool open(const Party& party, const Delivery& delivery);

  struct {
    const Party* party = nullptr;
    std::uint64_t number = 0;
    Bytes bytes;
    const char* stamp_at = nullptr;
    Stamp stamp;
  } open_;

  const Stage& stage_;
  Tally& tally_;
  std::string prefix_;
  std::vector<std::uint8_t> publisher_sites_;
  std::size_t untimed_count_ = 0;
  std::array<Untimed, 32> untimed_;
};

}  // namespace weir::bench
