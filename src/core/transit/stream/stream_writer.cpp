#include "core/transit/stream/stream_writer.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/log/settings.h"
#include "core/log/storage/epoch_ends.h"
#include "core/transit/stream/metrics.h"
#include "matching/filter/event.h"
#include "protocol/publication.h"

namespace weir {
namespace {

/// A stream's whole advertisement must fit in one frame to its children.
constexpr std::size_t kMostAdvertisedTerms = 256, kMostAdvertisedBytes = 1 << 20;
/// Taking a frame is about as much work as taking this many bytes of events.
constexpr std::size_t kBytesOfAFrame = 256;
/// An entry costs two flushes, and a packet on every link from here to the edges. Those need not linger again.
constexpr std::size_t kWritesForAnEntry = 25;

const Error kOutOfSequence{Code::protocol_error, "events were sent out of sequence"};

/// Each event gains a name and an ID on its way, so a frame of tiny ones grows many times over.
bool has_too_many_events(const wire::Publish& publish) {
  return publish.events.size() > wire::kMaxEventsInAFrame && publish.count() > wire::kMaxEventsInAFrame;
}

/// Every event is checked against its publisher's advertisement, and a whole frame of them is checked in one turn.
bool is_too_costly_to_check(const Filter& advertisement) {
  constexpr Work kMostWorkForAnEvent = 2000;
  constexpr std::size_t kAssumedStringBytes = 256;
  return advertisement.footprint().work_to_check(kAssumedStringBytes) > kMostWorkForAnEvent;
}

Error lost_sequence(wire::LastSequence kept) {
  return {Code::data_lost, "the stream has been recovered, and may have lost this name's last sequence number" +
                               (kept.is_known ? ", which is at least " + std::to_string(kept.number) : "") +
                               "; say once where to go on, as with `weir pub --resume-after NUMBER`"};
}

}  // namespace

StreamWriter::StreamWriter(Context& context, Network& network, Replica& replica)
    : context_(context),
      network_(network),
      replica_(replica),
      publisher_table_(static_cast<const PublisherTable&>(replica.state_machine())),
      queue_(context.tenants.accounts, context.settings[setting::pending_bytes] / 2) {
  if (publisher_table_.size() > 0) on_outage();
}

StreamWriter::~StreamWriter() { redirect_all(); }

void StreamWriter::open(ChannelKey key, const wire::Open& open, Account* account) {
  WEIR_CHECK(is_accepting() && !open.name.empty() && !channels_.contains(key));
  // Opening takes a log entry too. The publisher is redirected when there is room, and then asks again.
  if (replica_.is_disk_exhausted()) return await_room(channels_[key], open.name);
  Channel channel{std::string(open.name), account};
  channel.answered = open.answered;
  channel.is_ranked = open.rank != wire::kNoRank;
  channel.sequence = open.sequence;
  channel.answers_probes = open.is_standby || !open.sequence.empty();
  if (!open.advertisement.empty()) {
    Stopwatch stopwatch(context_.work_clock);
    auto filter = Filter::parse(open.advertisement);
    charge_for_advertising(account, std::max(cost_of_text(open.advertisement.size()).work_to_load(), stopwatch.lap()));
    if (!filter) return end(key, filter.error());
    if (account && account->has_time_quota() && is_too_costly_to_check(*filter))
      return end(key, {Code::quota_exceeded, "the advertisement takes too much work to check against every event"});
    // Its terms can be many times as large as its text.
    const std::uint64_t bytes = open.advertisement.size() + filter->encoded_terms().size();
    std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(account);
    if (pending_bytes + bytes > context_.most_pending_bytes())
      return end(key, {Code::quota_exceeded, "too many bytes of advertisements and unanswered changes are held"});
    channel.reservation = MemoryReservation(pending_bytes, bytes);
    channel.advertisement = std::move(*filter);
  }
  append();  // Append what has been gathered, so that the publisher table is up to date.

  const PublisherTable::Publisher* known = knows(open.name) ? publisher_table_.find(open.name) : nullptr;
  const NameHolder present = known ? known->holder() : NameHolder{};
  const NameHolder::Verdict verdict = known ? present.judge(open) : NameHolder::Verdict::obey;
  if (open.is_standby && !open.resuming && known && known->instance != open.instance && is_held(open.name))
    return stand_by(key, open.name);
  if (!open.resuming &&
      !handovers_.may_take(open.name, open.rank, {present.rank, active_until(open.name)}, context_.clock.now)) {
    if (const auto holder = channels_by_name_.find(open.name); holder != channels_by_name_.end())
      channels_.at(holder->second).is_awaited = true;
    // A name that the stream does not know would have its binding written again each time that the process asks.
    if (!known) note_holder({.name = open.name}, present.after({.instance = open.instance}, context_.random), account);
    append();
    return wire::write(network_.output(key.connection), wire::Redirect{key.channel, replica_.id()});
  }
  if (verdict == NameHolder::Verdict::outdated)
    return wire::write(network_.output(key.connection),
                       wire::Redirect{key.channel, replica_.id(), {}, present.claim()});
  // If a publisher has had more answers than the table records, and its claim shows that the name has not changed
  // hands, then the log has lost them.
  if (verdict != NameHolder::Verdict::obey || (open.resuming && (!known || open.answered > known->outcomes.taken))) {
    const bool is_lost = !known || verdict == NameHolder::Verdict::other_life || present.has_forgotten(open) ||
                         (verdict == NameHolder::Verdict::obey && present.is_unbroken_for(open));
    const Error why = is_lost ? Error{Code::data_lost, "the stream that held this publisher was lost"}
                              : Error{Code::fenced, "another process is publishing under this name"};
    return refuse_once_saved(key, why);
  }
  if (!open.sequence.empty() && is_sequence_lost(open))
    return refuse_once_saved(key, lost_sequence(known ? known->last_sequence() : wire::LastSequence{}));
  if (const auto holder = channels_by_name_.find(open.name); holder != channels_by_name_.end()) {
    WEIR_CHECK(known);
    if (known->instance == open.instance) {
      redirect(holder->second);
    } else {
      context_.telemetry.notice("publisher_fenced", open.name);
      end(holder->second, {Code::fenced, "another process is publishing under this name"});
    }
  }
  Stopwatch stopwatch(context_.work_clock);
  advertise(channel.advertisement);
  charge_for_advertising(account, stopwatch.lap());
  const NameHolder next = present.after(open, context_.random);
  channel.claim = next.claim();
  channels_[key] = std::move(channel);
  const bool is_sole_holder = channels_by_name_.emplace(open.name, key).second;
  WEIR_CHECK(is_sole_holder);
  note_holder(open, next, account);
  append([this, key] { finish_opening(key); });
}

/// A deposed primary would refuse the same Open wrongly.
void StreamWriter::refuse_once_saved(ChannelKey key, Error why) {
  channels_[key] = {};  // If we have been deposed, this channel is redirected with the others.
  append([this, key, why = std::move(why)] { end(key, why); });
}

/// Whether the name may have got further than the table says. An operator's recovery can lose a whole record, or go on
/// from a copy that lacks the last entries. A process that resumes has shown by its answers that it lacks none.
bool StreamWriter::is_sequence_lost(const wire::Open& open) const {
  if (open.resume_after.is_known) return false;
  if (!knows(open.name)) return replica_.record_resets() > 0;
  const PublisherTable::Publisher& known = *publisher_table_.find(open.name);
  const bool was_recovered = replica_.placement().epoch >= known.claimed_in + kEpochsSkippedByForce;
  return known.is_sequence_lost || (was_recovered && !open.resuming);
}

void StreamWriter::give_up(std::string_view name) {
  WEIR_CHECK(is_accepting() && knows(name));
  if (const auto holder = channels_by_name_.find(name); holder != channels_by_name_.end()) redirect(holder->second);
  NameHolder nobody = publisher_table_.find(name)->holder();
  nobody.instance = 0;
  note_holder({.name = name}, nobody, nullptr);
  append();
}

void StreamWriter::charge_for_advertising(Account* account, Work work) const {
  if (account && account->has_time_quota() && context_.tenants.accounts.has_several_in_use)
    context_.tenants.accounts.shared_time.charge(*account, &Account::advertising, work * 1ns, context_.clock.now);
}

void StreamWriter::note_holder(const wire::Open& open, const NameHolder& holder, const Account* account) {
  const Bytes name = open.name;
  const std::uint64_t least_id = replica_.least_unused_id(replica_.record_resets());
  const PublisherTable::Publisher* known = knows(name) ? publisher_table_.find(name) : nullptr;
  if (known && known->instance != holder.instance) {
    // A new process goes on from its predecessor's last request, so IDs are skipped by counting them as that one's.
    const std::uint64_t last_id = replica_.least_unused_id(known->resets_before());
    if (known->id_base + known->outcomes.taken < last_id)
      wire::write(notes_, PublisherTable::RequestsTaken{name, last_id - known->id_base, last_id - known->id_base});
  }
  wire::write(notes_, PublisherTable::PublisherOpened{
                          name, holder.instance, least_id, account ? Bytes(account->name) : Bytes(),
                          holder.stored_claim, holder.rank, /*edition=*/1 + replica_.record_resets(),
                          is_sequence_lost(open), open.resume_after.is_known, open.resume_after.number});
}

/// Until when the process that has the name open counts as still publishing.
Instant StreamWriter::active_until(std::string_view name) const {
  const auto holder = channels_by_name_.find(name);
  if (holder == channels_by_name_.end()) return {};
  const Channel& channel = channels_.at(holder->second);
  if (!channel.is_ranked) return {};  // It would not make way if it were told to.
  const bool awaits_us = !channel.is_open || channel.answered < channel.taken || queue_.has_frames(holder->second);
  return awaits_us ? kNever : channel.answered_at + Handovers::kSilence;
}

/// Whether a standby must wait for the name.
bool StreamWriter::is_held(std::string_view name) const {
  return channels_by_name_.contains(name) || context_.clock.now < standbys_.kept_until(name);
}

void StreamWriter::stand_by(ChannelKey key, std::string_view name) {
  if (!standbys_.add(name, key)) return redirect(key);
  channels_[key].wanted_name = name;
  tell_standby(key, name);
}

/// Only an open holder's channel knows what is saved, as opposed to appended.
void StreamWriter::tell_standby(ChannelKey key, std::string_view name) {
  const auto holder = channels_by_name_.find(name);
  const auto saved = holder == channels_by_name_.end() ? wire::LastSequence{} : channels_.at(holder->second).last_saved;
  wire::write(network_.output(key.connection), wire::StandingBy{key.channel, saved});
}

void StreamWriter::serve_standbys() {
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
    if (!channels_by_name_.contains(name)) context_.clock.wake_at(standbys_.kept_until(name));
    if (probes)
      for (const ChannelKey key : keys) tell_standby(key, name);
  }
  // Each asks again, which shows that it is alive. The first gets the name, and the others wait for that one.
  for (const ChannelKey key : released) {
    const wire::Claim claim = publisher_table_.find(channels_.at(key).wanted_name)->holder().claim();
    wire::write(network_.output(key.connection), wire::Redirect{key.channel, replica_.id(), {}, claim});
    remove(key);
  }
}

/// A frozen process or a lost machine leaves its connection open, so a holder that has gone silent is sent away.
void StreamWriter::probe_holder(std::string_view name) {
  const auto holder = channels_by_name_.find(name);
  if (holder == channels_by_name_.end()) return;
  const ChannelKey key = holder->second;
  Channel& channel = channels_.at(key);
  const auto shares_connection = [key](ChannelKey paused) { return paused.connection == key.connection; };
  if (!channel.answers_probes || !channel.is_open || channel.awaits_room || channel.answered < channel.taken ||
      queue_.has_frames(key) || std::ranges::any_of(paused_, shares_connection)) {
    channel.silent_probes = 0;
  } else if (channel.silent_probes > Standbys::kMostUnansweredProbes) {
    context_.telemetry.notice("publisher_silent", name);
    wire::write(network_.output(key.connection), wire::Redirect{key.channel, replica_.id()});
    remove(key);
  } else if (channel.silent_probes++ > 0) {
    wire::write(network_.output(key.connection),
                wire::Answered{key.channel, channel.answered, false, /*is_probe=*/true});
  }
}

void StreamWriter::on_outage() {
  handovers_.on_outage(context_.clock.now);
  standbys_.expect_all_holders_by(context_.clock.now + Handovers::kReturnTime);
}

/// Widens the stream's advertisement to cover a publisher's. If that would exceed the limits, or the publisher has no
/// advertisement, the stream advertises that it may carry any event.
void StreamWriter::advertise(const std::optional<Filter>& advertisement) {
  const std::size_t notes_before = notes_.size();
  std::size_t terms = publisher_table_.advertised_terms(), bytes = publisher_table_.advertisement().size();
  const auto add = [&](const Term& term) {
    if (publisher_table_.advertises(term)) return;
    Buffer encoded;
    encode_term(encoded, term);
    wire::write(notes_, PublisherTable::Advertised{encoded.view()});
    ++terms;
    bytes += encoded.size();
  };
  const auto fits = [&] { return terms <= kMostAdvertisedTerms && bytes <= kMostAdvertisedBytes; };
  if (advertisement) {
    for (const Term& term : advertisement->terms())
      if (fits()) add(term);
    if (fits()) return;
  }
  notes_.shrink_to(notes_before);
  add(Term());
}

void StreamWriter::finish_opening(ChannelKey key) {
  const auto found = channels_.find(key);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  WEIR_CHECK(!channel.is_open && knows(channel.name));
  const PublisherTable::Publisher& publisher = *publisher_table_.find(channel.name);
  channel.is_open = true;
  channel.id_base = publisher.id_base;
  channel.taken = publisher.outcomes.taken;
  channel.last_taken = publisher.last_sequence();
  wire::Opened opened{key.channel, replica_.id(), channel.taken, channel.id_base, channel.name, channel.claim};
  opened.last_sequence = channel.last_taken;
  wire::write(network_.output(key.connection), opened);
  answer({key, channel.taken, channel.last_taken});
}

Error StreamWriter::check_event(const Channel& channel, Bytes event, bool is_full) const {
  if (is_full)
    return {Code::disk_full, "a disk that holds this stream is nearly full; `weir status` says what fills it"};
  Error error = validate_event(event);
  if (error.code == Code::ok && channel.account && !channel.account->entitlement.accepts(EventView(event)))
    return {Code::forbidden, "the event is outside the tenant's entitlement"};
  if (error.code == Code::ok && channel.advertisement && !channel.advertisement->accepts(EventView(event)))
    return {Code::outside_advertisement, "the event does not satisfy the publisher's advertisement"};
  return error;
}

/// Counts the event's number as taken, unless it returns an error. A duplicate is logged and answered as a refusal is,
/// so its publisher is told the same after a failover.
Error StreamWriter::check_sequence(Channel& channel, Bytes event) const {
  const Result<std::int64_t> sequence = wire::sequence_of(event, channel.sequence);
  if (!sequence) return sequence.error();
  if (channel.last_taken.covers(*sequence)) return {Code::duplicate};
  channel.last_taken = {true, *sequence};
  return {};
}

/// A refusal is kept until its publisher says that it has received it, which a hostile publisher never does. Refusals
/// are in every snapshot of the stream and outlive their publisher, so a tenant is allowed far fewer bytes of them than
/// of requests.
bool StreamWriter::keeps_too_many_refusals(const Channel& channel) const {
  const PublisherTable::TenantUsage usage = publisher_table_.usage_of(publisher_table_.find(channel.name)->tenant);
  return usage.refusal_bytes > context_.most_pending_bytes() / 8;
}

bool StreamWriter::take(Channel& channel, Bytes events, bool is_full) {
  std::vector<Refusal> refusals;
  bool stopped_early = false;
  for (Reader in(events); !in.empty();) {
    ++channel.taken;
    const wire::Publication publication{channel.name, channel.id_base + channel.taken, in.sized_bytes()};
    Error error = check_event(channel, publication.event, is_full);
    if (error.code == Code::ok && !channel.sequence.empty()) error = check_sequence(channel, publication.event);
    if (error.code != Code::ok) {
      if (refusals.empty() && keeps_too_many_refusals(channel)) {
        stopped_early = true;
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
    events_.add({0, publication, dictionary_.of(publication)});
  }
  for (Refusal& refusal : refusals) wire::write(notes_, PublisherTable::Refused{channel.name, std::move(refusal)});
  return !stopped_early;
}

bool StreamWriter::is_backed_up() const {
  const std::size_t waiting_bytes = append_queue_.waiting_bytes();
  return replica_.is_congested() || waiting_bytes > context_.settings[setting::unsaved_bytes] ||
         replica_.could_overrun_reserve(waiting_bytes);
}

bool StreamWriter::publish(ChannelKey key, const wire::Publish& publish) {
  const auto found = channels_.find(key);
  if (found == channels_.end()) return false;
  Channel& channel = found->second;
  channel.silent_probes = 0;
  const bool is_over_rate = channel.account && channel.account->publishing.allowed_at() > context_.clock.now;
  if (!channel.is_open)
    end(key, kOutOfSequence);
  else if (is_over_rate || is_backed_up() || queue_.has_frames(key))
    enqueue(key, channel, publish, is_over_rate);
  else
    take_frame(key, publish);
  return true;
}

void StreamWriter::enqueue(ChannelKey key, const Channel& channel, const wire::Publish& publish, bool is_over_rate) {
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

void StreamWriter::take_queued() {
  // A long queue is taken over several turns, so that other work goes on meanwhile.
  const std::uint64_t most_bytes = 4 * context_.settings[setting::chunk_bytes];
  std::uint64_t bytes = 0;
  const auto take_one = [&](ChannelKey key, const wire::Publish& publish) {
    bytes += kBytesOfAFrame + publish.events.size();
    take_frame(key, publish);
    finish_closing(key);
  };
  while (bytes < most_bytes && !is_backed_up() && queue_.pop(context_.clock.now, take_one)) {
  }
  if (!is_backed_up()) context_.clock.wake_at(std::max(queue_.next_due(), context_.clock.now));
}

void StreamWriter::take_frame(ChannelKey key, const wire::Publish& publish) {
  Channel& channel = channels_.at(key);
  WEIR_CHECK(channel.is_open);
  // This frame is taken whatever it costs. If it puts the tenant over its rate, the next frame waits.
  if (Account* account = channel.account; account && account->tenant.quotas.limits_publishing()) {
    account->spend_on_publishing(std::max<std::size_t>(publish.count(), 1), publish.events.size(), context_.clock.now);
    context_.tenants.accounts.has_unreported_usage = true;
    context_.telemetry.counters[metric::publishers_throttled] += account->publishing.allowed_at() > context_.clock.now;
  }
  if (channel.awaits_room) return;
  if (publish.first != channel.taken + 1 || publish.answered > channel.answered) return end(key, kOutOfSequence);
  if (has_too_many_events(publish)) return end(key, {Code::protocol_error, "a frame had too many events"});

  const bool is_full = replica_.is_disk_nearly_full();
  // A refusal is logged like any other answer, so it needs room too.
  // A later event would take a name's sequence beyond one that was refused, so those wait too.
  const bool must_not_refuse = !channel.sequence.empty() && !publish.events.empty();
  if (is_full && (must_not_refuse || replica_.is_disk_exhausted())) return await_room(channel, channel.name);
  if (events_.empty()) first_event_at_ = context_.clock.now;
  const bool took_all = take(channel, publish.events, is_full);
  wire::write(notes_, PublisherTable::RequestsTaken{channel.name, channel.taken, publish.answered,
                                                    channel.last_taken.is_known, channel.last_taken.number});
  answers_.push_back({key, channel.taken, channel.last_taken});
  if (!took_all)
    end(key, {Code::quota_exceeded, "too many of the tenant's refused events have not had their answers collected"});
  else if (channel.taken - publish.answered > wire::kMaxUnansweredEvents)
    end(key, {Code::protocol_error, "too many events are unanswered"});

  if (notes_.size() + events_.size() >= context_.settings[setting::chunk_bytes]) append();
}

/// The connection is still read, since it may carry the very confirmations that will free the room.
void StreamWriter::await_room(Channel& channel, std::string_view name) {
  context_.telemetry.notice("publisher_awaits_room", name);
  channel.awaits_room = is_anybody_awaiting_room_ = true;
}

void StreamWriter::append(std::function<void()> saved) {
  // Events never go into the log without the note that says whose requests they were.
  WEIR_CHECK(!notes_.empty() || (events_.empty() && answers_.empty()));
  if (notes_.empty() && !saved) return append_queue_.work();
  entry_.clear();
  StreamEntry::write(entry_, notes_.view(), events_);
  const std::uint64_t events = events_.count();
  context_.telemetry.timings[metric::entry_wait].record(context_.clock.now - first_event_at_, events);
  notes_.clear();
  events_.clear();
  append_queue_.append(entry_.view(), [this, answers = std::exchange(answers_, {}), saved = std::move(saved),
                                       began = context_.clock.now, events] {
    context_.telemetry.timings[metric::publish].record(context_.clock.now - began, events);
    for (const PendingAnswer& pending : answers) answer(pending);
    if (saved) saved();
    if (!queue_.empty()) context_.clock.wake_at(context_.clock.now);  // The stream may no longer be congested.
  });
}

void StreamWriter::answer(const PendingAnswer& saved) {
  const auto [key, through, last_sequence] = saved;
  const auto found = channels_.find(key);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  const PublisherTable::Publisher* publisher = publisher_table_.find(channel.name);
  WEIR_CHECK(channel.is_open && publisher && through <= channel.taken);
  publisher->outcomes.answer(network_.output(key.connection), key.channel, channel.answered, through);
  if (channel.is_awaited && channel.is_ranked)
    wire::write(network_.output(key.connection), wire::Answered{key.channel, through, /*is_awaited=*/true});
  channel.answered = through;
  channel.last_saved = last_sequence;
  channel.answered_at = context_.clock.now;
}

void StreamWriter::close(ChannelKey key, const wire::Close& close) {
  const auto found = channels_.find(key);
  if (found == channels_.end()) return;
  if (!close.graceful) return remove(key);
  if (found->second.wants_to_close) return;
  found->second.wants_to_close = true;
  finish_closing(key);
}

/// Does nothing unless the channel wants to close and all its frames have been taken.
void StreamWriter::finish_closing(ChannelKey key) {
  const auto found = channels_.find(key);
  if (found == channels_.end() || !found->second.wants_to_close) return;
  if (found->second.awaits_room || queue_.has_frames(key)) return;
  append([this, key] { end(key, {Code::closed, "closed"}); });
}

void StreamWriter::disconnect(ConnectionId connection) {
  auto next = channels_.lower_bound({connection, 0});
  while (next != channels_.end() && next->first.connection == connection)
    remove((next++)->first, Standbys::kReconnectTime);
}

void StreamWriter::end(ChannelKey key, const Error& why) {
  wire::write(network_.output(key.connection), wire::Ended{key.channel, why.code, why.message});
  remove(key);
}

void StreamWriter::redirect(ChannelKey key) {
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, replica_.id()});
  remove(key, Handovers::kReturnTime);
}

void StreamWriter::remove(ChannelKey key, Duration return_time) {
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

void StreamWriter::redirect_all() {
  while (!channels_.empty()) redirect(channels_.begin()->first);
  WEIR_CHECK(channels_by_name_.empty() && queue_.empty() && paused_.empty());
}

void StreamWriter::resume_input() {
  std::erase_if(paused_, [this](ChannelKey key) {
    if (queue_.pressure(key) != PublishQueue::Pressure::low) return false;
    network_.pause_input(key.connection, false);
    return true;
  });
}

std::size_t StreamWriter::publishers_awaiting_room() const {
  return std::ranges::count_if(channels_, [](const auto& open) { return open.second.awaits_room; });
}

/// Redirects the publishers whose events were dropped unanswered, so that they open again and resend them.
void StreamWriter::redirect_those_awaiting_room() {
  is_anybody_awaiting_room_ = false;
  for (auto next = channels_.begin(); next != channels_.end();) {
    const auto& [key, channel] = *next++;
    if (channel.awaits_room) redirect(key);
  }
}

void StreamWriter::work() {
  if (!replica_.is_congested() && !replica_.could_overrun_reserve(0)) uncongested_at_ = context_.clock.now;
  if (is_anybody_awaiting_room_ && !replica_.is_disk_nearly_full()) redirect_those_awaiting_room();
  if (!queue_.empty()) take_queued();
  if (replica_.can_append() && (notes_.empty() || context_.clock.due(linger_.next()))) {
    if (!notes_.empty()) linger_.on_batch(context_.clock.now, kWritesForAnEntry);
    append();
  }
  if (replica_.is_stuck_without_backup()) redirect_all();
  if (!paused_.empty()) resume_input();
  if (!is_accepting())
    on_outage();
  else if (!standbys_.waiting().empty())
    serve_standbys();
  if (context_.clock.housekeeping) {
    handovers_.expire(context_.clock.now);
    standbys_.expire(context_.clock.now);
  }
}

}  // namespace weir
