#include "core/transit/stream/standby_service.h"

namespace weir {

bool StandbyService::is_held(std::string_view name) const {
  return channels_.holder_of(name) || context_.clock.now < standbys_.kept_until(name);
}

void StandbyService::stand_by(ChannelKey key, const wire::Open& open, Bytes entitlement) {
  if (!standbys_.add(open.name, key)) return channels_.redirect(key);
  PublisherChannel& channel = channels_.add(key);
  channel.wanted_name = open.name;
  channel.sequence_epoch = open.sequence_epoch;
  tell_standby(key, open.name, entitlement);
}

/// Only an open holder's channel knows what is saved, as opposed to appended.
void StandbyService::tell_standby(ChannelKey key, std::string_view name, std::optional<Bytes> entitlement) {
  const auto holder = channels_.holder_of(name);
  const std::uint64_t epoch = channels_.at(key).sequence_epoch;
  const PublisherChannel* const held = holder ? &channels_.at(*holder) : nullptr;
  const auto saved = held ? held->last_saved.seen_from(epoch, held->sequence_epoch) : wire::LastSequence{};
  // The stream's latest receipt would show by its changes that others are publishing.
  channels_.send(key, wire::StandingBy{key.channel, saved, held ? Bytes(held->receipt) : Bytes(),
                                       entitlement.has_value(), entitlement.value_or(Bytes()), name, stream_});
}

void StandbyService::work() {
  if (standbys_.waiting().empty()) return;
  const bool probes = context_.clock.now >= standbys_.next_probe;
  if (probes) standbys_.next_probe = context_.clock.now + Standbys::kProbeInterval;
  context_.clock.wake_at(standbys_.next_probe);
  std::vector<ChannelKey> released;
  for (const auto& [name, keys] : standbys_.waiting()) {
    if (probes) probe_holder(name);
    if (!is_held(name)) {
      released.insert(released.end(), keys.begin(), keys.end());
      continue;
    }
    if (!channels_.holder_of(name)) context_.clock.wake_at(standbys_.kept_until(name));
    if (probes)
      for (const ChannelKey key : keys) tell_standby(key, name);
  }
  if (probes) heard_from_.clear();
  // Each asks again, which shows that it is alive. The first gets the name, and the others wait for that one.
  for (const ChannelKey key : released) {
    const wire::Claim claim = publisher_table_.find(channels_.at(key).wanted_name)->holder().claim();
    channels_.send(key, wire::Redirect{key.channel, stream_, {}, claim});
    channels_.remove(key);
  }
}

/// A frozen process or a lost machine leaves its connection open, so a holder that has gone silent is sent away.
void StandbyService::probe_holder(std::string_view name) {
  const auto holder = channels_.holder_of(name);
  if (!holder) return;
  const ChannelKey key = *holder;
  PublisherChannel& channel = channels_.at(key);
  const std::size_t partial_bytes = channels_.partial_bytes(key.connection);
  const bool is_sending = std::exchange(channel.partial_bytes_at_probe, partial_bytes) < partial_bytes;
  if (is_sending || heard_from_.contains(key.connection)) channel.silent_probes = 0;
  if (!channel.answers_probes || !channel.is_open || channel.awaits_room || channel.answered < channel.taken ||
      channels_.queue().is_waiting(key)) {
    channel.silent_probes = 0;
  } else if (channel.silent_probes > Standbys::kMostUnansweredProbes) {
    context_.telemetry.notice("publisher_silent", name);
    channels_.send(key, wire::Redirect{key.channel, stream_});
    channels_.remove(key);
  } else if (channel.silent_probes++ > 0) {
    channels_.send(key, wire::Answered{key.channel, channel.answered, false, /*is_probe=*/true});
  }
}

}  // namespace weir
