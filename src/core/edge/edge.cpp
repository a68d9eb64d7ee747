// The edge: events coming in, and the order of work in a beat.

#include "core/edge/edge.h"

#include "base/check.h"

namespace weir {
namespace {

/// Filters parsed or indexed in one beat. It keeps turns short when a whole tenant arrives at once.
constexpr int kFiltersPerTurn = 600;
constexpr std::size_t kArrivalsWorthTaking = 32;

}  // namespace

Edge::Edge(FlowTable& board, Network& network, OnErased on_erased)
    : context_(board.context),
      network_(network),
      on_erased_(std::move(on_erased)),
      upstream_(board, *this),
      dispatcher_(context_, network, upstream_.summary()),
      catch_up_(board, dispatcher_, upstream_, *this),
      retention_(board, upstream_, *this) {}

void Edge::lead(Replica& replica) {
  WEIR_CHECK(!groups_.contains(replica.id()));
  groups_.try_emplace(replica.id(), replica, [this](const auto& sessions) {
    to_close_.insert(to_close_.end(), sessions.begin(), sessions.end());
  });
  count_usage();
}

void Edge::stop_leading(LogId group) {
  send_elsewhere(groups_.at(group));
  WEIR_CHECK(groups_.at(group).attached_count() == 0);
  groups_.erase(group);
  usage_may_have_fallen_ = true;
  retention_.forget(group);
}

Session* Edge::find(ChannelKey channel_key) const {
  const auto found = channel_keys_.find(channel_key);
  return found == channel_keys_.end() ? nullptr : found->second;
}

const OffsetVector& Edge::offset_vector() {
  if (offset_vector_) return offset_vector_;
  Offsets offsets(context_.cluster.membership.shape.streams);
  for (flow::Stream stream = 0; stream < offsets.size(); ++stream) offsets[stream] = upstream_.cursor(stream);
  return offset_vector_ = offset_vector_at(std::move(offsets));
}

/// The cut up to which the session has been sent all that it is owed.
OffsetVector Edge::reached(const Session& session) {
  if (session.state == State::live && !session.is_holding) return offset_vector();
  if (!session.replayed) return session.sent;
  WEIR_CHECK(session.state == State::catching_up && session.sent);
  Offsets offsets = *session.sent;
  raise(offsets, *session.replayed);
  return offset_vector_at(std::move(offsets));
}

void Edge::consume(const flow::Batch& batch) {
  if (batch.lost) {
    for (auto& [connection, line] : lines_)
      for (auto& [channel, session] : line.sessions)
        if ((session->state == State::live && session->sent) || session->replayed) on_events_lost(*session);
  }
  if (offset_vector_ && (*offset_vector_)[batch.stream] != batch.to) offset_vector_ = nullptr;
  catch_up_.record(batch);
  dispatcher_.gather_live(batch);
  if (dispatcher_.gathered_bytes() <= 2 * context_.settings.chunk_bytes) return;
  deliver();
  next_beat_ = context_.clock.now;  // It must see what has been written.
}

/// Until this has been called, offset_vector() is ahead of what sessions have been sent.
void Edge::deliver() {
  const bool is_complete = dispatcher_.deliver_live();
  for (const SessionRef& session : dispatcher_.take_overflowed()) {
    context_.telemetry.notice(session->is_holding ? "hold_overflowed" : "output_overflowed", session->record().name);
    fall_behind_partly_sent(*session, session->is_holding ? session->sent : delivered_);
  }
  if (!is_complete) leave_all_to_catch_up();
  delivered_ = offset_vector();
}

bool Edge::has_much_to_deliver() const {
  return context_.clock.now >= next_beat_ && dispatcher_.gathered_bytes() > context_.settings.chunk_bytes / 16;
}

/// All that makes a packet is done together, so that each client, relay and backup gets one for each beat. An edge that
/// has delivered nothing lately does not wait.
void Edge::work() {
  upstream_.repair_gaps();
  release_paced();
  if (context_.clock.housekeeping || context_.clock.due(next_beat_))
    beat();
  else if (int budget = kFiltersPerTurn; !to_admit_.empty())
    admit_changes(budget);
  context_.clock.wake_at(std::min(pacer_.next_release(), change_batch_pacer_.next_release()));
}

void Edge::beat() {
  close_change_batches(to_close_);
  to_close_.clear();
  deliver();
  catch_up_.work();
  dispatcher_.charge_tenants();
  int budget = kFiltersPerTurn;
  open_change_batches(budget);
  // Sessions that have failed over are already late, but the changes of the others must not starve meanwhile.
  budget = kFiltersPerTurn;
  join(budget);
  // A change can go nowhere before the next fence, and a few together cost far less than each alone.
  if (!arrivals_.empty() && !context_.puts_off() && (arrivals_.size() >= kArrivalsWorthTaking || upstream_.may_fence()))
    take_arrivals();
  budget = std::max(budget, kFiltersPerTurn / 2);
  admit_changes(budget);
  const bool has_more = !to_install_.empty() || !to_wake_.empty();
  if (has_more) context_.clock.wake_at(context_.clock.now);
  const bool rests = !has_more && !catch_up_.is_replaying() && !dispatcher_.written().empty();
  next_beat_ = context_.clock.now + (rests ? context_.clock.priority.stretched(context_.settings.edge_tick) : 0s);

  for (Line* line : dispatcher_.written()) check_backlog(*line);
  if (catch_up_.has_waiting() && !join_batch_) catch_up_.start(offset_vector());
  if (context_.clock.housekeeping) do_housekeeping();
  if (context_.clock.housekeeping) tidy_quarantine();
  if (!context_.puts_off()) checkpoint_lines();
  send_checkpoints();
  for (auto& [id, group] : groups_) group.flush();
  upstream_.work(context_.telemetry.counters.events_pulled, context_.telemetry.counters.events_wanted);
}

}  // namespace weir
