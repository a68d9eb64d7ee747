#include "core/transit/stream/stream_writer.h"

#include "base/check.h"
#include "matching/filter/event.h"
#include "protocol/publication.h"

namespace weir {
namespace {

/// All that a stream advertises goes to its children in one frame.
constexpr std::size_t kMostAdvertisedTerms = 256, kMostAdvertisedBytes = 1 << 20;
/// Taking a frame is about as much work as taking this many bytes of events.
constexpr std::size_t kBytesOfAFrame = 256;
constexpr int kIdBitsInAnEra = 48;

const Error kOutOfTurn{Code::protocol_error, "events were sent out of turn"};

/// Each event gains a name and an ID in the log, so a frame of tiny ones grows many times over.
bool has_too_many_events(const wire::Publish& publish) {
  return publish.events.size() > wire::kMaxEventsInAFrame && publish.count() > wire::kMaxEventsInAFrame;
}

/// Every event is checked against its publisher's advertisement, and a whole frame of them is checked in one turn.
bool is_too_dear(const Filter& advertisement) {
  constexpr Work kMostWorkForAnEvent = 2000;
  constexpr std::size_t kAssumedStringBytes = 256;
  return advertisement.footprint().work_to_check(kAssumedStringBytes) > kMostWorkForAnEvent;
}

}  // namespace

StreamWriter::StreamWriter(Context& context, Network& network, Replica& replica)
    : context_(context),
      network_(network),
      replica_(replica),
      publisher_table_(static_cast<const PublisherTable&>(replica.machine())),
      queue_(context.tenants.accounts, context.settings.pending_bytes / 2) {}

StreamWriter::~StreamWriter() { send_all_elsewhere(); }

void StreamWriter::open(ChannelKey channel_key, const wire::Open& open, Account* account) {
  WEIR_CHECK(is_accepting() && !open.name.empty() && !channels_.contains(channel_key));
  Channel channel{std::string(open.name), account};
  channel.answered = open.answered;
  if (!open.advertisement.empty()) {
    auto filter = Filter::parse(open.advertisement);
    if (!filter) return end(channel_key, filter.error());
    if (account && account->has_time_quota() && is_too_dear(*filter))
      return end(channel_key,
                 {Code::quota_exceeded, "the advertisement takes too much work to check against every event"});
    // Its terms can be many times as large as its text.
    const std::uint64_t bytes = open.advertisement.size() + filter->encoded_terms().size();
    std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(account);
    if (pending_bytes + bytes > context_.most_pending_bytes())
      return end(channel_key,
                 {Code::quota_exceeded, "too many bytes of advertisements and unanswered changes are held"});
    channel.reservation = MemoryReservation(pending_bytes, bytes);
    channel.advertisement = std::move(*filter);
  }
  append();  // So that the publisher table is up to date.

  const PublisherTable::Publisher* known = publisher_table_.find(open.name);
  // If it has had more answers than we gave, it was fenced out, and a late copy of its first Open took the name back.
  if (open.resuming && (!known || known->instance != open.instance || open.answered > known->outcomes.taken)) {
    const Error why = known ? Error{Code::fenced, "another process is publishing under this name"}
                            : Error{Code::data_lost, "the stream that held this publisher was lost"};
    // A deposed primary would come to the same conclusion wrongly, so we first prove that we are not one.
    channels_[channel_key] = {};  // Should we turn out to be one, it is sent elsewhere with the rest.
    return append([this, channel_key, why] { end(channel_key, why); });
  }
  if (const auto holder = channel_keys_by_name_.find(open.name); holder != channel_keys_by_name_.end()) {
    WEIR_CHECK(known);
    if (known->instance == open.instance) {
      redirect(holder->second);
    } else {
      context_.telemetry.notice("publisher_fenced", open.name);
      end(holder->second, {Code::fenced, "another process is publishing under this name"});
    }
  }
  advertise(channel.advertisement);
  channels_[channel_key] = std::move(channel);
  const bool is_sole_holder = channel_keys_by_name_.emplace(open.name, channel_key).second;
  WEIR_CHECK(is_sole_holder);
  const std::uint64_t least_id = std::uint64_t{replica_.placement().era} << kIdBitsInAnEra;
  wire::write(notes_,
              PublisherTable::Claimed{open.name, open.instance, least_id, account ? Bytes(account->name) : Bytes()});
  append([this, channel_key] { finish_opening(channel_key); });
}

/// One that would take the stream past its bounds is advertised as "anything", which is always true.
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

void StreamWriter::finish_opening(ChannelKey channel_key) {
  const auto found = channels_.find(channel_key);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  WEIR_CHECK(!channel.is_open && knows(channel.name));
  const PublisherTable::Publisher& publisher = *publisher_table_.find(channel.name);
  channel.is_open = true;
  channel.id_base = publisher.id_base;
  channel.ids_possibly_seen = publisher.ids_possibly_seen;
  channel.taken = publisher.outcomes.taken;
  wire::write(network_.output(channel_key.connection),
              wire::Opened{channel_key.channel, replica_.id(), channel.taken, channel.id_base, channel.name});
  answer(channel_key, channel.taken);
}

Error StreamWriter::admit(const Channel& channel, Bytes event, bool is_full) const {
  if (is_full) return {Code::disk_full, "a disk that holds this stream is nearly full"};
  Error error = validate_event(event);
  if (error.code == Code::ok && channel.account && !channel.account->entitlement.accepts(EventView(event)))
    return {Code::forbidden, "the event is outside the tenant's entitlement"};
  if (error.code == Code::ok && channel.advertisement && !channel.advertisement->accepts(EventView(event)))
    return {Code::outside_advertisement, "the event does not satisfy the publisher's advertisement"};
  return error;
}

/// A refusal is kept until its publisher says that it has heard it, which a hostile one never does. Refusals are in
/// every snapshot of the stream, and outlive their publisher, so a tenant may have far fewer bytes of them than of
/// requests.
bool StreamWriter::keeps_too_many_refusals(const Channel& channel) const {
  const PublisherTable::Share share = publisher_table_.usage_of(publisher_table_.find(channel.name)->tenant);
  return share.refusal_bytes > context_.most_pending_bytes() / 8;
}

bool StreamWriter::take(Channel& channel, Bytes events, Room room) {
  std::vector<Refusal> refusals;
  bool is_cut_short = false;
  for (Reader in(events); !in.empty();) {
    const wire::Publication publication{channel.name, channel.id_base + ++channel.taken, in.sized_bytes()};
    if (Error error = admit(channel, publication.event, room == Room::none); error.code != Code::ok) {
      if ((is_cut_short = refusals.empty() && keeps_too_many_refusals(channel))) {
        --channel.taken;
        break;
      }
      ++context_.telemetry.counters.events_refused;
      if (refusals.empty() || refusals.back().last + 1 != channel.taken || refusals.back().code != error.code)
        refusals.push_back({channel.taken, 0, error.code, std::move(error.message)});
      refusals.back().last = channel.taken;
      continue;
    }
    ++context_.telemetry.counters.events_published;
    ++event_count_;
    if (room == Room::reserve) reserve_used_ += publication.size();
    events_.append_varint(publication.size());
    publication.write(events_);
  }
  for (Refusal& refusal : refusals) wire::write(notes_, PublisherTable::Refused{channel.name, std::move(refusal)});
  return !is_cut_short;
}

bool StreamWriter::is_backed_up() const {
  return replica_.is_congested() || append_queue_.waiting_bytes() > context_.settings.unsaved_bytes;
}

bool StreamWriter::publish(ChannelKey channel_key, const wire::Publish& publish) {
  const auto found = channels_.find(channel_key);
  if (found == channels_.end()) return false;
  const Channel& channel = found->second;
  const bool is_over_rate = channel.account && channel.account->publishing.solvent_at() > context_.clock.now;
  if (!channel.is_open)
    end(channel_key, kOutOfTurn);
  else if (is_over_rate || is_backed_up() || queue_.has_frames(channel_key))
    enqueue(channel_key, channel, publish, is_over_rate);
  else
    take_frame(channel_key, publish);
  return true;
}

void StreamWriter::enqueue(ChannelKey channel_key, const Channel& channel, const wire::Publish& publish,
                           bool is_over_rate) {
  if (!queue_.has_frames(channel_key)) {
    if (is_over_rate)
      ++context_.telemetry.counters.publishers_slowed;
    else
      context_.telemetry.notice("publisher_held_back");
  }
  queue_.push(channel_key, channel.account, publish);
  const PublishQueue::Pressure pressure = queue_.pressure(channel_key);
  if (pressure == PublishQueue::Pressure::excessive) {
    redirect(channel_key);  // Nothing is lost: the client opens the channel again, and sends again what was not taken.
  } else if (pressure == PublishQueue::Pressure::high) {
    paused_.insert(channel_key);
    network_.pause_input(channel_key.connection, true);  // Every time, since other streams pause and resume it too.
  }
}

void StreamWriter::take_queued() {
  // A long queue is taken over several turns, so that other work goes on meanwhile.
  const std::uint64_t most_bytes = 4 * context_.settings.chunk_bytes;
  std::uint64_t bytes = 0;
  const auto take_one = [&](ChannelKey channel_key, const wire::Publish& publish) {
    bytes += kBytesOfAFrame + publish.events.size();
    take_frame(channel_key, publish);
    finish_closing(channel_key);
  };
  while (bytes < most_bytes && !is_backed_up() && queue_.pop(context_.clock.now, take_one)) {
  }
  if (!is_backed_up()) context_.clock.wake_at(std::max(queue_.next_due(), context_.clock.now));
}

void StreamWriter::take_frame(ChannelKey channel_key, const wire::Publish& publish) {
  Channel& channel = channels_.at(channel_key);
  WEIR_CHECK(channel.is_open);
  // The frame is taken whatever it costs. It is the next that waits.
  if (Account* account = channel.account; account && account->tenant.quotas.limits_publishing()) {
    account->spend_on_publishing(std::max<std::size_t>(publish.count(), 1), publish.events.size(), context_.clock.now);
    context_.tenants.accounts.have_news = true;
    context_.telemetry.counters.publishers_slowed += account->publishing.solvent_at() > context_.clock.now;
  }
  if (channel.awaits_room) return;
  if (publish.first != channel.taken + 1 || publish.answered > channel.answered) return end(channel_key, kOutOfTurn);
  if (has_too_many_events(publish)) return end(channel_key, {Code::protocol_error, "a frame had too many events"});

  // An event that is being sent again may have been delivered just before a power cut, so it is too late to refuse it.
  const bool may_have_been_seen = publish.resent && channel.id_base + publish.first <= channel.ids_possibly_seen;
  const bool is_full = replica_.is_disk_nearly_full(), uses_reserve = is_full && may_have_been_seen;
  // No more than was unsaved can have been lost, but we cannot tell which. The rest is neither taken nor refused.
  if (uses_reserve && reserve_used_ >= context_.settings.unsaved_bytes) {
    context_.telemetry.notice("publisher_awaits_room", channel.name);
    channel.awaits_room = true;
    return;
  }
  const bool took_all = take(channel, publish.events,
                             uses_reserve ? Room::reserve
                             : is_full    ? Room::none
                                          : Room::plenty);
  wire::write(notes_, PublisherTable::Took{channel.name, channel.taken, publish.answered});
  answers_.emplace_back(channel_key, channel.taken);
  if (!took_all)
    end(channel_key,
        {Code::quota_exceeded, "too many of the tenant's refused events have not had their answers collected"});
  else if (channel.taken - publish.answered > wire::kMaxUnansweredEvents)
    end(channel_key, {Code::protocol_error, "too many events are unanswered"});

  if (notes_.size() + events_.size() >= context_.settings.chunk_bytes) append();
}

void StreamWriter::append(std::function<void()> saved) {
  // Events never go into the log without the note that says whose requests they were.
  WEIR_CHECK(!notes_.empty() || (events_.empty() && answers_.empty()));
  WEIR_CHECK(events_.empty() == (event_count_ == 0));
  if (notes_.empty() && !saved) return append_queue_.work();
  entry_.clear();
  encode(entry_, notes_.view());
  entry_.append(events_.view());
  notes_.clear();
  events_.clear();
  append_queue_.append(entry_.view(), [this, answers = std::exchange(answers_, {}), saved = std::move(saved),
                                       began = context_.clock.now, events = std::exchange(event_count_, 0)] {
    context_.telemetry.timings.publish.record(context_.clock.now - began, events);
    for (const auto& [channel_key, through] : answers) answer(channel_key, through);
    if (saved) saved();
    if (!queue_.empty()) context_.clock.wake_at(context_.clock.now);  // The stream may no longer be congested.
  });
}

void StreamWriter::answer(ChannelKey channel_key, std::uint64_t through) {
  const auto found = channels_.find(channel_key);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  const PublisherTable::Publisher* publisher = publisher_table_.find(channel.name);
  WEIR_CHECK(channel.is_open && publisher && through <= channel.taken);
  publisher->outcomes.answer(network_.output(channel_key.connection), channel_key.channel, channel.answered, through);
  channel.answered = through;
}

void StreamWriter::close(ChannelKey channel_key, const wire::Close& close) {
  const auto found = channels_.find(channel_key);
  if (found == channels_.end()) return;
  if (!close.graceful) return remove(channel_key);
  if (!std::exchange(found->second.wants_to_close, true)) finish_closing(channel_key);
}

/// Does nothing unless the channel wants to close and all its frames have been taken.
void StreamWriter::finish_closing(ChannelKey channel_key) {
  const auto found = channels_.find(channel_key);
  if (found == channels_.end() || !found->second.wants_to_close) return;
  if (found->second.awaits_room || queue_.has_frames(channel_key)) return;
  append([this, channel_key] { end(channel_key, {Code::closed, "closed"}); });
}

void StreamWriter::disconnect(ConnectionId connection) {
  auto next = channels_.lower_bound({connection, 0});
  while (next != channels_.end() && next->first.connection == connection) remove((next++)->first);
}

void StreamWriter::end(ChannelKey channel_key, const Error& why) {
  wire::write(network_.output(channel_key.connection), wire::Ended{channel_key.channel, why.code, why.message});
  remove(channel_key);
}

void StreamWriter::redirect(ChannelKey channel_key) {
  wire::write(network_.output(channel_key.connection), wire::Redirect{channel_key.channel, replica_.id()});
  remove(channel_key);
}

void StreamWriter::remove(ChannelKey channel_key) {
  const auto channel = channels_.extract(channel_key);
  if (!channel) return;
  queue_.erase(channel_key);
  if (paused_.erase(channel_key)) network_.pause_input(channel_key.connection, false);
  if (channel.mapped().name.empty()) return;
  const auto named = channel_keys_by_name_.extract(channel.mapped().name);
  WEIR_CHECK(named && named.mapped() == channel_key);
}

void StreamWriter::send_all_elsewhere() {
  while (!channels_.empty()) redirect(channels_.begin()->first);
  WEIR_CHECK(channel_keys_by_name_.empty() && queue_.empty() && paused_.empty());
}

void StreamWriter::resume_input() {
  std::erase_if(paused_, [this](ChannelKey channel_key) {
    if (queue_.pressure(channel_key) != PublishQueue::Pressure::low) return false;
    network_.pause_input(channel_key.connection, false);
    return true;
  });
}

std::size_t StreamWriter::publishers_awaiting_room() const {
  return std::ranges::count_if(channels_, [](const auto& seated) { return seated.second.awaits_room; });
}

/// Publishers whose events were dropped unanswered open again, and so send them again.
void StreamWriter::recall_those_awaiting_room() {
  reserve_used_ = 0;
  for (auto next = channels_.begin(); next != channels_.end();) {
    const auto& [channel_key, channel] = *next++;
    if (channel.awaits_room) redirect(channel_key);
  }
}

void StreamWriter::work() {
  if (!replica_.is_congested()) uncongested_at_ = context_.clock.now;
  if (reserve_used_ > 0 && !replica_.is_disk_nearly_full()) recall_those_awaiting_room();
  if (!queue_.empty()) take_queued();
  if (replica_.can_append()) append();
  if (replica_.is_stranded()) send_all_elsewhere();
  if (!paused_.empty()) resume_input();
}

}  // namespace weir
