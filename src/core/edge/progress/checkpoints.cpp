#include "core/edge/progress/checkpoints.h"

#include "base/check.h"
#include "base/pipelined.h"
#include "core/edge/sessions/settings.h"
#include "protocol/client/progress.h"

namespace weir {
namespace {

using Kind = CheckpointItem::Kind;

/// With many connections each is checkpointed less often, which only makes a replay after a failover longer.
constexpr Duration kLeastBetweenRoutineCheckpoints = 2ms;
/// This many refusals may stay in a session's record until its next change.
constexpr std::size_t kRefusalsNotWorthACheckpoint = 32;
/// A connection with more sessions gets fewer checkpoints for its bytes, since each has an item for every session.
/// It gets fewer still while its client confirms promptly.
constexpr std::size_t kFewSessions = 8;
constexpr std::size_t kFewItems = 4;
/// These bound the memory of a client that reads and never confirms. They cover a backlog of 32 MiB.
constexpr std::size_t kMostUnconfirmed = 1000, kMostUnconfirmedItems = 8192;

bool has_room_for_a_checkpoint(const ClientConnection& connection) {
  const std::size_t unconfirmed = connection.checkpoints().unconfirmed.size();
  return unconfirmed < kMostUnconfirmed && unconfirmed * connection.sessions().size() < kMostUnconfirmedItems;
}

/// A client that has yet to confirm a routine checkpoint is sent fewer, the later it is. With none, its offsets would
/// be up to twice as far behind as it is itself. Unconfirmed change batches do not count, or a client that keeps
/// changing one session's filters would never have the others' offsets stored.
bool is_due_routine_items(const ClientConnection& connection, Instant now, Duration round) {
  constexpr int kPartsOfDelay = 16;
  const auto is_routine = [](const ClientConnection::SentCheckpoint& sent) {
    return std::ranges::count(sent.items, Kind::routine, &CheckpointItem::kind) > 0;
  };
  const auto& unconfirmed = connection.checkpoints().unconfirmed;
  const auto last = std::find_if(unconfirmed.rbegin(), unconfirmed.rend(), is_routine);
  if (last == unconfirmed.rend()) return true;
  const Duration spacing = std::max(2 * round, (now - unconfirmed.front().sent_at) / kPartsOfDelay);
  return now - last->sent_at >= spacing && connection.output().has_unconfirmed && has_room_for_a_checkpoint(connection);
}

/// Whether the client may have had events that the offsets of a routine item do not cover.
bool may_be_ahead_of_its_offsets(const Session& session) {
  if (session.is_diverted() && session.diversion()->may_be_ahead_of_queue() && session.diversion()->queued_bytes() > 0)
    return true;
  if (session.state == Session::State::live) return false;
  if (session.is_diverted() && session.diversion()->is_waiting() && session.diversion()->queued_bytes() > 0)
    return true;
  const SessionProgress& progress = session.progress();
  return progress.is_ahead_of_sent || progress.is_within_batch || progress.has_gap;
}

/// Drops the items of sessions that have ended, which would keep those sessions in memory, and the checkpoints that
/// then have none. The oldest checkpoint stays, to show how long the client has been silent, and so does the newest,
/// which later items may wait for. Sweeps are so far apart that they take constant time for each item.
void sweep(ClientConnection::CheckpointQueue& queue) {
  constexpr std::size_t kLeastItemsBetweenSweeps = 32;
  queue.items_until_sweep = kLeastItemsBetweenSweeps;
  if (queue.unconfirmed.empty()) return;
  for (ClientConnection::SentCheckpoint& sent : queue.unconfirmed) {
    if (std::erase_if(sent.items, [](const CheckpointItem& item) { return !item.session->number(); }))
      sent.items.shrink_to_fit();
    queue.items_until_sweep += sent.items.size();
  }
  const std::uint64_t oldest = queue.unconfirmed.front().number, newest = queue.unconfirmed.back().number;
  std::erase_if(queue.unconfirmed, [&](const ClientConnection::SentCheckpoint& sent) {
    return sent.items.empty() && sent.number != oldest && sent.number != newest;
  });
}

}  // namespace

Checkpoints::Checkpoints(const Settings& settings, TurnClock& clock, Network& network, SessionRegistry& sessions,
                         Dispatcher& dispatcher, LiveOffsets& offsets, BeforeCheckpoint before_checkpoint)
    : settings_(settings),
      clock_(clock),
      network_(network),
      sessions_(sessions),
      writer_(dispatcher.writer()),
      offsets_(offsets),
      before_checkpoint_(std::move(before_checkpoint)) {}

void Checkpoints::add(Session& session, Kind kind, OffsetVector offsets) {
  if (session.is_diverted() && kind != Kind::routine) writer_.flush(session);
  ClientConnection::CheckpointQueue& queue = session.connection->checkpoints.edit();
  if (queue.next.empty()) to_send_.push_back(session.connection->id);
  if (queue.next.capacity() == 0) queue.next.reserve(kFewItems);
  if (queue.items_until_sweep > 0) --queue.items_until_sweep;
  // The item may be the only one of its checkpoint, and the last to refer to its session and its offsets.
  const std::size_t bytes = kFewItems * sizeof(CheckpointItem) + sizeof(ClientConnection::SentCheckpoint) +
                            sizeof(Session) + (offsets ? offsets->size() * sizeof(Offset) : 0);
  queue.next.push_back({kind, &session, std::move(offsets), 0, {sessions_.checkpoint_bytes_of(session), bytes}});
}

/// The connections are visited in rotation, at an even pace, because visiting all at once would make one long turn.
void Checkpoints::add_routine_items() {
  auto& connections = sessions_.connections();
  if (connections.empty() || clock_.now < next_routine_) return;
  const Duration round = settings_[setting::checkpoint];
  const Duration spacing = std::max<Duration>(round / connections.size(), kLeastBetweenRoutineCheckpoints);
  next_routine_ = std::max(next_routine_, clock_.now - round);
  for (auto next = connections.upper_bound(last_routine_); next_routine_ <= clock_.now; ++next) {
    if (next == connections.end()) next = connections.begin();
    last_routine_ = next->first;
    if (is_due_routine_items(next->second, clock_.now, round)) add_routine_items(next->second);
    next_routine_ += spacing;
  }
}

void Checkpoints::send_if_much_was_delivered(ClientConnection& connection) {
  if (connection.output().bytes_since_routine < spacing_bytes()) return;
  const std::size_t sessions = connection.sessions().size(), unconfirmed = connection.checkpoints().unconfirmed.size();
  const bool is_prompt = unconfirmed == 0 || clock_.now - connection.checkpoints().unconfirmed.front().sent_at <
                                                 settings_[setting::checkpoint];
  const std::size_t sessions_for_a_spacing = is_prompt && sessions > kFewSessions ? 1 : kFewSessions;
  if (connection.output().bytes_since_routine < spacing_bytes() * sessions / sessions_for_a_spacing) return;
  send_routine(connection);
}

void Checkpoints::send_if_it_has_moved_on(Session& session) {
  const bool is_waiting = session.is_diverted() && session.diversion()->is_waiting() && !session.is_looking_ahead();
  if (is_waiting) session.diversion()->note_reached(offsets_.reached(session));
  if (is_waiting || session.connection->output().has_unconfirmed) send_routine(*session.connection);
}

void Checkpoints::send_routine(ClientConnection& connection) {
  if (!has_room_for_a_checkpoint(connection)) return;
  add_routine_items(connection);
  if (connection.checkpoints().next.empty()) return;
  write(connection);
}

void Checkpoints::add_routine_items(ClientConnection& connection) {
  writer_.note_routine_checkpoint(connection);
  for (const auto& [channel, session] : connection.sessions()) session->prefetch_head();
  ClientConnection::CheckpointQueue& queue = connection.checkpoints.edit();
  queue.next.reserve(connection.sessions().size());
  std::vector<wire::Channel> left_out;
  for (const auto& [channel, session] : connection.sessions())
    if (!add_routine_item(*session)) left_out.push_back(channel);
  if (queue.next.empty()) return;
  queue.is_routine = true;
  queue.left_out = std::move(left_out);
}

bool Checkpoints::add_routine_item(Session& session) {
  if (!session.is_active() || session.batch_size()) return false;
  if (session.was_refused() && session.changes().pending.empty()) ask_if_refusals_were_heard(session);
  if (!session.logged()) return true;
  OffsetVector reached = offsets_.reached(session);
  if (session.is_diverted()) reached = session.diversion()->take_confirmable(std::move(reached));
  if (!reached) return false;
  if (is_short_of(*session.logged(), *reached)) add(session, Kind::routine, std::move(reached));
  return !may_be_ahead_of_its_offsets(session);
}

/// A record keeps a refusal until a later change says that the client has heard it, but there may never be a later
/// change. The confirmation of a checkpoint that followed the refusals proves the same.
void Checkpoints::ask_if_refusals_were_heard(Session& session) {
  session.was_refused.edit() = false;
  if (session.record().outcomes.refusals.size() <= kRefusalsNotWorthACheckpoint) return;
  add(session, Kind::routine, nullptr);
  ClientConnection::CheckpointQueue& queue = session.connection->checkpoints.edit();
  queue.next.back().answered = session.changes().answered;
  queue.must_send = true;
}

void Checkpoints::ask_if_renewal_was_handled(Session& session, wire::SubscriptionId id) {
  add(session, Kind::routine, nullptr);
  session.connection->checkpoints.edit().next.back().renewed = id;
  insist(*session.connection);
}

void Checkpoints::forget_refusals(Session& session, std::uint64_t heard) {
  if (session.changes().pending.empty() && session.changes().answered == heard)
    session.group->write(SessionTable::RequestsTaken{session.number(), heard, heard});
  else
    note_refusal(session);  // There have been later changes, so ask again after those.
}

void Checkpoints::write(ClientConnection& connection) {
  ClientConnection::CheckpointQueue& queue = connection.checkpoints.edit();
  queue.must_send = false;
  ++queue.last_number;
  if (writer_.take_unconfirmed(connection)) {
    queue.last_after_events = queue.last_number;
    before_checkpoint_(connection);
  }
  if (queue.next.capacity() > std::max(kFewItems, 2 * queue.next.size())) queue.next.shrink_to_fit();
  queue.unconfirmed.push_back({queue.last_number, std::exchange(queue.next, {}), clock_.now});
  wire::write(network_.output(connection.id),
              wire::Checkpoint{queue.last_number, /*is_partial=*/!std::exchange(queue.is_routine, false),
                               std::exchange(queue.left_out, {})});
  if (queue.items_until_sweep == 0) sweep(queue);
}

void Checkpoints::send(Listener& listener) {
  take_confirmations(listener);
  for (const ConnectionId id : to_send_) {
    ClientConnection* connection = sessions_.find(id);
    if (!connection || connection->checkpoints().next.empty()) continue;
    ClientConnection::CheckpointQueue& queue = connection->checkpoints.edit();
    if (connection->output().has_unconfirmed || queue.must_send) {
      write(*connection);
      continue;
    }
    // Nothing has been delivered since the last checkpoint, so its confirmation will do, even if it has already come.
    for (CheckpointItem& item : queue.next) {
      if (queue.unconfirmed.empty())
        act_on(item, listener);
      else
        queue.unconfirmed.back().items.push_back(std::move(item));
    }
    queue.next.clear();
    queue.is_routine = false;
    queue.left_out.clear();
    if (queue.items_until_sweep == 0) sweep(queue);
  }
  to_send_.clear();
}

void Checkpoints::confirm(ConnectionId id, std::uint64_t checkpoint, Listener& listener) {
  constexpr std::size_t kMostGathered = 256;
  confirmations_.push_back({id, checkpoint});
  if (confirmations_.size() == kMostGathered) take_confirmations(listener);
}

void Checkpoints::take_confirmations(Listener& listener) {
  constexpr std::size_t kItemsTogether = 512;
  if (confirmations_.empty()) return;
  for (Confirmation& confirmation : confirmations_) confirmation.connection = sessions_.find(confirmation.id);
  std::erase_if(confirmations_, [](const Confirmation& confirmation) { return !confirmation.connection; });
  const auto oldest = [](const Confirmation& confirmation) {
    const auto& unconfirmed = confirmation.connection->checkpoints().unconfirmed;
    return unconfirmed.empty() ? nullptr : &unconfirmed.front();
  };
  for_each_pipelined(
      confirmations_, [](const Confirmation& confirmation) { prefetch_for_adding(*confirmation.connection); },
      [&](const Confirmation& confirmation) {
        if (const auto* sent = oldest(confirmation)) prefetch(sent, sizeof *sent);
      },
      [&](const Confirmation& confirmation) {
        if (const auto* sent = oldest(confirmation))
          prefetch(sent->items.data(), std::min(sent->items.size(), 2 * kFewItems) * sizeof(CheckpointItem));
      },
      [&](const Confirmation& confirmation) {
        auto& unconfirmed = confirmation.connection->checkpoints.edit().unconfirmed;
        for (; !unconfirmed.empty() && unconfirmed.front().number <= confirmation.checkpoint; unconfirmed.pop_front()) {
          for (CheckpointItem& item : unconfirmed.front().items) {
            confirmed_.push_back(std::move(item));
            if (confirmed_.size() == kItemsTogether) act_on_confirmed(listener);
          }
        }
      });
  confirmations_.clear();
  act_on_confirmed(listener);
}

void Checkpoints::flush_groups() {
  const Instant due_at = next_progress_;
  for (auto& [id, group] : sessions_.groups()) {
    if (group.has_only_progress()) {
      if (!clock_.due(due_at)) continue;
      next_progress_ = clock_.now + settings_[setting::checkpoint] / 2;
    }
    group.flush();
  }
}

void Checkpoints::act_on_confirmed(Listener& listener) {
  for_each_pipelined(
      confirmed_,
      [](const CheckpointItem& item) {
        if (item.kind == Kind::change_batch)
          item.session->prefetch();
        else
          item.session->prefetch_head();
      },
      [](const CheckpointItem& item) {
        prefetch_references(item.session->logged());
        if (item.kind == Kind::change_batch) item.session->prefetch_pending();
      },
      [](const CheckpointItem& item) {
        if (item.kind == Kind::change_batch) item.session->prefetch_changes();
      },
      [](const CheckpointItem& item) {
        if (item.kind != Kind::change_batch) return;
        for (std::size_t at = 0; at < std::min<std::size_t>(item.session->batch_size(), Session::kChangesPrefetched);
             ++at)
          item.session->changes().pending[at]->prefetch_selector();
      },
      [&](const CheckpointItem& item) { act_on(item, listener); });
  confirmed_.clear();
}

void Checkpoints::act_on(const CheckpointItem& item, Listener& listener) {
  Session& session = *item.session;
  if (!session.number()) return;  // It has ended meanwhile.
  if (item.kind == Kind::change_batch) return listener.on_batch_confirmed(session, item.offsets);
  WEIR_CHECK(item.kind == Kind::routine || item.kind == Kind::restart || session.state == Session::State::ending);
  if (item.kind == Kind::gap)
    return sessions_.stop_at_gap(session, without_gaps(*item.offsets, *session.progress().beyond_gaps));
  const bool is_closing = item.kind == Kind::close;
  if (item.offsets && session.logged()) {
    SessionGroup& group = *session.group;
    // Until a session has stopped, its record stays before any gap, so that another edge would find that too.
    OffsetVector offsets = has_gap(item.offsets) ? without_gaps(*item.offsets, *session.logged()) : item.offsets;
    // While a disk hangs, the entries would pile up in memory.
    if (is_closing)
      group.write_offsets(session, offsets);
    else if (!group.log().is_congested() && group.reserve_allowance().admit_progress(session.number()))
      group.write_progress(session, offsets);
    else
      group.put_off_offsets(session, std::move(offsets));
  }
  if (item.renewed && session.record().has_outdated_snapshot(*item.renewed))
    session.group->write(SessionTable::LeavesWanted{session.number(), *item.renewed, SessionTable::Snapshot::current});
  if (item.answered) forget_refusals(session, item.answered);
  // A client may confirm a long backlog at once, and an entry that outgrew a frame could never be copied.
  if (!is_closing) session.group->limit_entry(settings_[setting::chunk_bytes]);
  if (is_closing) sessions_.end(session, {Code::closed, "closed"});
  if (item.kind == Kind::restart) sessions_.redirect(session);
}

}  // namespace weir
