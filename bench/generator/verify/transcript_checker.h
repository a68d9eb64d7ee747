#pragma once

#include "bench/generator/verify/event_cache.h"
#include "bench/generator/verify/transcript.h"

namespace weir::bench {

/// Owns one load thread's transcripts and checks them, by passing every record to its session's SessionCheck. It takes
/// their chunks in the order in which they were closed, a short slice at a time, so that it never delays sending for
/// long.
class TranscriptChecker {
 public:
  TranscriptChecker(const Workload& workload, EventCache& events)
      : events_(events), columns_(workload.columns.size()) {}

  /// Returns the session's number in transcripts.
  std::uint32_t add_session(SessionCheck check);
  const SessionCheck& session(std::uint32_t number) const { return sessions_[number].check; }
  /// Each session must keep to one transcript.
  Transcript& add_transcript() { return transcripts_.emplace_back(backlog_); }

  /// Allocates memory in advance, so that writing so much causes no page faults.
  void reserve(std::size_t bytes) { backlog_.reserve(bytes); }
  /// The memory that what is not yet checked takes up.
  std::size_t backlog_bytes() const { return backlog_.bytes_in_use; }

  /// Lets check_slice() reach all that has been written. The longer between calls, the more deliveries share each fetch
  /// of a filter.
  void close_chunks();
  /// Works for some tens of microseconds. Returns false if no closed chunk was left.
  bool check_slice(Findings& findings);
  /// Checks all that has been written.
  void check_all(Findings& findings);

 private:
  struct alignas(64) AlignedCheck {
    SessionCheck check;
  };
  struct Event {
    std::uint32_t publisher = 0, sequence = 0;
    const Datum* values = nullptr;  ///< As EventCache::Reader::find() returns them.
  };
  /// A delivery or an answer.
  struct Step {
    Transcript::Kind kind;
    std::uint32_t session;
    std::uint32_t first_number, numbers;  ///< Its subscriptions or its time, in `numbers_`.
    Event event;

    bool is_delivery() const { return kind < Transcript::Kind::accepted; }
  };

  void read_steps();
  void check_steps(Findings& findings);
  void check_answer(const Step& step);
  std::span<const std::int64_t> numbers_of(const Step& step) const {
    return {numbers_.data() + step.first_number, step.numbers};
  }

  EventCache::Reader events_;
  std::size_t columns_;
  std::vector<AlignedCheck> sessions_;
  Transcript::Backlog backlog_;
  std::deque<Transcript> transcripts_;

  std::size_t word_ = 0;  ///< How far the first closed chunk has been read.
  Event event_;           ///< The last that was read.
  std::vector<Step> steps_;
  std::vector<std::int64_t> numbers_;
};

}  // namespace weir::bench
