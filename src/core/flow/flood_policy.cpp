#include "core/flow/flood_policy.h"

#include <cmath>

namespace weir {
namespace {

// Prices, in nanoseconds of a processor. Only their ratios matter.
constexpr double kMatchForEachDoubling = 20;  ///< For an event, each time that the number of members doubles.
constexpr double kEncoding = 60;              ///< For an event that is selected.
constexpr double kByte = 1.5;                 ///< Copied, encrypted, sent, decrypted and decoded.
constexpr double kByteBetweenSites = 4;       ///< In addition.
/// A parent's matching holds up its loop and all its children, and the parent's own parent may have to match too.
constexpr double kAtAParent = 1.5;
/// Replacing a member, here and at each parent. Boxes absorb most changes, and unmerged terms few.
constexpr double kMergedChange = 4000, kUnmergedChange = 14'000;
/// With few siblings, the parents are the same few loops that do everything else.
constexpr double kAmongFewSiblings = 2;

/// A relay's boxes decide what crosses between sites, and are cheap to keep. They are worth it if they keep back this
/// share of the feed, and so many more events for each update that they send.
constexpr double kLeastShareForBoxes = 1.0 / 3, kEventsForAnUpdateOfBoxes = 30;

/// What a good summary pulls for each event that is wanted.
constexpr double kLeastPulledForEachWanted = 1.25;
constexpr double kReturnWorthGoingBack = 2;

/// One of few siblings does not build so large a summary before there are events to judge it by.
constexpr std::size_t kManyMembers = 1 << 14;

}  // namespace

bool FloodPolicy::decide(Instant now, const Totals& totals, const Situation& situation) {
  const bool must_be_precise = situation.members == 0 || !situation.may_flood;
  if (now < required_until_) {
    if (!floods_) flood(now);
    confirmed_at_ = now;
  } else if (must_be_precise) {
    floods_ = false;
  } else if (!floods_ && peak_feed_ == 0 && situation.siblings <= kFewSiblings && situation.members >= kManyMembers) {
    flood(now);
  }

  const Totals sample{
      totals.feed - before_.feed,      totals.pulled - before_.pulled, totals.pulled_bytes - before_.pulled_bytes,
      totals.wanted - before_.wanted,  totals.added - before_.added,   totals.removed - before_.removed,
      totals.updates - before_.updates};
  const bool is_spoilt = situation.members == 0 || !situation.is_settled || sample.feed == 0;
  if (!is_spoilt && (now - sample_began_ < timing_.sample || sample.feed < timing_.sample_events)) return floods_;
  if (is_spoilt)
    confirmed_at_ += now - sample_began_;  // That time counts for neither side.
  else
    judge(now, sample, situation);
  sample_began_ = now;
  before_ = totals;
  return floods_;
}

void FloodPolicy::require_flooding(Instant now) {
  const Duration first = 10 * timing_.agreement;
  if (now < required_until_) return;
  if (required_until_ != Instant{}) required_time_.on_relapse(now - required_until_, first);
  required_until_ = now + required_time_.wait(first);
}

void FloodPolicy::judge(Instant now, const Totals& sample, const Situation& situation) {
  const double seconds = std::chrono::duration<double>(now - sample_began_).count();
  peak_feed_ = std::max(peak_feed_, sample.feed / seconds);
  const double gain = return_on_precision(seconds, sample, situation);
  if (floods_ ? gain <= kReturnWorthGoingBack || situation.is_behind : gain >= 1 || !situation.may_flood) {
    confirmed_at_ = now;
    has_paid_ = !floods_;
  } else if (!floods_) {
    const bool adds_little =
        (situation.siblings <= kFewSiblings && !situation.is_relay) || 2 * sample.pulled >= sample.feed;
    if ((adds_little && !has_paid_) || now - confirmed_at_ >= timing_.agreement) flood(now);
  } else if (now - confirmed_at_ >= timing_.agreement && now - switched_at_ >= flood_time_.wait(timing_.agreement)) {
    floods_ = false;
    has_gone_back_ = true;
    switched_at_ = confirmed_at_ = now;
  }
}

void FloodPolicy::flood(Instant now) {
  if (has_gone_back_) flood_time_.on_relapse(now - switched_at_, timing_.agreement);
  floods_ = true;
  has_paid_ = false;
  switched_at_ = confirmed_at_ = now;
}

double FloodPolicy::return_on_precision(double seconds, const Totals& sample, const Situation& situation) const {
  const double pulled = floods_ ? kLeastPulledForEachWanted * sample.wanted : sample.pulled;
  const double share = std::min(pulled / sample.feed, 1.0);
  if (situation.is_relay) {
    // Updates beyond the number of changes are those of a sweep, which soon ends.
    const double updates_for_an_event = std::min(sample.updates, sample.added) / seconds / peak_feed_;
    return (1 - share) / (kLeastShareForBoxes + kEventsForAnUpdateOfBoxes * updates_for_an_event);
  }

  const double bytes = static_cast<double>(sample.pulled_bytes) / std::max<std::uint64_t>(sample.pulled, 1);
  const double match = kMatchForEachDoubling * std::log2(situation.members + 2.0);
  // Loading or unloading many members is not churn. And churn is set against the busiest feed that there has been, so
  // that a quiet spell does not leave the child flooding when the feed returns.
  const double changes_for_an_event = std::min(sample.added, sample.removed) / seconds / peak_feed_;

  const double change = (situation.is_merged ? kMergedChange : kUnmergedChange) *
                        (situation.siblings <= kFewSiblings ? kAmongFewSiblings : 1);
  const double saved = (1 - share) * (match + bytes * (kByte + situation.share_between_sites * kByteBetweenSites));
  const double spent = kAtAParent * match / situation.siblings + share * kEncoding + changes_for_an_event * change;
  return saved / spent;
}

}  // namespace weir
