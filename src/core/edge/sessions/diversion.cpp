#include "core/edge/sessions/diversion.h"

#include <charconv>

#include "base/check.h"
#include "protocol/delta_encoding.h"
#include "protocol/event_key.h"

namespace weir {

namespace {

constexpr Duration kPollWhileWaiting = 10ms;

/// The last update of a publisher's series stands for all before it.
void drop_needless_reports(std::list<Update>& updates) {
  if (std::ranges::none_of(updates, &Update::is_spared)) return;
  std::set<std::pair<Bytes, std::uint16_t>> later;
  for (auto at = updates.end(); at != updates.begin();) {
    --at;
    const bool is_last = later.emplace(wire::Source(at->source).name(), wire::series_of(at->number)).second;
    if (at->is_spared && !is_last) at = updates.erase(at);
  }
}

}  // namespace

Bytes KeyOfLeave::of(const wire::SplitPublication& replaced) {
  const Bytes positions = wire::Source(replaced.publisher).key_positions();
  if (positions != positions_ || !event_.starts_with(replaced.shape) ||
      Bytes(event_).substr(replaced.shape.size()) != replaced.values) {
    positions_ = positions;
    event_.assign(replaced.shape).append(replaced.values);
    key_ = wire::key_alone(Bytes(event_), positions);
  }
  return key_.bytes();
}

void Diversion::read_ids(Reader& in, Ids& ids) {
  ids.resize(in.varint());
  for (wire::SubscriptionId& id : ids) decode(in, id);
}

void Diversion::prefetch_for_leave(Bytes recipient) const {
  Reader in(recipient);
  in.varint();
  if (in.varint() > 0) wanting_leaves_.prefetch(unzigzag(in.varint()));
}

void Diversion::skip_what_was_handled(Bytes bookmark) {
  unread_bookmark_ = bookmark;
  bookmark_bytes_ = bookmark.size();
  read_slice_of_bookmark();
}

/// The slices are taken from the end, so that the rest need not be moved.
void Diversion::read_slice_of_bookmark() {
  constexpr std::size_t kSliceBytes = 16 << 10, kBytesOfAPosition = 96;
  constexpr Bytes kLeaveSuffix = " left";
  const std::size_t size = unread_bookmark_.size();
  const std::size_t end_of_rest = size > kSliceBytes ? unread_bookmark_.rfind('\n', size - kSliceBytes) : Bytes::npos;
  const std::size_t rest = end_of_rest == Bytes::npos ? 0 : end_of_rest + 1;
  Bytes bookmark = Bytes(unread_bookmark_).substr(rest);
  for (std::size_t end = 0; (end = bookmark.find('\n')) != Bytes::npos; bookmark.remove_prefix(end + 1)) {
    const std::size_t colon = bookmark.substr(0, end).rfind(':');
    std::uint64_t number = 0;
    if (colon == Bytes::npos || std::from_chars(&bookmark[colon + 1], &bookmark[end], number).ec != std::errc())
      continue;
    Bytes publisher = bookmark.substr(0, colon);
    const bool is_leave = publisher.ends_with(kLeaveSuffix);
    if (is_leave) publisher.remove_suffix(kLeaveSuffix.size());
    auto& last = handled_[{std::string(publisher), wire::series_of(number)}];
    last = std::max(last, std::pair(number, is_leave));
  }
  unread_bookmark_.resize(rest);
  if (rest == 0) unread_bookmark_.shrink_to_fit();
  handled_reservation_ = MemoryReservation(tenants_bytes_, bookmark_bytes_ + handled_.size() * kBytesOfAPosition);
}

bool Diversion::was_handled(wire::Source source, std::uint64_t number) const {
  if (handled_.empty()) return false;
  const auto last = handled_.find({std::string(source.name()), wire::series_of(number)});
  return last != handled_.end() && std::pair(number, source.kind() == wire::Source::Kind::replaced) <= last->second;
}

void Diversion::take(Bytes frames, std::uint32_t stream, Buffer& out) {
  stream_ = stream;
  std::string joined;
  for (Bytes frame, rest = frames; wire::split_frame(rest, frame, rest.size()) == wire::Split::frame;) {
    std::uint64_t bytes_to_follow = 0;
    const bool is_part = wire::dispatch<wire::Part>(frame, [&](const wire::Part& part) {
      joined += part.bytes;
      bytes_to_follow = part.bytes_to_follow;
    });
    if (bytes_to_follow > 0) continue;
    Reader in((is_part ? Bytes(joined) : frame).substr(1));
    wire::DeltaDecoder event;
    const bool is_readable = event.read_next(in) && in.varint() == channel_;
    WEIR_CHECK(is_readable);
    Ids ids;
    read_ids(in, ids);
    take(event, ids, frames.substr(0, frames.size() - rest.size()), out);
    frames = rest;
    joined.clear();
  }
  if (conflate_ > 0s) reservation_ = MemoryReservation(tenants_bytes_, queue_.bytes());
}

/// For a leave, this narrows `ids` to the subscriptions that are to be told.
bool Diversion::is_wanted(wire::Source source, std::uint64_t number, Ids& ids) {
  const Bytes publisher = source.name();
  if (source.kind() == wire::Source::Kind::replaced) {
    const bool has_new_value = last_value_.number == number && std::ranges::equal(last_value_.publisher, publisher);
    const auto is_not_told = [&](wire::SubscriptionId id) {
      return (has_new_value && std::ranges::binary_search(last_value_.ids, id)) || !wanting_leaves_.get(id);
    };
    ids.erase(std::remove_if(ids.begin(), ids.end(), is_not_told), ids.end());
    return !ids.empty();
  }
  if (source.kind() == wire::Source::Kind::value) {
    last_value_.number = number;
    last_value_.ids = ids;
    last_value_.publisher.assign(publisher.begin(), publisher.end());
  }
  return true;
}

bool Diversion::passes(const wire::SplitPublication& event, Bytes recipient, KeyOfLeave& keys, Buffer& out) {
  Reader in(recipient);
  in.varint();
  Ids ids;
  read_ids(in, ids);
  const wire::Source source(event.publisher);
  if (!is_wanted(source, event.number, ids)) return false;
  if (source.kind() != wire::Source::Kind::replaced) return true;
  wire::write(out, wire::Left{channel_, event.publisher, event.number, keys.of(event), {ids.begin(), ids.end()}});
  return false;
}

/// `frames` are those of this event alone.
void Diversion::take(const wire::DeltaDecoder& event, Ids& ids, Bytes frames, Buffer& out) {
  const wire::Source source(event.publisher);
  const bool is_leave = source.kind() == wire::Source::Kind::replaced;
  if (!is_wanted(source, event.number, ids)) return;
  if (conflate_ == 0s && !is_leave) return out.append(frames);
  Update update{is_leave, std::string(event.publisher), event.number, {}, {ids.begin(), ids.end()}, stream_};
  update.event.reserve(event.shape.size() + event.values.size());
  update.event.append(event.shape).append(event.values);
  if (conflate_ == 0s) return write(update, out);
  if (is_repeat(update)) return;
  // One that was handled may have replaced a value of an older series, which the bookmark does not cover.
  if (looking_from_ || was_handled(source, event.number)) return queue_.drop_obsolete(update);
  queue_.push(std::move(update));
}

/// A session that falls behind is replayed some events that it has had. Those must not replace later ones.
bool Diversion::is_repeat(const Update& update) {
  auto& last = last_queued_[{std::string(wire::Source(update.source).name()), wire::series_of(update.number)}];
  const std::pair position(update.number, update.is_leave);
  if (position <= last) return true;
  if (!looking_from_) last = position;
  return false;
}

void Diversion::write(const Update& update, Buffer& out) const {
  if (update.is_spared) return wire::write(out, wire::Left{channel_, update.source, update.number, {}, {}});
  if (update.is_leave) {
    const Event key = wire::key_alone(Bytes(update.event), wire::Source(update.source).key_positions());
    return wire::write(out, wire::Left{channel_, update.source, update.number, key.bytes(), update.ids});
  }
  const std::size_t start = wire::begin_frame(out, wire::ClientType::deliveries);
  wire::DeltaEncoder::write_alone(out, {update.source, update.number, update.event});
  out.append_varint(channel_);
  encode(out, update.ids);
  out.append_varint(0);
  wire::end_frame(out, start, wire::ClientType::deliveries);
}

void Diversion::flush(Buffer& out, Instant now, OffsetVector reached, const std::vector<bool>& waiting) {
  std::list<Update> updates = queue_.take_all_but(waiting);
  drop_needless_reports(updates);
  for (const Update& update : updates) write(update, out);
  if (!updates.empty())
    next_flush_ = now + conflate_;
  else if (!queue_.empty())
    next_flush_ = std::max(next_flush_, now + kPollWhileWaiting);
  reservation_ = MemoryReservation(tenants_bytes_, queue_.bytes());
  if (!is_waiting()) has_flushed_early_ = false;
  note_reached(std::move(reached));
}

/// Each such flush puts off the next timed one, so these may be the only offsets that a busy session ever gets.
void Diversion::note_early_flush(bool is_exact) {
  has_flushed_early_ = !is_exact;
  if (!is_waiting()) flushed_ = taken_;
}

void Diversion::note_reached(OffsetVector reached) {
  if (!queue_.empty()) {
    Offsets sent = *reached;
    for (const std::uint32_t stream : queue_.streams()) sent[stream] = (*before_queue_)[stream];
    reached = offset_vector_at(std::move(sent));
  }
  if (reached && is_waiting() && !looking_from_) before_queue_ = reached;
  flushed_ = std::move(reached);
}

void Diversion::discard_queue() {
  queue_ = {};
  reservation_ = {};
}

void Diversion::begin_waiting(const OffsetVector& confirmed, OffsetVector sent_through) {
  sent_through_ = std::move(sent_through);
  before_queue_ = confirmed;
  opened_at_.assign(confirmed->size(), std::numeric_limits<Offset>::max());
}

std::vector<bool> Diversion::streams_waiting_at(const Offsets& reached) const {
  std::vector<bool> waiting(opened_at_.size());
  for (std::size_t stream = 0; stream < waiting.size(); ++stream)
    waiting[stream] = reached[stream] < opened_at_[stream];
  return waiting;
}

bool Diversion::may_be_outdated_at(const Offsets& reached) const {
  return is_waiting() && queue_.has_keys() && std::ranges::any_of(queue_.streams(), [&](std::uint32_t stream) {
           return reached[stream] < opened_at_[stream] &&
                  (!sent_through_ || reached[stream] < (*sent_through_)[stream]);
         });
}

void Diversion::look_ahead(OffsetVector reached, bool is_exact) {
  looking_from_ = std::move(reached);
  is_look_exact_ = is_exact;
}

void Diversion::give_back(std::vector<bool> streams) {
  streams.flip();
  Offsets from = *looking_from_;
  for (const Update& update : queue_.take_all_but(streams)) {
    from[update.stream] = std::min(from[update.stream], (*before_queue_)[update.stream]);
    auto& last = last_queued_[{std::string(wire::Source(update.source).name()), wire::series_of(update.number)}];
    last = std::min(last, update.is_leave ? std::pair(update.number, false) : std::pair(update.number - 1, true));
  }
  looking_from_ = offset_vector_at(std::move(from));
}

void Diversion::poll_soon(Instant now) { next_flush_ = now + kPollWhileWaiting; }

OffsetVector Diversion::take_confirmable(OffsetVector reached) {
  if (!is_waiting()) taken_ = reached;
  OffsetVector flushed = std::exchange(flushed_, nullptr);
  OffsetVector confirmable = queue_.empty() && !looking_from_ ? std::move(reached) : std::move(flushed);
  if (confirmable && is_waiting()) before_queue_ = confirmable;
  return confirmable;
}

}  // namespace weir
