#include "core/transit/stream/publisher_channels.h"

#include "base/check.h"
#include "core/transit/stream/metrics.h"

namespace weir {

PublisherChannel* PublisherChannels::find(ChannelKey key) {
  const auto found = channels_.find(key);
  return found == channels_.end() ? nullptr : &found->second;
}

std::optional<ChannelKey> PublisherChannels::holder_of(std::string_view name) const {
  const auto found = channels_by_name_.find(name);
  return found == channels_by_name_.end() ? std::nullopt : std::optional(found->second);
}

PublisherChannel& PublisherChannels::add(ChannelKey key, PublisherChannel channel) {
  const bool is_sole_holder = channel.name.empty() || channels_by_name_.emplace(channel.name, key).second;
  WEIR_CHECK(is_sole_holder && !channels_.contains(key));
  return channels_[key] = std::move(channel);
}

std::size_t PublisherChannels::count_awaiting_room() const {
  return std::ranges::count_if(channels_, [](const auto& open) { return open.second.awaits_room; });
}

void PublisherChannels::answer(const PendingAnswer& saved, Bytes receipt) {
  const auto [key, through, last_sequence] = saved;
  const auto found = channels_.find(key);
  if (found == channels_.end()) return;
  PublisherChannel& channel = found->second;
  const PublisherTable::Publisher* publisher = publisher_table_.find(channel.name);
  WEIR_CHECK(channel.is_open && publisher && through <= channel.taken);
  if (channel.takes_receipts && through > channel.answered) send(key, wire::Receipt{key.channel, receipt});
  publisher->outcomes.answer(network_.output(key.connection), key.channel, channel.answered, through);
  if (channel.is_awaited && channel.is_ranked)
    wire::write(network_.output(key.connection), wire::Answered{key.channel, through, /*is_awaited=*/true});
  channel.answered = through;
  channel.last_saved = last_sequence;
  channel.receipt = receipt;
  channel.answered_at = context_.clock.now;
}

void PublisherChannels::enqueue(ChannelKey key, const PublisherChannel& channel, const wire::Publish& publish,
                                bool is_over_rate) {
  if (!queue_.has_frames(key)) {
    if (is_over_rate)
      ++context_.telemetry.counters[metric::publishers_throttled];
    else
      context_.telemetry.notice("publisher_back_pressured");
  }
  queue_.push(key, channel.account, publish);
  const PublishQueue::Pressure pressure = queue_.pressure(key);
  if (pressure == PublishQueue::Pressure::excessive) {
    redirect(key);  // Nothing is lost: the client opens the channel again, and sends again what was not taken.
  } else if (pressure == PublishQueue::Pressure::high) {
    paused_.insert(key);
    // Pause it every time, since another stream may have resumed the same connection.
    network_.pause_input(key.connection, true);
  }
}

void PublisherChannels::resume_input() {
  std::erase_if(paused_, [this](ChannelKey key) {
    if (queue_.pressure(key) != PublishQueue::Pressure::low) return false;
    network_.pause_input(key.connection, false);
    return true;
  });
}

void PublisherChannels::cut_short_if_throttled(ChannelKey key) {
  PublisherChannel& channel = channels_.at(key);
  const bool is_over_rate = channel.account && channel.account->publishing.allowed_at() > context_.clock.now;
  if (!is_over_rate || !queue_.has_frames(key) || queue_.is_heavy_alone(key)) return;
  // The Redirect could wait behind the sessions' deliveries until a standby had taken the name.
  if (channel.answers_probes || standbys_.waiting().contains(channel.name)) return;
  channel.is_cut_short = true;
  paused_.erase(key);
  network_.pause_input(key.connection, false);
}

void PublisherChannels::note_unread(ConnectionId connection) {
  auto next = channels_.lower_bound({connection, 0});
  for (; next != channels_.end() && next->first.connection == connection; ++next) next->second.silent_probes = 0;
}

/// The connection is still read, since it may carry the very confirmations that will free the room.
void PublisherChannels::await_room(PublisherChannel& channel, std::string_view name, Duration at_least) {
  channel.retry_at = context_.clock.now + at_least;
  context_.telemetry.notice("publisher_awaits_room", name);
  channel.awaits_room = is_anybody_awaiting_room_ = true;
}

/// Redirects the publishers whose events were dropped unanswered, so that they open again and resend them.
void PublisherChannels::redirect_those_awaiting_room(bool is_full) {
  if (!std::exchange(is_anybody_awaiting_room_, false)) return;
  for (auto next = channels_.begin(); next != channels_.end();) {
    const auto& [key, channel] = *next++;
    if (channel.awaits_room && ((is_full && !channel.sequence.empty()) || context_.clock.now < channel.retry_at))
      is_anybody_awaiting_room_ = true;
    else if (channel.awaits_room)
      redirect(key);
  }
}

void PublisherChannels::end(ChannelKey key, const Error& why) {
  wire::write(network_.output(key.connection), wire::Ended{key.channel, why.code, why.message});
  remove(key);
}

void PublisherChannels::redirect(ChannelKey key) {
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, stream_});
  remove(key, Handovers::kReturnTime);
}

void PublisherChannels::redirect_all() {
  while (!channels_.empty()) redirect(channels_.begin()->first);
  WEIR_CHECK(channels_by_name_.empty() && queue_.empty() && paused_.empty());
}

void PublisherChannels::remove(ChannelKey key, Duration return_time) {
  const auto channel = channels_.extract(key);
  if (!channel) return;
  queue_.erase(key);
  if (paused_.erase(key)) network_.pause_input(key.connection, false);
  if (!channel.mapped().wanted_name.empty()) standbys_.remove(channel.mapped().wanted_name, key);
  if (channel.mapped().name.empty()) return;
  const bool will_return = return_time > 0s;
  standbys_.expect_holder_by(channel.mapped().name, context_.clock.now + return_time);
  if (channel.mapped().is_ranked) handovers_.on_holder_left(channel.mapped().name, will_return, context_.clock.now);
  const auto named = channels_by_name_.extract(channel.mapped().name);
  WEIR_CHECK(named && named.mapped() == key);
}

void PublisherChannels::disconnect(ConnectionId connection, bool will_return) {
  auto next = channels_.lower_bound({connection, 0});
  while (next != channels_.end() && next->first.connection == connection)
    remove((next++)->first, will_return ? Handovers::kReturnTime : Standbys::kReconnectTime);
}

void PublisherChannels::on_outage() {
  handovers_.on_outage(context_.clock.now);
  standbys_.expect_all_holders_by(context_.clock.now + Handovers::kReturnTime);
}

}  // namespace weir
