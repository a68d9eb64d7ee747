#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/log/journal/journal.h"
#include "core/log/storage/state_machine.h"

namespace weir {

/// Sets room on the disk aside for a snapshot that is being written, so that no other is begun in the same room.
class RoomClaim {
 public:
  RoomClaim(Journal& journal, std::uint64_t bytes) : journal_(journal), bytes_(bytes) { journal_.note_claim(0, bytes); }
  RoomClaim(const RoomClaim&) = delete;
  RoomClaim& operator=(const RoomClaim&) = delete;
  ~RoomClaim() { use(bytes_); }

  /// Says that so much more of the snapshot has been written.
  void use(std::uint64_t bytes) {
    const std::uint64_t left = bytes_ - std::min(bytes_, bytes);
    journal_.note_claim(bytes_, left);
    bytes_ = left;
  }

 private:
  Journal& journal_;
  std::uint64_t bytes_;
};

/// The journal keeps room to write each stored snapshot again. This adds what a state has grown by since its snapshot.
class GrowthReservation {
 public:
  explicit GrowthReservation(Journal& journal) : journal_(journal) {}
  GrowthReservation(const GrowthReservation&) = delete;
  GrowthReservation& operator=(const GrowthReservation&) = delete;
  ~GrowthReservation() {
    set(0);
    set_possible(0);
  }

  void set(std::uint64_t bytes) { journal_.note_snapshot(std::exchange(known_, bytes), bytes); }
  /// For a state that does not know its size.
  void set_possible(std::uint64_t bytes) { journal_.note_possible_growth(std::exchange(possible_, bytes), bytes); }

 private:
  Journal& journal_;
  std::uint64_t known_ = 0, possible_ = 0;
};

/// Finds out how large a snapshot would be, by making its parts and only counting their bytes. It does no I/O.
class SizeMeter {
 public:
  /// Measures a little more, and returns the size if that was the last of it. It begins again once the head has moved.
  std::optional<std::uint64_t> measure(const StateMachine& machine, Offset head) {
    if (is_whole_ && head != head_) *this = {};
    if (bytes_ == 0) head_ = head;
    Buffer part;
    for (const std::uint64_t end = bytes_ + kBytesInAStep; !is_whole_ && bytes_ < end; part.clear()) {
      is_whole_ = machine.write_snapshot_part(part, cursor_);
      bytes_ += part.size();
    }
    return is_whole_ ? std::optional(bytes_) : std::nullopt;
  }

 private:
  static constexpr std::uint64_t kBytesInAStep = 4 << 20;

  StateMachine::Cursor cursor_;
  Offset head_ = 0;  ///< When this measurement began.
  std::uint64_t bytes_ = 0;
  bool is_whole_ = false;
};

}  // namespace weir
