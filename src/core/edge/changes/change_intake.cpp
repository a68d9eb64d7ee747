#include "core/edge/changes/change_intake.h"

#include "base/pipelined.h"

namespace weir {
namespace {

constexpr std::size_t kMostArrivals = 256;

}  // namespace

ChangeIntake::ChangeIntake(Context& context, SessionRegistry& sessions, QuotaKeeper& quotas, ChangePool& pool,
                           ChangeAdmitter& admitter)
    : clock_(context.clock), sessions_(sessions), quotas_(quotas), pool_(pool), admitter_(admitter) {}

void ChangeIntake::receive(ChannelKey channel_key, const wire::Change& request) {
  ChangePtr change = pool_.make();
  change->op = request.op;
  change->id = request.id;
  change->wants_snapshot = request.wants_snapshot && request.op != wire::Op::unsubscribe;
  change->wants_leaves = request.wants_leaves && request.op != wire::Op::unsubscribe;
  change->arrived = clock_.now;
  // One byte too many is enough for the parser to refuse the selector, so the rest need not be kept.
  change->selector = request.selector.substr(0, kMaxTranslatedBytes + 1);
  // A long selector is counted against its tenant as soon as it arrives.
  const bool is_long = CompileJobs::is_long(*change);
  arrivals_.push_back({channel_key, request.number, request.answered, std::move(change)});
  if (arrivals_.size() == kMostArrivals || is_long) take_arrivals();
}

void ChangeIntake::take_arrivals() {
  for (Arrival& arrival : arrivals_) arrival.session = sessions_.find(arrival.channel_key);
  for_each_pipelined(
      arrivals_,
      [](const Arrival& arrival) {
        if (arrival.session) arrival.session->prefetch();
        prefetch(arrival.change.get(), sizeof(Change));
      },
      [](const Arrival& arrival) {
        if (arrival.session) arrival.session->prefetch_pending();
      },
      [this](Arrival& arrival) {
        if (arrival.session && arrival.session->is_active()) take(*arrival.session, arrival);
      });
  arrivals_.clear();
}

void ChangeIntake::take(Session& session, Arrival& arrival) {
  Session::Changes& changes = changes_of(session);
  if (session.state == Session::State::opening || arrival.number != changes.answered + changes.pending.size() + 1 ||
      arrival.answered > changes.answered || arrival.number - arrival.answered > wire::kMaxUnansweredChanges)
    return sessions_.end(session, {Code::protocol_error, "changes were sent out of turn"});
  changes.client_has = std::max(changes.client_has, arrival.answered);
  // An open batch keeps the figure that it was opened with, since that says what its confirmation proves.
  if (changes.client_has == changes.answered && !session.batch_size()) changes.unheard_refusal_bytes = 0;
  if (Error error = quotas_.reserve(session, *arrival.change); error.code != Code::ok)
    return sessions_.end(session, std::move(error));
  changes.may_need_queries |= arrival.change->wants_snapshot || arrival.change->wants_leaves;
  changes.pending.push_back(std::move(arrival.change));
  admitter_.queue(session);
}

}  // namespace weir
