#include "core/edge/changes/change_intake.h"

#include "base/pipelined.h"

namespace weir {
namespace {

constexpr std::size_t kRequestsTogether = 256;

}  // namespace

ChangeIntake::ChangeIntake(Context& context, Upstream& upstream, SessionRegistry& sessions, QuotaKeeper& quotas,
                           ChangePool& pool, ChangeAdmitter& admitter)
    : context_(context), upstream_(upstream), sessions_(sessions), quotas_(quotas), pool_(pool), admitter_(admitter) {}

void ChangeIntake::receive(ChannelKey channel_key, const wire::Change& request) {
  // One byte too many is enough for the parser to refuse the selector, so the rest need not be kept.
  const Bytes selector = request.selector.substr(0, kMaxTranslatedBytes + 1);
  const bool has_filter = request.op != wire::Op::unsubscribe;
  requests_.append_fixed(Request{channel_key, request.number, request.answered, request.id, context_.clock.now,
                                 upstream_.last_sent() + 1, static_cast<std::uint32_t>(selector.size()), request.op,
                                 request.wants_snapshot && has_filter, request.wants_leaves && has_filter});
  requests_.append(selector);
  // A long selector is counted against its tenant as soon as it arrives.
  if (++received_ == kRequestsTogether || ChangeAdmitter::is_long(selector)) take_all();
}

void ChangeIntake::take_all() {
  if (std::exchange(received_, 0) == 0) return;
  // While the edge floods, a change's fence need not wait until it has been admitted.
  if (upstream_.flood_fence()) upstream_.request_fence();
  for (Reader in(requests_.view()); !in.empty();) {
    const auto request = load<Request>(in.rest().data());
    taken_.push_back({request, in.bytes(sizeof request + request.selector_bytes).substr(sizeof request)});
  }
  for (Taken& taken : taken_) taken.session = sessions_.find(taken.request.channel_key);
  pool_.prefetch(taken_.size());
  for_each_pipelined(
      taken_,
      [](const Taken& taken) {
        if (taken.session) taken.session->prefetch();
      },
      [](const Taken& taken) {
        if (taken.session) taken.session->prefetch_pending();
      },
      [this](const Taken& taken) {
        if (taken.session && taken.session->is_active()) take(*taken.session, taken.request, taken.selector);
      });
  taken_.clear();
  requests_.clear();
  requests_.release_spare();
}

void ChangeIntake::take(Session& session, const Request& request, Bytes selector) {
  SessionChanges& changes = changes_of(session);
  if (session.state == Session::State::opening || request.number != changes.answered + changes.pending.size() + 1 ||
      request.answered > changes.answered || request.number - request.answered > wire::kMaxUnansweredChanges)
    return sessions_.end(session, {Code::protocol_error, "changes were sent out of turn"});
  changes.client_has = std::max(changes.client_has, request.answered);
  // An open batch keeps the figure that it was opened with, since that says what its confirmation proves.
  if (changes.client_has == changes.answered && !session.batch_size()) changes.unheard_refusal_bytes = 0;

  ChangePtr change = pool_.make();
  change->is_renewal = request.op == wire::Op::renew;
  change->op = change->is_renewal ? wire::Op::modify : request.op;
  change->id = request.id;
  change->wants_snapshot = request.wants_snapshot;
  change->wants_leaves = request.wants_leaves;
  // A refusal would fail them all, so a rate could keep a large session at its gap for ever.
  change->is_paid_for = request.number <= changes.gap_filters;
  change->arrived = request.arrived;
  change->fence = request.next_fence;
  change->selector = selector;
  if (Error error = quotas_.reserve(session, *change); error.code != Code::ok)
    return sessions_.end(session, std::move(error));
  if (changes.admitted < changes.pending.size() && changes.pending[changes.pending.size() - 1]->is_held_up)
    quotas_.note_held_up(session, *change);
  changes.may_need_queries |= request.wants_snapshot || request.wants_leaves;
  changes.pending.push_back(std::move(change));
  admitter_.queue(session);
}

}  // namespace weir
