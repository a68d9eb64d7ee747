#include "client/publisher_channel.h"

#include "matching/filter/event.h"

namespace weir::client {

constexpr std::size_t kBatchBytes = 64 << 10;

PublisherChannel::PublisherChannel(PublisherOptions options, Identity identity, DirtyChannels& dirty_channels,
                                   bool is_generated)
    : Channel(options, options.window_events, identity, dirty_channels),
      advertisement_(std::move(options.advertisement)),
      sequence_(std::move(options.sequence)),
      key_(std::move(options.key)),
      is_generated_(is_generated),
      is_standby_(options.is_standby),
      resume_after_{options.resume_after.has_value(), options.resume_after.value_or(0)},
      sequence_epoch_(options.sequence_epoch),
      key_ttl_ms_(options.key_ttl.count()),
      on_answer_(std::move(options.on_answer)) {
  if (!is_standby_) return;
  // If it is malformed, the broker ends the channel before any event is answered.
  if (Result<Filter> parsed = Filter::parse(advertisement_)) standby_advertisement_ = std::move(*parsed);
}

Queued PublisherChannel::publish(Bytes event, Tag tag) {
  if (room() != Queued::yes) return room();
  if (Error error = validate_event(event); error.code != Code::ok) return refuse(std::move(error), tag);
  const Result<std::int64_t> sequence = sequence_.empty() ? 0 : wire::sequence_of(event, sequence_);
  if (!sequence) return refuse(sequence.error(), tag);
  outbox_.push({.tag = tag, .id = *sequence}, event, /*sized=*/true);
  mark_dirty();
  return Queued::yes;
}

void PublisherChannel::keep_alive() {
  wants_keep_alive_ = search.open();
  mark_dirty();
}

void PublisherChannel::on_standing_by(const wire::StandingBy& standing_by) {
  const wire::LastSequence saved = standing_by.last_sequence;
  if (standing_by.has_entitlement)
    if (auto parsed = Restriction::parse(standing_by.entitlement, SelectorOrigin::stored))
      standby_entitlement_ = std::move(*parsed);
  has_stood_by_ = true;
  if (standing_by.log != kNoLog) search.log = standing_by.log;
  id_name_ = standing_by.id_name;
  last_sequence_.raise_to(saved);
  if (saved.covers(resume_after_.number)) resume_after_ = {};
  mark_dirty();
}

Error PublisherChannel::answer_of_standby(EventView event) const {
  if (!standby_entitlement_.accepts(event))
    return {Code::forbidden, "the event is outside the tenant's entitlement to publish"};
  if (!standby_advertisement_.accepts(event))
    return {Code::outside_advertisement, "the event does not satisfy the publisher's advertisement"};
  return {Code::duplicate};
}

/// Otherwise a standby that publishes the same feed as the holder would soon fill its window.
void PublisherChannel::complete_local_refusals() {
  Channel::complete_local_refusals();
  while (!search.ever_opened && !sequence_.empty() && listening() && outbox_.has_requests() &&
         last_sequence_.covers(outbox_.request(1).id)) {
    const Error outcome = answer_of_standby(Reader(outbox_.first_bytes()).sized_bytes());
    give_answer(outbox_.withdraw(), 0, outcome.code, outcome.message);
    Channel::complete_local_refusals();
  }
  while (is_refused_for_room() && listening() && outbox_.has_requests()) {
    has_refused_for_room_ = true;
    give_answer(outbox_.withdraw(), 0, Code::disk_full,
                "a disk that holds this stream is full; `weir status` says what fills it");
    Channel::complete_local_refusals();
  }
}

void PublisherChannel::report(ConnectionStatus status) {
  if (status.connected || status.is_standing_by) status.last_sequence = last_sequence_.value();
  Channel::report(status);
}

wire::Open PublisherChannel::open_message() const {
  wire::Open open = Channel::open_message();
  open.advertisement = advertisement_;
  open.sequence = sequence_;
  open.sequence_epoch = sequence_epoch_;
  open.key = key_;
  open.key_ttl_ms = key_ttl_ms_;
  open.id_name = id_name_;
  open.is_standby = is_standby_;
  open.is_generated = is_generated_;
  // It does not cover a loss that comes later.
  if (!search.ever_opened) open.resume_after = resume_after_;
  return open;
}

bool PublisherChannel::on_opened(const wire::Opened& opened) {
  last_sequence_ = opened.last_sequence;
  id_base_ = opened.id_base;
  id_name_ = opened.id_name.empty() ? Bytes(name()) : opened.id_name;
  return Channel::on_opened(opened);
}

void PublisherChannel::send(Buffer& out, wire::Channel number) {
  if (std::exchange(wants_keep_alive_, false) && unanswered() == 0) send_empty_publish(out, number);
  while (can_send_events()) {
    const Outbox::Run run = outbox_.take(wire::kMaxUnansweredEvents, kBatchBytes);
    wire::write(
        out, wire::Publish{.channel = number, .first = run.first, .answered = outbox_.answered(), .events = run.bytes});
    reported_ = outbox_.answered();
  }
}

/// This answers any probe.
void PublisherChannel::send_ahead(Buffer& out, wire::Channel number) {
  if (is_probed()) send_empty_publish(out, number);
}

void PublisherChannel::send_empty_publish(Buffer& out, wire::Channel number) const {
  wire::write(out, wire::Publish{.channel = number, .first = outbox_.sent() + 1, .answered = outbox_.answered()});
}

void PublisherChannel::answer(const Request& request, std::uint64_t number, Code code, Bytes message) {
  if (code != Code::ok) last_refused_ = std::max(last_refused_, number);
  if (code == Code::ok && !sequence_.empty()) last_sequence_.raise_to({true, request.id});
  const bool is_duplicate = code == Code::duplicate;
  if (on_answer_)
    on_answer_({request.tag, is_duplicate ? Code::ok : code, message, code == Code::ok ? id_base_ + number : 0,
                id_name_, is_duplicate});
}

}  // namespace weir::client
