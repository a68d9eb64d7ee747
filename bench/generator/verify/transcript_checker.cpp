#include "bench/generator/verify/transcript_checker.h"

namespace weir::bench {
namespace {

constexpr std::size_t kStepsInABlock = 48, kBlocksInASlice = 32, kPrefetchedRowBytes = 256;

std::uint32_t low_bits(std::uint32_t word, int count) { return word & ((1u << count) - 1); }

}  // namespace

std::uint32_t TranscriptChecker::add_session(SessionCheck check) {
  sessions_.push_back({std::move(check)});
  return static_cast<std::uint32_t>(sessions_.size() - 1);
}

void TranscriptChecker::close_chunks() {
  for (Transcript& transcript : transcripts_) transcript.close_chunk();
}

bool TranscriptChecker::check_slice(Findings& findings) {
  std::size_t blocks = 0;
  for (; blocks < kBlocksInASlice && !backlog_.closed.empty(); ++blocks) {
    read_steps();
    check_steps(findings);
  }
  return blocks > 0;
}

void TranscriptChecker::check_all(Findings& findings) {
  close_chunks();
  while (check_slice(findings)) continue;
}

void TranscriptChecker::read_steps() {
  using Kind = Transcript::Kind;
  const auto find_event = [this](std::uint32_t publisher, std::uint32_t sequence) {
    event_ = {publisher, sequence, events_.find(publisher, sequence)};
    prefetch(event_.values, std::min((1 + columns_) * sizeof(Datum), kPrefetchedRowBytes));
  };
  steps_.clear();
  numbers_.clear();
  events_.release();
  if (event_.values) find_event(event_.publisher, event_.sequence);

  Transcript::Chunk& chunk = backlog_.closed.front();
  const Transcript::Word *next = chunk.words.get() + word_, *const end = chunk.words.get() + chunk.used;
  while (next < end && steps_.size() < kStepsInABlock) {
    const auto kind = static_cast<Kind>(low_bits(*next, Transcript::kKindBits));
    const std::uint32_t subject = *next++ >> Transcript::kKindBits, first = numbers_.size();
    if (kind == Kind::short_event) {
      find_event(low_bits(subject, Transcript::kPublisherBits), subject >> Transcript::kPublisherBits);
    } else if (kind == Kind::event) {
      find_event(subject, *next++);
    } else if (kind == Kind::short_delivery) {
      steps_.push_back({kind, low_bits(subject, Transcript::kSessionBits), first, 1, event_});
      numbers_.push_back(subject >> Transcript::kSessionBits);
    } else {
      const std::uint32_t count = kind == Kind::delivery ? *next++ : 1;
      steps_.push_back({kind, subject, first, count, event_});
      for (; numbers_.size() < first + count; next += 2)
        numbers_.push_back(load<std::int64_t>(reinterpret_cast<const char*>(next)));
    }
  }
  word_ = next == end ? 0 : next - chunk.words.get();
  if (next != end) return;
  backlog_.give_back(std::move(chunk));
  backlog_.closed.pop_front();
}

/// Each check is a chain of cache misses. Taking each link of it for a whole block lets the misses of different
/// deliveries overlap.
void TranscriptChecker::check_steps(Findings& findings) {
  for (const Step& step : steps_)
    if (step.is_delivery()) session(step.session).prefetch_table(numbers_of(step));
  for (const Step& step : steps_)
    if (step.is_delivery()) session(step.session).prefetch_filters(step.event.publisher, numbers_of(step));
  for (const Step& step : steps_) {
    SessionCheck& check = sessions_[step.session].check;
    const auto& [publisher, sequence, values] = step.event;
    if (!step.is_delivery())
      check_answer(step);
    else if (values)
      check.delivered({values[0].bits, publisher, sequence}, {values + 1, columns_}, numbers_of(step), findings);
    else
      findings.note(Wrong::altered, "{} got event {} of publisher {}, which does not exist", check.name(), sequence,
                    publisher);
  }
}

void TranscriptChecker::check_answer(const Step& step) {
  SessionCheck& check = sessions_[step.session].check;
  for (auto& sent = backlog_.sent; !check.has_pending(); sent.pop_front())
    sessions_[sent.front().session].check.sent(std::move(sent.front().change));
  check.answered(step.kind == Transcript::Kind::accepted, numbers_[step.first_number]);
}

}  // namespace weir::bench
