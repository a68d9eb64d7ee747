#include "stream/inlet.h"

#include "filter/event.h"
#include "wire/publication.h"

namespace weir {
namespace {

/// All that a stream advertises goes to its children in one frame.
constexpr std::size_t kMostAdvertisedTerms = 256, kMostAdvertisedBytes = 1 << 20;
constexpr std::size_t kBytesOfARefusal = 160;
constexpr int kIdBitsInAnEra = 48;

/// Each event gains a name and an ID in the log, so a frame of tiny ones grows many times over.
bool has_too_many_events(const wire::Publish& publish) {
  return publish.events.size() > wire::kMaxEventsInAFrame && publish.count() > wire::kMaxEventsInAFrame;
}

}  // namespace

Inlet::Inlet(Context& context, Network& network, Replica& replica)
    : context_(context), network_(network), replica_(replica), ledger_(static_cast<const Ledger&>(replica.machine())) {}

Inlet::~Inlet() { send_all_elsewhere(); }

void Inlet::open(Seat seat, const wire::Open& open, Account* account) {
  Channel channel{std::string(open.name), account};
  channel.answered = open.answered;
  if (!open.advertisement.empty()) {
    std::uint64_t& pending_bytes = context_.accounts.pending_bytes_of(account);
    if (pending_bytes + open.advertisement.size() > context_.most_pending_bytes())
      return end(seat, {Code::quota_exceeded, "too many bytes of advertisements and unanswered changes are held"});
    channel.loan = Loan(pending_bytes, open.advertisement.size());
    auto filter = Filter::parse(open.advertisement);
    if (!filter) return end(seat, filter.error());
    channel.advertisement = std::move(*filter);
  }
  append();  // So that the ledger is up to date.

  const Ledger::Publisher* known = ledger_.find(open.name);
  // If it has had more answers than we gave, it was fenced out, and a late copy of its first Open took the name back.
  if (open.resuming && (!known || known->instance != open.instance || open.answered > known->outcomes.taken)) {
    const Error why = known ? Error{Code::fenced, "another process is publishing under this name"}
                            : Error{Code::data_lost, "the stream that held this publisher was lost"};
    // A deposed primary would come to the same conclusion wrongly, so we first prove that we are not one.
    channels_[seat] = {};  // Should we turn out to be one, it is sent elsewhere with the rest.
    return append([this, seat, why] { end(seat, why); });
  }
  const auto holder =
      std::ranges::find_if(channels_, [&](const auto& other) { return other.second.name == open.name; });
  if (holder != channels_.end() && known->instance != open.instance) {
    context_.notice("publisher_fenced", open.name);
    end(holder->first, {Code::fenced, "another process is publishing under this name"});
  } else if (holder != channels_.end()) {
    wire::write(network_.output(holder->first.connection), wire::Redirect{holder->first.channel, replica_.id()});
    channels_.erase(holder);
  }
  advertise(channel.advertisement);
  channels_[seat] = std::move(channel);
  const std::uint64_t least_id = std::uint64_t{replica_.placement().era} << kIdBitsInAnEra;
  wire::write(notes_, Ledger::Claimed{open.name, open.instance, least_id, account ? Bytes(account->name) : Bytes()});
  append([this, seat] { finish_opening(seat); });
}

void Inlet::advertise(const std::optional<Filter>& advertisement) {
  const bool is_narrow = advertisement && ledger_.advertised_terms() < kMostAdvertisedTerms &&
                         ledger_.advertisement().size() < kMostAdvertisedBytes;
  for (const Term& term : is_narrow ? advertisement->terms() : std::vector<Term>(1)) {
    if (ledger_.advertises(term)) continue;
    Buffer encoded;
    encode_term(encoded, term);
    wire::write(notes_, Ledger::Advertised{encoded.view()});
  }
}

void Inlet::finish_opening(Seat seat) {
  const auto found = channels_.find(seat);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  const Ledger::Publisher& publisher = *ledger_.find(channel.name);
  channel.is_open = true;
  channel.id_base = publisher.id_base;
  channel.ids_possibly_seen = publisher.ids_possibly_seen;
  channel.taken = publisher.outcomes.taken;
  wire::write(network_.output(seat.connection),
              wire::Opened{seat.channel, replica_.id(), channel.taken, channel.id_base, channel.name});
  answer(seat, channel.taken);
}

Error Inlet::admit(const Channel& channel, Bytes event, bool is_full) const {
  if (is_full) return {Code::disk_full, "a disk that holds this stream is nearly full"};
  Error error = validate_event(event);
  if (error.code == Code::ok && channel.account && !channel.account->entitlement.accepts(EventView(event)))
    return {Code::forbidden, "the event is outside the firm's entitlement"};
  if (error.code == Code::ok && channel.advertisement && !channel.advertisement->accepts(EventView(event)))
    return {Code::outside_advertisement, "the event does not satisfy the publisher's advertisement"};
  return error;
}

/// A refusal is kept until its publisher says that it has heard it, which a hostile one never does.
bool Inlet::keeps_too_many_refusals(const Channel& channel) const {
  const Ledger::Share share = ledger_.share_of(ledger_.find(channel.name)->firm);
  return share.refusals * kBytesOfARefusal > context_.most_pending_bytes();
}

bool Inlet::take(Channel& channel, Bytes events, Room room) {
  std::vector<Refusal> refusals;
  bool is_cut_short = false;
  for (Reader in(events); !in.empty();) {
    const wire::Publication publication{channel.name, channel.id_base + ++channel.taken, in.sized_bytes()};
    if (Error error = admit(channel, publication.event, room == Room::none); error.code != Code::ok) {
      if ((is_cut_short = refusals.empty() && keeps_too_many_refusals(channel))) {
        --channel.taken;
        break;
      }
      ++context_.counters.events_refused;
      if (refusals.empty() || refusals.back().last + 1 != channel.taken || refusals.back().code != error.code)
        refusals.push_back({channel.taken, 0, error.code, std::move(error.message)});
      refusals.back().last = channel.taken;
      continue;
    }
    ++context_.counters.events_published;
    ++event_count_;
    if (room == Room::reserve) reserve_used_ += publication.size();
    events_.append_varint(publication.size());
    publication.write(events_);
  }
  for (Refusal& refusal : refusals) wire::write(notes_, Ledger::Refused{channel.name, std::move(refusal)});
  return !is_cut_short;
}

bool Inlet::publish(Seat seat, const wire::Publish& publish) {
  const auto found = channels_.find(seat);
  if (found == channels_.end()) return false;
  Channel& channel = found->second;
  if (channel.awaits_room) return true;
  if (!channel.is_open || publish.first != channel.taken + 1 || publish.answered > channel.answered)
    return end(seat, {Code::protocol_error, "events were sent out of turn"}), true;
  if (has_too_many_events(publish)) return end(seat, {Code::protocol_error, "a frame had too many events"}), true;

  // An event that is being sent again may have been delivered just before a power cut, so it is too late to refuse it.
  const bool may_have_been_seen = publish.resent && channel.id_base + publish.first <= channel.ids_possibly_seen;
  const bool is_full = replica_.is_disk_nearly_full(), uses_reserve = is_full && may_have_been_seen;
  // No more than was unsaved can have been lost, but we cannot tell which. The rest is neither taken nor refused.
  if (uses_reserve && reserve_used_ >= context_.settings.unsaved_bytes) {
    context_.notice("publisher_awaits_room", channel.name);
    return channel.awaits_room = true;
  }
  const bool took_all = take(channel, publish.events,
                             uses_reserve ? Room::reserve
                             : is_full    ? Room::none
                                          : Room::plenty);
  wire::write(notes_, Ledger::Took{channel.name, channel.taken, publish.answered});
  answers_.emplace_back(seat, channel.taken);
  if (!took_all)
    end(seat, {Code::quota_exceeded, "too many of the firm's refused events have not had their answers collected"});
  else if (channel.taken - publish.answered > wire::kMaxUnansweredEvents)
    end(seat, {Code::protocol_error, "too many events are unanswered"});

  if (notes_.size() + events_.size() >= context_.settings.chunk_bytes) append();
  const bool is_backed_up = replica_.is_congested() || scribe_.waiting_bytes() > context_.settings.unsaved_bytes;
  if (!is_backed_up) return true;
  if (paused_.insert(seat.connection).second) context_.notice("publisher_held_back");
  network_.pause_input(seat.connection, true);  // Every time, since others pause and resume it too.
  return true;
}

void Inlet::append(std::function<void()> saved) {
  if (notes_.empty() && !saved) return scribe_.work();
  entry_.clear();
  encode(entry_, notes_.view());
  entry_.append(events_.view());
  notes_.clear();
  events_.clear();
  scribe_.append(entry_.view(), [this, answers = std::exchange(answers_, {}), saved = std::move(saved),
                                 began = context_.now, events = std::exchange(event_count_, 0)] {
    context_.timings.publish.record(context_.now - began, events);
    for (const auto& [seat, through] : answers) answer(seat, through);
    if (saved) saved();
  });
}

void Inlet::answer(Seat seat, std::uint64_t through) {
  const auto found = channels_.find(seat);
  if (found == channels_.end()) return;
  Channel& channel = found->second;
  ledger_.find(channel.name)
      ->outcomes.answer(network_.output(seat.connection), seat.channel, channel.answered, through);
  channel.answered = through;
}

void Inlet::close(Seat seat, const wire::Close& close) {
  if (!channels_.contains(seat)) return;
  if (!close.graceful) return void(channels_.erase(seat));
  if (channels_.at(seat).awaits_room) return;
  if (replica_.can_append()) append([this, seat] { end(seat, {Code::closed, "closed"}); });
}

void Inlet::disconnect(ConnectionId connection) {
  channels_.erase(channels_.lower_bound({connection, 0}), channels_.upper_bound({connection, ~wire::Channel{0}}));
  paused_.erase(connection);
}

void Inlet::end(Seat seat, const Error& why) {
  wire::write(network_.output(seat.connection), wire::Ended{seat.channel, why.code, why.message});
  channels_.erase(seat);
}

void Inlet::send_all_elsewhere() {
  for (const auto& [seat, channel] : channels_)
    wire::write(network_.output(seat.connection), wire::Redirect{seat.channel, replica_.id()});
  channels_.clear();
  resume_input();
}

void Inlet::resume_input() {
  for (const ConnectionId connection : std::exchange(paused_, {})) network_.pause_input(connection, false);
}

/// Publishers whose events were dropped unanswered open again, and so send them again.
void Inlet::recall_those_awaiting_room() {
  reserve_used_ = 0;
  std::erase_if(channels_, [this](const auto& held) {
    const auto& [seat, channel] = held;
    if (channel.awaits_room) wire::write(network_.output(seat.connection), wire::Redirect{seat.channel, replica_.id()});
    return channel.awaits_room;
  });
}

void Inlet::work() {
  if (!replica_.is_congested()) uncongested_at_ = context_.now;
  if (reserve_used_ > 0 && !replica_.is_disk_nearly_full()) recall_those_awaiting_room();
  if (replica_.can_append()) append();
  if (replica_.is_stranded()) send_all_elsewhere();
  if (!paused_.empty() && replica_.can_append() && !replica_.is_congested()) resume_input();
}

}  // namespace weir
