#pragma once

#include "bench/generator/verify/decoder.h"
#include "bench/generator/verify/transcript.h"

namespace weir::bench {

/// Reads one thread's transcripts in rounds, a slice at a time, and puts every line to its session's check.
class Examiner {
 public:
  explicit Examiner(const Workload& workload);

  /// Returns the session's number in transcripts.
  std::uint32_t add_session(SessionCheck check);
  const SessionCheck& session(std::uint32_t number) const { return sessions_[number].check; }
  /// Each session must keep to one transcript.
  Transcript& add_transcript() { return transcripts_.emplace_back(ream_); }

  /// Spares the first burst its page faults.
  void reserve(std::size_t bytes) { ream_.reserve(bytes); }
  /// The memory that what is not yet checked takes up.
  std::size_t backlog_bytes() const { return ream_.bytes_in_use(); }

  /// Unless one is under way. The longer between rounds, the more deliveries share each fetch of a filter.
  void begin_round() {
    if (next_ == transcripts_.size()) next_ = 0;
  }
  /// Works for some tens of microseconds. Returns false if the round is over.
  bool examine_slice(Findings& findings);
  /// Checks all that has been written.
  void examine_all(Findings& findings);

 private:
  static constexpr std::size_t kLinesInABlock = 64;

  struct alignas(64) Seat {
    SessionCheck check;
  };
  struct Event {
    Stamp stamp;
    bool sound = false;
  };

  void open_next_transcript();
  void examine_block(Findings& findings);
  std::span<Datum> row(std::size_t event) { return {rows_.data() + event * columns_, columns_}; }

  Decoder decoder_;
  std::size_t columns_;
  std::vector<Seat> sessions_;
  Transcript::Ream ream_;
  std::deque<Transcript> transcripts_;

  std::size_t next_ = 0;  ///< The transcript to open next.
  std::deque<Transcript::Sheet> sheets_;
  std::size_t sheet_ = 0, word_ = 0, rest_ = 0;
  std::vector<Transcript::Sent> sent_;

  // Those of one block. The first is the last of the block before, whose deliveries may run on.
  std::array<Event, kLinesInABlock + 1> events_;
  std::vector<Datum> rows_;
};

}  // namespace weir::bench
