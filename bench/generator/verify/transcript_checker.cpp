#include "bench/generator/verify/transcript_checker.h"

namespace weir::bench {
namespace {

using Kind = Transcript::Record::Kind;

constexpr std::size_t kBlocksInASlice = 32, kWordsAhead = 128;

struct Step {
  Kind kind;
  std::uint32_t event;
  SessionCheck* check;
  const std::int64_t* first;
  std::size_t count;

  std::span<const std::int64_t> operands() const { return {first, count}; }
};

}  // namespace

TranscriptChecker::TranscriptChecker(const Workload& workload)
    : decoder_(workload), columns_(workload.columns.size()), rows_(events_.size() * columns_) {}

std::uint32_t TranscriptChecker::add_session(SessionCheck check) {
  sessions_.push_back({std::move(check)});
  return static_cast<std::uint32_t>(sessions_.size() - 1);
}

bool TranscriptChecker::check_slice(Findings& findings) {
  if (chunk_ == chunks_.size()) {
    // Chunks are freed only now, because an event's deliveries may be in a later chunk than its strings.
    for (; !chunks_.empty(); chunks_.pop_front()) pool_.give_back(std::move(chunks_.front()));
    chunk_ = 0;
    if (next_ == transcripts_.size()) return false;
    open_next_transcript();
  }
  for (std::size_t block = 0; block < kBlocksInASlice && chunk_ < chunks_.size(); ++block) check_block(findings);
  return true;
}

void TranscriptChecker::check_all(Findings& findings) {
  while (check_slice(findings)) continue;
  begin_round();
  while (check_slice(findings)) continue;
}

void TranscriptChecker::open_next_transcript() {
  transcripts_[next_++].hand_over(chunks_, sent_);
  for (auto& [session, change] : sent_) sessions_[session].check.sent(std::move(change));
  sent_.clear();
}

/// Each check is a chain of cache misses. Taking each step for a whole block lets the misses of different records
/// overlap.
void TranscriptChecker::check_block(Findings& findings) {
  const Transcript::Chunk& chunk = chunks_[chunk_];
  const Transcript::Word *next = chunk.words.get() + word_, *const end = chunk.words.get() + chunk.used;
  Step steps[kRecordsInABlock];
  Step* last = steps;
  std::uint32_t event = 0;
  for (std::size_t records = 0; next < end && records < kRecordsInABlock; ++records) {
    const auto record = std::bit_cast<Transcript::Record>(*next);
    const auto kind = static_cast<Kind>(record.kind);
    const Transcript::Word* const operands = next + 1;
    next = operands + record.operands;
    prefetch(next + kWordsAhead);
    const Bytes bytes(reinterpret_cast<const char*>(operands), record.subject);
    if (kind >= Kind::delivered) {
      *last = {kind, event, &sessions_[record.subject].check, operands, record.operands};
      if (kind == Kind::delivered) last->check->prefetch_table(last->operands());
      ++last;
    } else if (kind == Kind::event) {
      Event& decoded = events_[++event];
      decoded.intact = decoder_.decode(bytes, rest_, row(event), decoded.stamp);
    } else if (kind == Kind::shape) {
      decoder_.set_shape(bytes);
    } else {
      rest_ = record.subject;
    }
  }
  if (next == end) {
    ++chunk_;
    word_ = 0;
  } else {
    word_ = next - chunk.words.get();
  }

  for (const Step& step : std::span(steps, last))
    if (step.kind == Kind::delivered) step.check->prefetch_filters(events_[step.event].stamp, step.operands());
  for (const Step& step : std::span(steps, last)) {
    const auto& [stamp, intact] = events_[step.event];
    if (step.kind != Kind::delivered) {
      step.check->answered(step.kind == Kind::accepted, *step.first);
    } else if (intact) {
      step.check->delivered(stamp, row(step.event), step.operands(), findings);
    } else {
      findings.note(Wrong::altered, "an event that came to {}", step.check->name());
    }
  }
  if (event > 0) {
    events_[0] = events_[event];
    std::ranges::copy(row(event), rows_.begin());
  }
}

}  // namespace weir::bench
