#include "bench/generator/verify/examiner.h"

namespace weir::bench {
namespace {

using Kind = Transcript::Line::Kind;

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

Examiner::Examiner(const Workload& workload)
    : decoder_(workload), columns_(workload.columns.size()), rows_(events_.size() * columns_) {}

std::uint32_t Examiner::add_session(SessionCheck check) {
  sessions_.push_back({std::move(check)});
  return static_cast<std::uint32_t>(sessions_.size() - 1);
}

bool Examiner::examine_slice(Findings& findings) {
  if (sheet_ == sheets_.size()) {
    // Only now, because an event's deliveries may be on a later sheet than its texts.
    for (; !sheets_.empty(); sheets_.pop_front()) ream_.give_back(std::move(sheets_.front()));
    sheet_ = 0;
    if (next_ == transcripts_.size()) return false;
    open_next_transcript();
  }
  for (std::size_t block = 0; block < kBlocksInASlice && sheet_ < sheets_.size(); ++block) examine_block(findings);
  return true;
}

void Examiner::examine_all(Findings& findings) {
  while (examine_slice(findings)) continue;
  begin_round();
  while (examine_slice(findings)) continue;
}

void Examiner::open_next_transcript() {
  transcripts_[next_++].hand_over(sheets_, sent_);
  for (auto& [session, change] : sent_) sessions_[session].check.sent(std::move(change));
  sent_.clear();
}

/// A check is a chain of cache misses. Taken a link at a time for a whole block, those of different lines overlap.
void Examiner::examine_block(Findings& findings) {
  const Transcript::Sheet& sheet = sheets_[sheet_];
  const Transcript::Word *next = sheet.words.get() + word_, *const end = sheet.words.get() + sheet.used;
  Step steps[kLinesInABlock];
  Step* last = steps;
  std::uint32_t event = 0;
  for (std::size_t lines = 0; next < end && lines < kLinesInABlock; ++lines) {
    const auto line = std::bit_cast<Transcript::Line>(*next);
    const auto kind = static_cast<Kind>(line.kind);
    const Transcript::Word* const operands = next + 1;
    next = operands + line.operands;
    prefetch(next + kWordsAhead);
    const Bytes bytes(reinterpret_cast<const char*>(operands), line.subject);
    if (kind >= Kind::delivered) {
      *last = {kind, event, &sessions_[line.subject].check, operands, line.operands};
      if (kind == Kind::delivered) last->check->prefetch_table(last->operands());
      ++last;
    } else if (kind == Kind::event) {
      Event& decoded = events_[++event];
      decoded.sound = decoder_.decode(bytes, rest_, row(event), decoded.stamp);
    } else if (kind == Kind::shape) {
      decoder_.set_shape(bytes);
    } else {
      rest_ = line.subject;
    }
  }
  if (next == end) {
    ++sheet_;
    word_ = 0;
  } else {
    word_ = next - sheet.words.get();
  }

  for (const Step& step : std::span(steps, last))
    if (step.kind == Kind::delivered) step.check->prefetch_filters(events_[step.event].stamp, step.operands());
  for (const Step& step : std::span(steps, last)) {
    const auto& [stamp, sound] = events_[step.event];
    if (step.kind != Kind::delivered) {
      step.check->answered(step.kind == Kind::accepted, *step.first);
    } else if (sound) {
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
