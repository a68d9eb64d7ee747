#include "core/transit/stream/publisher_channels.h"

#include "base/check.h"
#include "core/transit/stream/metrics.h"

namespace weir {

/// An overload fills the queue, which must not bring the broker near its limit.
std::uint64_t PublisherChannels::queued_bytes_of_a_tenant(const Settings& settings) {
  constexpr std::uint64_t kShareOfMemory = 8;
  const std::uint64_t bytes = settings[setting::pending_bytes] / 2, memory = settings[setting::memory_limit];
  return memory == 0 ? bytes : std::min(bytes, memory / kShareOfMemory);
}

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
  const std::vector<PublisherTable::EarlierBase>& earlier = publisher->earlier_bases;
  auto base = std::ranges::upper_bound(earlier, channel.answered, {}, &PublisherTable::EarlierBase::through);
  for (std::uint64_t after = channel.answered; after < through;) {
    const PublisherTable::EarlierBase run =
        base == earlier.end() ? PublisherTable::EarlierBase{through, publisher->id_base} : *base++;
    const bool may_skip = publisher->key_ttl_ms != 0;
    send(key, wire::Receipt{key.channel, receipt, may_skip, may_skip ? run.id_base : 0});
    const std::uint64_t last = std::min(run.through, through);
    publisher->outcomes.answer(network_.output(key.connection), key.channel, std::exchange(after, last), last);
  }
  if (channel.is_awaited && channel.is_ranked)
    wire::write(network_.output(key.connection), wire::Answered{key.channel, through, /*is_awaited=*/true});
  channel.answered = through;
  channel.last_saved = last_sequence;
  channel.receipt = receipt;
  channel.answered_at = context_.clock.now;
}

void PublisherChannels::enqueue(ChannelKey key, const PublisherChannel& channel, const wire::Publish& publish,
                                bool is_over_rate) {
  if (!queue_.is_waiting(key)) {
    if (is_over_rate)
      ++context_.telemetry.counters[metric::publishers_throttled];
    else
      context_.telemetry.notice("publisher_back_pressured");
  }
  if (!queue_.push(key, channel.account, publish, context_.clock.now))
    context_.telemetry.counters[metric::bytes_to_resend] += publish.events.size();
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
      ask_to_resend(key);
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
  WEIR_CHECK(channels_by_name_.empty() && queue_.empty() && resending_.empty());
}

void PublisherChannels::ask_to_resend(ChannelKey key) {
  PublisherChannel& channel = channels_.at(key);
  if (!channel.is_open) return redirect(key);
  if (queue_.is_waiting(key)) queue_.erase(key);
  send(key, wire::Redirect{key.channel, stream_});
  channel.is_asked_to_resend = true;
  channel.awaits_room = false;
  resending_.emplace(key, kNever);
}

void PublisherChannels::note_open(ConnectionId connection, std::uint64_t instance) {
  auto next = resending_.lower_bound({connection, 0});
  for (; next != resending_.end() && next->first.connection == connection; ++next)
    if (channels_.at(next->first).instance == instance) next->second = context_.clock.now + Handovers::kReturnTime;
}

void PublisherChannels::replace(ChannelKey holder, ChannelKey next, const Account* account) {
  queue_.move_credit(holder, next, account);
  if (channels_.at(holder).is_asked_to_resend)
    remove(holder, Handovers::kReturnTime);
  else
    redirect(holder);
}

void PublisherChannels::do_housekeeping() {
  const Instant now = context_.clock.now;
  for (auto next = resending_.begin(); next != resending_.end();)
    if (const auto [key, given_up_at] = *next++; now >= given_up_at) remove(key);
  queue_.expire_reservations(now);
  queue_.admission().forget_old(now);
  handovers_.expire(now);
  standbys_.expire(now);
}

void PublisherChannels::remove(ChannelKey key, Duration return_time) {
  const auto channel = channels_.extract(key);
  if (!channel) return;
  queue_.erase(key);
  resending_.erase(key);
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
