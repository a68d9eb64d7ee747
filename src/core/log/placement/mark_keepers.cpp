#include "core/log/placement/mark_keepers.h"

#include "core/cluster/settings.h"

namespace weir {
namespace {

/// More are asked than are given the mark, since some may have been down then.
constexpr std::size_t kGiven = 2, kAsked = 4;

}  // namespace

void MarkKeepers::give(Offset saved) {
  std::size_t given = 0;
  for (const BrokerId broker : selector_.holders()) {
    if (placement_.names(broker)) continue;
    if (const Link link = peers_.reach(broker))
      peers_.send(link, replication::KeptMark{log_, {placement_.start.id, saved}});
    if (!peers_.detector().is_down(broker) && ++given == kGiven) return;
  }
}

bool MarkKeepers::refresh(std::uint64_t partners_incarnation) {
  if (const std::pair under(placement_.epoch, partners_incarnation); std::exchange(asked_under_, under) != under) {
    question_ = context_.clock.now.time_since_epoch().count() | 1;
    deadline_ = context_.clock.now + std::min(context_.settings[setting::heartbeat_timeout], 5 * kLongestRoundTrip);
    unanswered_.clear();
    for (const BrokerId broker : selector_.holders())
      if (!placement_.names(broker) && unanswered_.size() < kAsked) unanswered_[broker] = {};
  }
  // This goes on after the deadline, or two holders that had heard different marks could each wait for the other.
  for (auto& [broker, asked_on] : unanswered_)
    if (const Link link = peers_.reach(broker); link && std::exchange(asked_on, link) != link)
      peers_.send(link, replication::KeptMark{.log = log_, .question = question_});
  return unanswered_.empty() || context_.clock.due(deadline_);
}

void MarkKeepers::on(Link from, const replication::KeptMark& reply) {
  latest_ = std::max(latest_, reply.saved);
  if (reply.saved.start == placement_.start.id && epoch_of(reply.saved.offset) <= placement_.epoch)
    highest_ = {reply.saved.start, std::max(mark(), reply.saved.offset)};
  if (reply.answer == question_) unanswered_.erase(from.peer);
}

}  // namespace weir
