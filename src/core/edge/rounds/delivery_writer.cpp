#include "core/edge/rounds/delivery_writer.h"

#include "base/check.h"
#include "base/pipelined.h"
#include "core/edge/sessions/metrics.h"
#include "core/edge/sessions/settings.h"

namespace weir {

std::size_t DeliveryWriter::write(EncodedFrames encoded) {
  using Sent = EncodedFrames::Sent;
  const auto sent = std::make_shared<const std::vector<Sent>>(std::move(encoded.sent));
  const std::shared_ptr<const void> owner = sent;
  std::size_t bytes = 0;
  for_each_pipelined(
      std::span(*sent), [](const Sent& one) { prefetch(one.connection); },
      [this](const Sent& one) { network_.prefetch_connection(one.connection->id); },
      [this](const Sent& one) { network_.prefetch_output(one.connection->id); },
      [&](const Sent& one) {
        count(one.account, one.deliveries, one.frames.size());
        bytes += one.frames.size();
        note_written(*one.connection);
        std::uint32_t& since_routine = one.connection->output.edit().bytes_since_routine;
        since_routine = std::min<std::size_t>(since_routine + one.frames.size(), UINT32_MAX);
        network_.share(one.connection->id, one.frames.view(), owner);
      });
  using Held = EncodedFrames::Held;
  for_each_pipelined(
      std::span(encoded.held),
      [](const Held& piece) {
        piece.session->prefetch_head();
        prefetch(&piece.session->held);
      },
      [](const Held& piece) {
        constexpr std::size_t kMostBytesFetched = 512;
        if (const Bytes held = piece.session->held().view(); !held.empty())
          prefetch_to_write(held.data() + held.size(), std::min(piece.bytes, kMostBytesFetched));
      },
      [&](const Held& piece) { hold(*piece.session, encoded.held_frames.view().substr(piece.start, piece.bytes)); });
  for (const auto& [connection, channel] : encoded.overflowed) {
    connection->cut_short_at.edit() = context_.clock.now;
    overflows_.add(*connection->sessions().at(channel));
  }
  return bytes;
}

void DeliveryWriter::count(Account* account, std::uint64_t deliveries, std::size_t bytes) {
  context_.telemetry.counters[metric::deliveries] += deliveries;
  if (!account) return;
  account->delivered.events += deliveries;
  account->delivered.bytes += bytes;
  // That is about what it takes to encrypt and write them.
  constexpr Duration kTimeOfAWrite = 10us;
  if (bytes > 0) account->time.spend_on_events(kTimeOfAWrite + bytes * 1ns, context_.clock.now);
}

void DeliveryWriter::count_singles(const Session& session, Bytes frames) {
  std::uint64_t deliveries = 0;
  for (Bytes frame, rest = frames; wire::split_frame(rest, frame, rest.size()) == wire::Split::frame;) {
    bool is_last_part = true;
    wire::dispatch<wire::Part>(frame, [&](const wire::Part& part) { is_last_part = part.bytes_to_follow == 0; });
    deliveries += is_last_part;
  }
  count(session.account, deliveries, frames.size());
}

void DeliveryWriter::note_written(ClientConnection& connection) {
  ClientConnection::Output& output = connection.output.edit();
  output.has_unconfirmed = true;
  output.written_at = context_.clock.now;
  if (!std::exchange(output.is_listed, true)) written_.push_back(&connection);
}

void DeliveryWriter::hold(Session& session, Bytes frames) {
  if (!session.batch_size()) return pass_on(session, frames);
  if (!std::exchange(session.is_holding.edit(), true)) session.update_route();
  if (frames.empty() || session.has_overflowed()) return;
  const Settings& settings = context_.settings;
  Buffer& held = session.held.edit();
  if (held.size() > settings[setting::hold_bytes] || held_bytes_ > settings[setting::edge_backlog_bytes])
    return overflows_.add(session);
  held.append(frames);
  held_bytes_ += frames.size();
  ++context_.telemetry.counters[metric::deliveries_held];
}

void DeliveryWriter::release(Session& session) {
  WEIR_CHECK(session.batch_size() == 0);
  if (session.is_holding()) {
    WEIR_CHECK(session.held().empty() || session.state != Session::State::behind);
    pass_on(session, session.held().view());
    if (!session.held().empty()) network_.expedite(session.connection->id);
    discard_held(session);
  }
  if (!session.is_diverted() || session.diversion()->is_needed()) return;
  session.diversion.edit().reset();
  session.is_diverted.edit() = false;
  session.update_route();
}

void DeliveryWriter::pass_on(Session& session, Bytes frames) {
  if (session.is_diverted()) {
    Diversion& diversion = *session.diversion();
    const std::size_t before = diversion.queued_bytes(), most = context_.settings[setting::client_backlog_bytes];
    edited_.clear();
    diversion.take(frames, replayed_stream_, edited_);
    frames = edited_.view();
    if (before == 0 && diversion.queued_bytes() > 0) to_flush_.insert(Flush::of(session));
    const bool is_full = diversion.queued_bytes() > most;
    const bool may_wait = diversion.is_waiting() && session.progress().replayed;
    if ((is_full && !may_wait) || context_.tenants.accounts.checkpoint_bytes_of(session.account) >
                                      context_.settings[setting::edge_backlog_bytes] / 2)
      on_queue_full(session, /*is_between_entries=*/false);
    else if (is_full && !diversion.looking_from() && !std::exchange(diversion.awaits_end_of_entries, true))
      awaiting_end_of_entries_.push_back(&session);
  }
  if (frames.empty()) return;
  count_singles(session, frames);
  note_written(*session.connection);
  network_.output(session.connection->id).append(frames);
}

void DeliveryWriter::on_entries_replayed(const Offsets& cursor) {
  std::erase_if(awaiting_end_of_entries_, [&](const SessionRef& session) {
    if (!session->is_active() || !session->is_diverted()) return true;
    const Offsets* const its_cursor = session->progress().replayed;
    if (its_cursor && its_cursor != &cursor) return false;
    Diversion& diversion = *session->diversion();
    diversion.awaits_end_of_entries = false;
    if (its_cursor && diversion.is_waiting() &&
        diversion.queued_bytes() > context_.settings[setting::client_backlog_bytes])
      on_queue_full(*session, /*is_between_entries=*/true);
    return true;
  });
}

void DeliveryWriter::on_queue_full(Session& session, bool is_between_entries) {
  Diversion& diversion = *session.diversion();
  if (diversion.looking_from()) return;
  if (!diversion.is_waiting()) {
    flush(session);
    return diversion.note_early_flush(/*is_exact=*/false);
  }
  const bool is_exact = is_between_entries && !session.progress().is_ahead_of_sent;
  Offsets reached = *session.progress().sent;
  if (session.progress().replayed) raise(reached, *session.progress().replayed);
  if (!diversion.may_be_outdated_at(reached)) {
    flush(session, session.is_holding() ? nullptr : offset_vector_at(std::move(reached)));
    return diversion.note_early_flush(is_exact);
  }
  // Each pass takes a round trip to the streams, so it must bring more than a few events.
  constexpr std::size_t kLeastBytesOfAPass = 64 << 10;
  if (diversion.queued_bytes() < kLeastBytesOfAPass) return;
  context_.telemetry.notice("conflation_looks_ahead", session.name);
  diversion.look_ahead(offset_vector_at(std::move(reached)), is_exact);
  poll_soon(session);
}

void DeliveryWriter::poll_soon(Session& session) {
  to_flush_.erase(Flush::of(session));
  session.diversion()->poll_soon(context_.clock.now);
  to_flush_.insert(Flush::of(session));
}

Diversion& DeliveryWriter::divert(Session& session) {
  if (!std::exchange(session.is_diverted.edit(), true))
    session.diversion.edit() = std::make_unique<Diversion>(
        session.channel, session.options.conflate, context_.tenants.accounts.checkpoint_bytes_of(session.account),
        census_of_diversions_);
  session.update_route();
  return *session.diversion();
}

void DeliveryWriter::flush(Session& session, OffsetVector reached, const std::vector<bool>& waiting) {
  Diversion& diversion = *session.diversion();
  const std::size_t queued = diversion.queued_bytes();
  to_flush_.erase(Flush::of(session));
  Buffer& out = network_.output(session.connection->id);
  const std::size_t start = out.size();
  diversion.flush(out, context_.clock.now, std::move(reached), waiting);
  count_singles(session, out.view().substr(start));
  if (diversion.queued_bytes() < queued) note_written(*session.connection);
  if (diversion.queued_bytes() > 0) to_flush_.insert(Flush::of(session));
}

void DeliveryWriter::flush_ready(Session& session, LiveOffsets& offsets) {
  Diversion& diversion = *session.diversion();
  const OffsetVector reached = offsets.reached(session);
  if (!diversion.is_waiting() || diversion.queued_bytes() == 0) return flush(session, reached, {});
  note_where_opened(session, offsets);
  flush(session, reached, diversion.streams_waiting_at(*reached));
}

void DeliveryWriter::note_where_opened(Session& session, LiveOffsets& offsets) {
  Diversion& diversion = *session.diversion();
  const Barrier& barrier = session.progress().barrier;
  for (flow::Stream stream = 0; stream < offsets.current()->size(); ++stream) {
    if (offsets.passed(stream) >= session.join_fence()) diversion.note_opened_by(stream, offsets.cursor(stream));
    if (barrier.fence >= session.join_fence()) diversion.note_opened_by(stream, (*barrier.offsets)[stream]);
  }
}

std::vector<SessionRef> DeliveryWriter::flush_due(LiveOffsets& offsets,
                                                  const std::function<bool(flow::Stream)>& is_out_of_reach) {
  // A session that has gone would otherwise keep its queue for the rest of its interval.
  if (context_.clock.housekeeping) {
    std::erase_if(to_flush_, [](const Flush& due) { return !due.session->is_active(); });
    std::erase_if(awaiting_end_of_entries_, [](const SessionRef& session) { return !session->is_active(); });
  }
  std::vector<SessionRef> going_back;
  while (next_flush() <= context_.clock.now) {
    const SessionRef session = to_flush_.extract(to_flush_.begin()).value().session;
    if (!session->is_active()) continue;
    if (!session->is_looking_ahead()) {
      flush_ready(*session, offsets);
      continue;
    }
    note_where_opened(*session, offsets);
    // Waiting for such a stream would hold up all the others.
    std::vector<bool> out_of_reach(offsets.current()->size());
    for (flow::Stream stream = 0; stream < out_of_reach.size(); ++stream)
      out_of_reach[stream] = is_out_of_reach(stream);
    const OffsetVector reached = offsets.reached(*session);
    if (session->diversion()->may_be_outdated_at(*reached)) session->diversion()->give_back(std::move(out_of_reach));
    if (session->diversion()->may_be_outdated_at(*reached))
      poll_soon(*session);
    else
      going_back.push_back(session);
  }
  return going_back;
}

void DeliveryWriter::discard_held(Session& session) {
  WEIR_CHECK(held_bytes_ >= session.held().size());
  held_bytes_ -= session.held().size();
  session.held.edit().release();
  if (!session.is_holding()) return;  // A write would take the lines from the workers.
  session.is_holding.edit() = false;
  session.update_route();
}

void DeliveryWriter::forget(ClientConnection& connection) {
  if (connection.output().is_listed) std::erase(written_, &connection);
}

void DeliveryWriter::clear_written() {
  for (ClientConnection* connection : written_) connection->output.edit().is_listed = false;
  written_.clear();
}

}  // namespace weir
