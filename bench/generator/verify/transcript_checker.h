#pragma once

#include "bench/generator/verify/decoder.h"
#include "bench/generator/verify/transcript.h"

namespace weir::bench {

/// Owns one load thread's transcripts and checks them, by passing every record to its session's SessionCheck. It works
/// in rounds over all the transcripts, a short slice at a time, so that it never delays sending for long.
class TranscriptChecker {
 public:
  explicit TranscriptChecker(const Workload& workload);

  /// Returns the session's number in transcripts.
  std::uint32_t add_session(SessionCheck check);
  const SessionCheck& session(std::uint32_t number) const { return sessions_[number].check; }
  /// Each session must keep to one transcript.
  Transcript& add_transcript() { return transcripts_.emplace_back(pool_); }

  /// Allocates memory in advance, so that the first burst causes no page faults.
  void reserve(std::size_t bytes) { pool_.reserve(bytes); }
  /// The memory that what is not yet checked takes up.
  std::size_t backlog_bytes() const { return pool_.bytes_in_use(); }

  /// Starts a round, unless one is under way. The longer between rounds, the more deliveries share each fetch of a
  /// filter.
  void begin_round() {
    if (next_ == transcripts_.size()) next_ = 0;
  }
  /// Works for some tens of microseconds. Returns false if the round is over.
  bool check_slice(Findings& findings);
  /// Checks all that has been written.
  void check_all(Findings& findings);

 private:
  static constexpr std::size_t kRecordsInABlock = 64;

  struct alignas(64) AlignedCheck {
    SessionCheck check;
  };
  struct Event {
    Stamp stamp;
    bool intact = false;
  };

  void open_next_transcript();
  void check_block(Findings& findings);
  std::span<Datum> row(std::size_t event) { return {rows_.data() + event * columns_, columns_}; }

  Decoder decoder_;
  std::size_t columns_;
  std::vector<AlignedCheck> sessions_;
  Transcript::ChunkPool pool_;
  std::deque<Transcript> transcripts_;

  std::size_t next_ = 0;  ///< The transcript to open next.
  std::deque<Transcript::Chunk> chunks_;
  std::size_t chunk_ = 0, word_ = 0, rest_ = 0;
  std::vector<Transcript::Sent> sent_;

  // The events of one block. The first is the last of the block before, whose deliveries may continue in this one.
  std::array<Event, kRecordsInABlock + 1> events_;
  std::vector<Datum> rows_;
};

}  // namespace weir::bench
