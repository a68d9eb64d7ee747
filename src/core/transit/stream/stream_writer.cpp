#include "core/transit/stream/stream_writer.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/transit/stream/metrics.h"
#include "matching/filter/event.h"
#include "protocol/publication.h"

namespace weir {
namespace {

/// Taking a frame is about as much work as taking this many bytes of events.
constexpr std::size_t kBytesOfAFrame = 256;

/// Nothing tells us when a disk has room for more keys, so their publisher tries again after so long.
constexpr Duration kWaitForRoomForKeys = 2s;

const Error kOutOfSequence{Code::protocol_error, "events were sent out of sequence"};

/// Each event gains a name and an ID on its way, so a frame of tiny ones grows many times over.
bool has_too_many_events(const wire::Publish& publish) {
  return publish.events.size() > wire::kMaxEventsInAFrame && publish.count() > wire::kMaxEventsInAFrame;
}

}  // namespace

StreamWriter::StreamWriter(Context& context, Network& network, Replica& replica)
    : context_(context),
      replica_(replica),
      publisher_table_(static_cast<const PublisherTable&>(replica.state_machine())),
      channels_(context, network, replica.id(), publisher_table_) {
  if (publisher_table_.size() > 0) channels_.on_outage();
}

StreamWriter::~StreamWriter() { channels_.redirect_all(); }

void StreamWriter::open(ChannelKey key, const wire::Open& open, Account* account, bool may_be_lost) {
  WEIR_CHECK(is_accepting());
  if (!replica_.is_disk_exhausted()) last_admitted_ = key;
  opener_.open(key, open, account, may_be_lost);
}

void StreamWriter::give_up(std::string_view name) {
  WEIR_CHECK(is_accepting());
  opener_.give_up(name);
}

/// Its note would give the name of a deleted tenant to that one's successor.
bool StreamWriter::can_erase(std::string_view name) const {
  if (!knows(name) || !is_accepting() || replica_.are_names_in_doubt() || replica_.is_disk_exhausted()) return false;
  const PublisherTable::Publisher& known = *publisher_table_.find(name);
  const Account* const account = context_.tenants.accounts.named(known.last_tenant);
  return known.last_tenant.empty() || (account && account->tenant.deletions == known.last_tenant_deletions);
}

bool StreamWriter::drop(std::string_view name) {
  // Its last values go first, a part at a time.
  const bool is_in_use = channels_.holder_of(name) || channels_.standbys().waiting().contains(name) ||
                         publisher_table_.last_values().tables().contains(name);
  if (is_in_use || !is_accepting() || replica_.is_disk_exhausted()) return false;
  wire::write(entry_.notes(), PublisherTable::NameDropped{name});
  return true;
}

Error StreamWriter::check_event(const PublisherChannel& channel, Bytes event, bool is_full) const {
  if (is_full)
    return {Code::disk_full, "a disk that holds this stream is nearly full; `weir status` says what fills it"};
  Error error = validate_event(event, /*may_have_key=*/!channel.key.attributes.empty());
  if (error.code == Code::ok && channel.account && !channel.account->publishable.accepts(EventView(event)))
    return channel.account->refusal_to_publish();
  if (error.code == Code::ok && channel.advertisement && !channel.advertisement->accepts(EventView(event)))
    return {Code::outside_advertisement, "the event does not satisfy the publisher's advertisement"};
  return error;
}

Error StreamWriter::check_event_of(std::string_view name, Bytes event) {
  const std::optional<ChannelKey> holder = channels_.holder_of(name);
  if (!holder) return {};
  const PublisherChannel& channel = channels_.at(*holder);
  Error error = check_event(channel, event, /*is_full=*/false);
  if (std::string positions; error.code == Code::ok && !channel.key.attributes.empty() &&
                             (channel.key.is_required || is_deletion(EventView(event))))
    error = wire::find_key(event, channel.key.attributes, positions);
  if (error.code != Code::ok || channel.sequence.empty()) return error;
  const Result<std::int64_t> sequence = wire::sequence_of(event, channel.sequence);
  if (!sequence) return sequence.error();
  return channel.last_taken.covers(*sequence) ? Error{Code::duplicate, "its sequence number has been used"} : Error{};
}

/// Counts the event's number as taken, unless it returns an error. A duplicate is logged and answered as a refusal is,
/// so its publisher is told the same after a failover.
Error StreamWriter::check_sequence(PublisherChannel& channel, Bytes event) const {
  const Result<std::int64_t> sequence = wire::sequence_of(event, channel.sequence);
  if (!sequence) return sequence.error();
  if (channel.last_taken.covers(*sequence)) return {Code::duplicate};
  channel.last_taken = {true, *sequence};
  return {};
}

/// A refusal is kept until its publisher says that it has received it, which a hostile publisher never does. Refusals
/// are in every snapshot of the stream and outlive their publisher, so a tenant is allowed far fewer bytes of them than
/// of requests.
bool StreamWriter::keeps_too_many_refusals(const PublisherChannel& channel) const {
  const PublisherTable::Publisher& publisher = *publisher_table_.find(channel.name);
  const PublisherTable::TenantUsage usage = publisher_table_.usage_of(publisher.tenant, publisher.tenant_deletions);
  return usage.refusal_bytes > context_.most_pending_bytes() / 8;
}

Error StreamWriter::check_keyed(PublisherChannel& channel, const wire::Publication& event) {
  // Tiny events can replace large values, which go into the entry too. The rest of the frame is then sent again.
  constexpr std::size_t kMostEntryBytes = 16 << 20;
  if (entry_.size() > kMostEntryBytes) return {Code::unavailable};
  const wire::LastSequence last_taken = channel.last_taken;
  Error error = entry_.keys().read(event, channel.key);
  if (error.code == Code::ok && !channel.sequence.empty()) error = check_sequence(channel, event.event);
  if (error.code == Code::ok) error = entry_.keys().check_room(disk_capacity_);
  if (error.code != Code::ok) channel.last_taken = last_taken;
  return error;
}

Error StreamWriter::take(PublisherChannel& channel, Bytes events, bool is_full) {
  std::vector<Refusal> refusals;
  Error stopped;
  const wire::EventTime time = entry_.stamp();
  const Bytes source = wire::Source::write(source_, channel.name, time);
  const bool has_key = !channel.key.attributes.empty(), has_sequence = !channel.sequence.empty();
  if (has_key) {
    disk_capacity_ = replica_.disk_capacity();
    entry_.keys().prefetch(channel.name, events, channel.key);
  }
  for (Reader in(events); !in.empty();) {
    ++channel.taken;
    const wire::Publication publication{channel.name, channel.id_base + channel.taken, in.sized_bytes()};
    Error error = check_event(channel, publication.event, is_full);
    if (error.code == Code::ok && (has_key || has_sequence))
      error = has_key ? check_keyed(channel, publication) : check_sequence(channel, publication.event);
    if (error.code != Code::ok) {
      // After a refusal for want of room, a later event would take the name's sequence beyond a hole.
      const bool lacks_room = error.code == Code::quota_exceeded || error.code == Code::disk_full;
      if (error.code == Code::unavailable || (lacks_room && has_sequence))
        stopped = error;
      else if (refusals.empty() && keeps_too_many_refusals(channel))
        stopped = {Code::quota_exceeded,
                   "too many of the tenant's refused events have not had their answers collected"};
      if (stopped.code != Code::ok) {
        --channel.taken;
        break;
      }
      ++context_.telemetry.counters[error.code == Code::duplicate ? metric::events_duplicate : metric::events_refused];
      if (refusals.empty() || refusals.back().last + 1 != channel.taken || refusals.back().code != error.code)
        refusals.push_back({channel.taken, 0, error.code, std::move(error.message)});
      refusals.back().last = channel.taken;
      continue;
    }
    ++context_.telemetry.counters[metric::events_published];
    channel.published_at = time;
    if (has_key)
      entry_.add_keyed_event();
    else
      entry_.add_event({source, publication.number, publication.event});
  }
  for (Refusal& refusal : refusals)
    wire::write(entry_.notes(), PublisherTable::Refused{channel.name, std::move(refusal)});
  return stopped;
}

bool StreamWriter::publish(ChannelKey key, const wire::Publish& publish) {
  PublisherChannel* const found = channels_.find(key);
  if (!found) return false;
  PublisherChannel& channel = *found;
  channel.silent_probes = 0;
  if (channel.is_asked_to_resend) return true;
  const bool is_over_rate = channel.account && channel.account->publishing.allowed_at() > context_.clock.now;
  const std::uint64_t room = admission().room_for(channel.account, context_.clock.now);
  const bool is_over_window = room < publish.events.size() && room < publish.count();
  const bool must_wait = is_over_rate || is_over_window || entry_.is_backed_up() || channels_.queue().contains(key);
  // It has served its purpose, and would take a turn from the next event. But a gateway's must hold its place in line.
  const bool is_sign_of_life = channel.answers_probes && !channel.is_ranked && publish.events.empty();
  if (!channel.is_open)
    channels_.end(key, kOutOfSequence);
  else if (!must_wait)
    take_frame(key, publish);
  else if (!is_sign_of_life)
    channels_.enqueue(key, channel, publish, is_over_rate);
  if (is_over_window) context_.telemetry.counters[metric::events_held_back] += publish.count();
  return true;
}

void StreamWriter::take_queued() {
  // A long queue is taken over several turns, so that other work goes on meanwhile.
  const std::uint64_t most_bytes = 4 * context_.settings[setting::chunk_bytes];
  std::uint64_t bytes = 0;
  const auto take_one = [&](ChannelKey key, const wire::Publish& publish) {
    bytes += kBytesOfAFrame + publish.events.size();
    take_frame(key, publish);
    finish_closing(key);
  };
  while (bytes < most_bytes && !entry_.is_backed_up() && channels_.queue().pop(context_.clock.now, take_one)) {
  }
  for (const ChannelKey key : channels_.queue().give_credits(context_.clock.now))
    if (const PublisherChannel& channel = channels_.at(key); !channel.is_ending && !channel.awaits_room)
      channels_.ask_to_resend(key);
  if (!entry_.is_backed_up())
    context_.clock.wake_at(std::max(channels_.queue().next_due(context_.clock.now), context_.clock.now));
}

void StreamWriter::on_delivered(const flow::Delivered& report, DeliveryTracker::Verdict verdict) {
  const auto account_of = [this](Bytes name) -> std::optional<const Account*> {
    const std::optional<ChannelKey> holder = channels_.holder_of(name);
    return holder ? std::optional(channels_.at(*holder).account) : std::nullopt;
  };
  admission().on(report, verdict, {context_.tenants.accounts.do_several_publish, account_of}, context_.clock.now);
  if (!channels_.queue().empty()) context_.clock.wake_at(context_.clock.now);
}

void StreamWriter::take_frame(ChannelKey key, const wire::Publish& publish) {
  PublisherChannel& channel = channels_.at(key);
  WEIR_CHECK(channel.is_open);
  // The stream asks for signs of life itself, so they are free unless they come far more often than it asks.
  const bool is_free =
      channel.answers_probes && publish.events.empty() && context_.clock.now >= channel.next_free_sign_of_life;
  if (is_free) channel.next_free_sign_of_life = context_.clock.now + Standbys::kProbeInterval / 5;
  // This frame is taken whatever it costs. If it puts the tenant over its rate, the next frame waits.
  if (Account* account = channel.account; !is_free && account && account->tenant.quotas.limits_publishing()) {
    account->spend_on_publishing(std::max<std::size_t>(publish.count(), 1), publish.events.size(), context_.clock.now);
    context_.tenants.accounts.has_unreported_usage = true;
    context_.telemetry.counters[metric::publishers_throttled] += account->publishing.allowed_at() > context_.clock.now;
  }
  if (channel.awaits_room || channel.is_ending) return;
  if (publish.first != channel.taken + 1 || publish.answered > channel.answered)
    return channels_.end(key, kOutOfSequence);
  if (has_too_many_events(publish)) return channels_.end(key, {Code::protocol_error, "a frame had too many events"});

  const bool is_full = replica_.is_disk_nearly_full();
  // A refusal is logged like any other answer, so it needs room too.
  // A later event would take a name's sequence beyond one that was refused, so those wait too.
  const bool must_not_refuse = !channel.sequence.empty() && !publish.events.empty();
  const bool is_exempt = last_admitted_ == key;
  if (is_exempt) last_admitted_.reset();
  if (is_full && (must_not_refuse || (replica_.is_disk_exhausted() && !is_exempt)))
    return channels_.await_room(channel, channel.name);
  const std::uint64_t taken_before = channel.taken;
  const Error stopped = take(channel, publish.events, is_full);
  admission().note_taken(channel.account, channel.taken - taken_before, replica_.local_log().head(),
                         context_.clock.now);
  wire::write(entry_.notes(),
              PublisherTable::RequestsTaken{channel.name, channel.taken, publish.answered, channel.last_taken.is_known,
                                            channel.last_taken.number, channel.sequence_epoch, channel.published_at});
  entry_.add_answer({key, channel.taken, channel.last_taken});
  if (stopped.code == Code::disk_full) lacks_room_for_keys_until_ = context_.clock.now + 2 * kWaitForRoomForKeys;
  if (stopped.code == Code::unavailable)
    channels_.ask_to_resend(key);
  else if (stopped.code == Code::disk_full)
    channels_.await_room(channel, channel.name, kWaitForRoomForKeys);
  else if (stopped.code != Code::ok)
    end_once_saved(key, stopped);
  else if (channel.taken - publish.answered > wire::kMaxUnansweredEvents)
    channels_.end(key, {Code::protocol_error, "too many events are unanswered"});

  if (entry_.is_full()) entry_.append();
}

/// The events that were taken are answered first, and later frames are dropped.
void StreamWriter::end_once_saved(ChannelKey key, const Error& why) {
  channels_.at(key).is_ending = true;
  entry_.append([this, key, why] { channels_.end(key, why); });
}

void StreamWriter::close(ChannelKey key, const wire::Close& close) {
  PublisherChannel* const found = channels_.find(key);
  if (!found) return;
  if (close.is_final && found->is_open && !close.graceful && publisher_table_.find(found->name)->is_disposable()) {
    const std::string name = found->name;
    channels_.remove(key);
    if (can_erase(name)) erase(name);
    return;
  }
  if (close.is_final && found->is_open && !found->sequence.empty() && !replica_.is_disk_exhausted())
    wire::write(entry_.notes(), PublisherTable::PublisherClosed{found->name});
  if (!close.graceful) return channels_.remove(key);
  if (found->wants_to_close) return;
  found->wants_to_close = true;
  finish_closing(key);
}

/// Does nothing unless the channel wants to close and all its frames have been taken.
void StreamWriter::finish_closing(ChannelKey key) {
  PublisherChannel* const found = channels_.find(key);
  if (!found || !found->wants_to_close) return;
  if (found->awaits_room || found->is_asked_to_resend || channels_.queue().is_waiting(key)) return;
  entry_.append([this, key] { channels_.end(key, {Code::closed, "closed"}); });
}

void StreamWriter::work() {
  opener_.work();
  if (!replica_.is_disk_exhausted()) channels_.redirect_those_awaiting_room(replica_.is_disk_nearly_full());
  if (!channels_.queue().empty()) take_queued();
  if (is_accepting()) key_expiry_.work();
  entry_.work();
  if (replica_.is_stuck_without_backup()) channels_.redirect_all();
  if (!is_accepting())
    channels_.on_outage();
  else
    standby_service_.work();
  if (context_.clock.housekeeping) channels_.do_housekeeping();
}

}  // namespace weir
