#include "client/session_channel.h"

#include "protocol/source.h"

namespace weir::client {

static_assert(raw(ChangeOp::subscribe) == raw(wire::Op::subscribe) && raw(ChangeOp::modify) == raw(wire::Op::modify) &&
              raw(ChangeOp::unsubscribe) == raw(wire::Op::unsubscribe) &&
              raw(ChangeOp::ensure) == raw(wire::Op::ensure));
static_assert(raw(OpenMode::either) == raw(wire::OpenMode::either) &&
              raw(OpenMode::create) == raw(wire::OpenMode::create) &&
              raw(OpenMode::resume) == raw(wire::OpenMode::resume));

namespace {

using OnDelivery = std::function<void(const Delivery&)>;

Delivery delivery_of(Bytes source, std::uint64_t number, Bytes event, std::span<const SubscriptionId> ids) {
  return {wire::Source(source).name(), number, event, ids, Time(wire::Source(source).time() * 1ns), /*has_key=*/true};
}

/// The broker answers none of the first batch until it has them all. Returns the window for changes.
std::size_t widen_for_gap_filters(SessionOptions& options) {
  if (options.gap_filters > 1) options.window_bytes = std::max(options.window_bytes, wire::kMaxReplayedBytes);
  return std::max<std::size_t>(options.window_changes, std::min(options.gap_filters, wire::kMaxReplayedChanges));
}

}  // namespace

SessionChannel::SessionChannel(SessionOptions options, bool temporary, Inbox& inbox, Identity identity,
                               DirtyChannels& dirty_channels)
    : Channel(options, widen_for_gap_filters(options), identity, dirty_channels),
      listener_(inbox.add(with_conflation(options.conflate > 0s, std::move(options.on_event)))),
      temporary_(temporary),
      mode_(options.from && !options.from->or_resume && options.mode == OpenMode::either ? OpenMode::create
                                                                                         : options.mode),
      insists_on_new_(options.from && options.mode == OpenMode::create),
      accept_gap_(options.accept_gap),
      gap_filters_(options.gap_filters),
      on_answer_(std::move(options.on_answer)),
      on_waiting_(std::move(options.on_waiting)),
      on_caught_up_(std::move(options.on_caught_up)),
      inbox_(inbox),
      most_snapshot_bytes_(options.snapshot_bytes),
      wants_times_(options.wants_times),
      conflate_(options.conflate),
      from_(std::move(options.from)),
      on_snapshot_(std::move(options.on_snapshot)),
      on_left_(std::move(options.on_left)),
      on_snapshot_end_(std::move(options.on_snapshot_end)) {
  if (!temporary && identity.rank == wire::kNoRank) listener_.bookmarked = this;
}

void SessionChannel::list(Listings::OnReply on_reply) {
  listings_.add(std::move(on_reply));
  mark_dirty();
}

void SessionChannel::on(const wire::Listed& page) {
  mark_dirty();
  listings_.take(page);
}

void SessionChannel::on(const wire::CaughtUp&) {
  if (!std::exchange(has_caught_up_, true) && on_caught_up_ && !is_stopped_) on_caught_up_();
}

void SessionChannel::on(const wire::BookmarkSaved& saved) {
  mark_dirty();
  saver_.take(saved, [this] { return listening(); });
}

void SessionChannel::on(const wire::SnapshotRow& row) {
  Snapshot& snapshot = snapshots_[row.change];
  if (snapshot.rows.size() >= most_snapshot_bytes_) {
    if (snapshot.incomplete.code == Code::ok) snapshot.incomplete = {Code::quota_exceeded, "the snapshot is too large"};
    return;
  }
  snapshot_bytes_ -= snapshot.rows.size();
  wire::write(snapshot.rows, row);
  snapshot_bytes_ += snapshot.rows.size();
}

void SessionChannel::on(const wire::SnapshotIncomplete& notice) {
  snapshots_[notice.change].incomplete = {notice.code, std::string(notice.message)};
}

void SessionChannel::on(const wire::SnapshotOutdated& notice) {
  if (!on_snapshot_ || !on_left_ || notice.selector.size() > kMaxFilterBytes) return;
  outdated_[notice.id] = notice.selector;
  renew_snapshot(notice.id);
}

/// It must not undo a change of the application's, so it waits to see whether such a one is refused.
void SessionChannel::renew_snapshot(SubscriptionId id) {
  if (intent() != Intent::run || !outdated_.contains(id) || outbox_.has_request_for(id)) return;
  push_own({.id = id, .op = ChangeOp::modify, .options = {.snapshot = true, .leaves = true}},
           outdated_.extract(id).mapped());
}

/// Repeats are told apart within each series. After a failover, that would let through a value of an older one that was
/// conflated away the first time, and it would then pass for its key's last.
bool SessionChannel::is_of_an_older_series(const Delivery& delivery) {
  auto newest = newest_series_.find(delivery.publisher);
  if (newest == newest_series_.end()) newest = newest_series_.emplace(delivery.publisher, Newest{}).first;
  auto& [series, time] = newest->second;
  // A restore can take the series back, and an event that was saved later is no older value.
  if (wire::series_of(delivery.number) < series && delivery.time <= time) return true;
  series = wire::series_of(delivery.number);
  time = std::max(time, delivery.time);
  return false;
}

OnDelivery SessionChannel::with_conflation(bool conflates, OnDelivery on_event) {
  if (!conflates || !on_event) return on_event;
  return [this, on_event = std::move(on_event)](const Delivery& delivery) {
    if (delivery.has_key && is_of_an_older_series(delivery)) return;
    interval_ends_at_ = inbox_.now() + conflate_;
    on_event(delivery);
  };
}

/// A leave has its place directly after its event, whether or not that was delivered.
void SessionChannel::on(const wire::Left& left) {
  const Delivery delivery = delivery_of(left.source, left.number, left.key, left.subscriptions);
  std::uint64_t& highest = inbox_.highest(listener_, delivery.publisher, left.number);
  if (left.number < highest) return;
  if (left.subscriptions.empty()) {
    highest = left.number;
    if (on_spared_ && !is_stopped_) on_spared_(delivery);
    return inbox_.note_repeat(listener_, delivery, wire::Source(left.source).kind() == wire::Source::Kind::replaced);
  }
  if (conflate_ > 0s && is_of_an_older_series(delivery)) return;
  if (std::exchange(inbox_.last_left(listener_, delivery.publisher, left.number), left.number) == left.number)
    return inbox_.note_repeat(listener_, delivery, /*is_leave=*/true);

  highest = left.number;
  interval_ends_at_ = inbox_.now() + conflate_;
  if (is_stopped_) return;
  inbox_.tell_observer(listener_, delivery, /*is_leave=*/true);
  if (on_left_) on_left_(delivery);
}

void SessionChannel::give_snapshot(SubscriptionId id, std::uint64_t change) {
  const Snapshot snapshot = std::move(snapshots_[change]);
  snapshots_.erase(change);
  snapshot_bytes_ -= snapshot.rows.size();
  if (snapshot.incomplete.code == Code::unavailable) return;  // See wire::Op::renew.
  Bytes rows = snapshot.rows.view();
  for (Bytes frame; listener_.listening && wire::split_frame(rows, frame, rows.size()) == wire::Split::frame;)
    wire::dispatch<wire::SnapshotRow>(frame, [&](const wire::SnapshotRow& row) {
      on_snapshot_(delivery_of(row.source, row.number, row.event, {&id, 1}));
    });
  if (listener_.listening && on_snapshot_end_) on_snapshot_end_(id, snapshot.incomplete);
}

void SessionChannel::report_wait(Bytes waiting_for) {
  if (!on_waiting_ || !listening() || waiting_for == reported_wait_) return;
  reported_wait_ = waiting_for;
  on_waiting_(waiting_for);
}

Queued SessionChannel::change(ChangeOp op, SubscriptionId id, Bytes filter, Tag tag, ChangeOptions options) {
  if (room() != Queued::yes) return room();
  if (op == ChangeOp::unsubscribe) options = {};
  // The session may turn out to have no gap, or to have stored this change before it is sent again.
  if (op == ChangeOp::subscribe && lacks_gap_filters()) op = ChangeOp::ensure;
  const Request request{.tag = tag, .id = id, .op = op, .options = options};
  if (options.snapshot && !on_snapshot_)
    return refuse({Code::invalid_request, "a snapshot needs on_snapshot"}, request);
  if (op == ChangeOp::unsubscribe) filter = {};
  // The broker waits for all the filters of a replay, so it must be the one to refuse this. It does, cut short or not.
  if (from_) filter = filter.substr(0, kMaxFilterBytes);
  if (filter.size() > kMaxFilterBytes) {
    return refuse({Code::filter_too_large, "the filter has " + std::to_string(filter.size()) + " bytes"}, request);
  }
  outbox_.push(request, filter, /*sized=*/false);
  mark_dirty();
  return Queued::yes;
}

void SessionChannel::close_at(Bookmark::Encoded bookmark) {
  if (!bookmark.is_whole)
    instead_of_closed_ = {Code::quota_exceeded,
                          "acknowledged messages may come again, since they are from too many publishers to list"};
  bookmark_ = std::move(bookmark.text);
  close_sent_ = false;
  close();
}

void SessionChannel::save_bookmark(std::string bookmark, BookmarkSaver::OnSaved on_saved) {
  saver_.add(std::move(bookmark), std::move(on_saved));
  mark_dirty();
}

void SessionChannel::complete_local_refusals() {
  // The broker would wait for that filter for ever, or take a later change for it.
  if (const Outbox::Refusal* refusal = outbox_.first_refusal();
      refusal && from_ && refusal->after < from_->subscriptions)
    fatal_refusal_ = {refusal->error.code,
                      "the replay has not begun, because one of its filters was refused: " + refusal->error.message};
  if (const Outbox::Refusal* refusal = outbox_.first_refusal(); refusal && refusal->after < gap_filters_)
    fatal_refusal_ = {refusal->error.code, "the gap has not been accepted, because one of its filters was refused: " +
                                               refusal->error.message};
  else if (intent() == Intent::close && lacks_gap_filters() && outbox_.has_requests() && !is_stopped_)
    fatal_refusal_ = {Code::invalid_request, "the session was closed before all of its gap_filters had been given"};
  Channel::complete_local_refusals();
  if (ended() && saver_.has_to_send()) saver_.fail_all(ending(), [this] { return listening(); });
}

void SessionChannel::on_ending() {
  const auto is_wanted = [this] { return intent() != Intent::release; };
  while (!listings_.empty() && is_wanted()) listings_.fail_first(ending());
  saver_.fail_all(ending(), is_wanted);
}

void SessionChannel::skip_what_was_handled(Bytes bookmark) {
  handled_ = Bookmark::decode(bookmark);
  handled_.for_each([this](Bytes publisher, std::uint64_t number) {
    const bool is_leave = publisher.ends_with(Bookmark::kLeaveSuffix);
    if (is_leave) publisher.remove_suffix(Bookmark::kLeaveSuffix.size());
    if (publisher.empty() || publisher.size() > UINT8_MAX) return;
    if (is_leave) inbox_.last_left(listener_, publisher, number) = number;
    std::uint64_t& highest = inbox_.highest(listener_, publisher, number);
    highest = std::max(highest, number);
  });
}

void SessionChannel::note_handled(Bytes name, std::uint64_t number, Checkpoint checkpoint) {
  // A repeat only settles its mark, which is worth saving once such marks could pile up.
  has_handled_any_ = has_handled_any_ || handled_.is_long() || !handled_.covers(name, number);
  handled_.add(name, number, checkpoint);
}

void SessionChannel::unsettle_through(Checkpoint last_issued) {
  handled_.on_opened(last_issued);
  if (!bookmark_.empty())
    close_at(handled_.encode_with({}));
  else if (saver_.has_to_send())
    save_handled();
}

void SessionChannel::save_handled() {
  if (!handled_.is_long()) return save_bookmark(handled_.encode_with({}).text);
  save_bookmark(handled_.encode_with({}).text, [this, progress = handled_.progress()](const Error& outcome) {
    if (outcome.code == Code::ok) handled_.on_saved(progress);
  });
}

void SessionChannel::stop_delivering() {
  if (std::exchange(is_stopped_, true)) return;
  is_ready_to_close_ = false;
  close();
}

void SessionChannel::close_at_handled() {
  if (std::exchange(is_ready_to_close_, true)) return;
  close_at(has_handled_any_ ? handled_.encode_with({}) : Bookmark::Encoded{});
}

std::optional<Error> SessionChannel::ending_without_bookmark() const {
  if (!is_stopped_ || !is_ready_to_close_ || !search.ever_opened || has_handled_any_) return std::nullopt;
  return Error{Code::closed, "closed"};
}

void SessionChannel::set_intent(Intent intent) {
  Channel::set_intent(intent);
  listener_.listening = listening() && !is_stopped_;
}

std::optional<Error> SessionChannel::check_options() const {
  if (temporary_ && mode_ == OpenMode::resume) return Error{Code::invalid_name, "only a named session can be resumed"};
  // Such a session leaves no trace when it expires, so the next process to make it would never hear of the gap.
  if (!temporary_ && name().starts_with(wire::kTemporaryMark) && mode_ != OpenMode::resume && !search.erasing)
    return Error{Code::invalid_name, "only generated names may begin with ~"};
  if (conflate_ < 0s || conflate_ > 1h) return Error{Code::invalid_request, "conflate may be at most an hour"};
  if (from_ && from_->subscriptions == 0) return Error{Code::invalid_request, "a replay needs at least one filter"};
  if (gap_filters_ > 0 && !accept_gap_) return Error{Code::invalid_request, "gap_filters needs accept_gap"};
  return Channel::check_options();
}

wire::Open SessionChannel::open_message() const {
  wire::Open open = Channel::open_message();
  open.erase = search.erasing;
  open.is_own_name = open.erase && is_own_name_ && open.name.find('/') != open.name.npos;
  open.mode = wire::OpenMode{raw(mode_)};
  if (!search.ever_opened) {  // It does not cover a gap that comes later.
    open.accept_gap = accept_gap_ && gap_filters_ == 0;
    open.gap_filters = gap_filters_;
  }
  open.takes_leaves = on_left_ != nullptr;
  // CaughtUp settles old marks. But it would also cut short an interval of conflation.
  const bool settles_marks = listener_.bookmarked && (conflate_ == 0s || interval_ends_at_ <= inbox_.now());
  open.wants_caught_up = settles_marks || (on_caught_up_ && !has_caught_up_);
  open.takes_existed = open.takes_positions = true;
  if (!is_stopped_) open.position = search.kept.position;
  if (search.kept.evidence != open.position) open.evidence = search.kept.evidence;
  open.conflate_ms = conflate_.count();
  if (interval_ends_at_ > inbox_.now())
    open.conflate_left_ms = std::chrono::ceil<std::chrono::milliseconds>(interval_ends_at_ - inbox_.now()).count();
  open.wants_sources = wants_times_ || open.takes_leaves || open.conflate_ms > 0 || from_;
  // Both begin with a redirect. The broker must not take that for a failover, after which a close waits.
  if (from_ || gap_filters_ > 0)
    open.has_had_no_events = !search.open() && listener_.listening && inbox_.has_had_no_events(listener_);
  if (from_) {
    open.insists_on_new = insists_on_new_;
    open.replayed_changes = from_->subscriptions;
    open.from_time = std::max<wire::EventTime>(from_->time.time_since_epoch() / 1ns, 1);
    open.from_publisher = from_->publisher;
    open.from_number = from_->number;
  }
  return open;
}

bool SessionChannel::on_opened(const wire::Opened& opened) {
  close_sent_ = false;
  for (auto next = snapshots_.upper_bound(opened.taken); next != snapshots_.end(); next = snapshots_.erase(next))
    snapshot_bytes_ -= next->second.rows.size();
  existed_.erase(existed_.upper_bound(opened.taken), existed_.end());
  outdated_.clear();
  listings_.on_opened();
  saver_.on_opened();
  if (!search.ever_opened && listener_.bookmarked)
    skip_what_was_handled(opened.bookmark);
  else if (!search.ever_opened)
    earlier_bookmark_ = opened.bookmark;
  return Channel::on_opened(opened);
}

void SessionChannel::send(Buffer& out, wire::Channel number) {
  if (!is_ready_to_close_) return;
  listings_.send(out, number);
  if (bookmark_.empty()) saver_.send(out, number);
  while (bookmark_.empty() && outbox_.can_send(wire::kMaxUnansweredChanges)) {
    const Outbox::Run run = outbox_.take_one();
    const Request& request = outbox_.request(run.first);
    const wire::Op op = request.is_own ? wire::Op::renew : wire::Op{raw(request.op)};
    wire::write(out, wire::Change{number, run.first, outbox_.answered(), op, request.id, run.bytes,
                                  request.options.snapshot, request.options.leaves});
  }
  if (intent() == Intent::close && (unanswered() == 0 || !bookmark_.empty()) && !close_sent_) {
    close_sent_ = true;
    wire::write(out, wire::Close{.channel = number, .graceful = true, .bookmark = bookmark_});
  }
}

void SessionChannel::answer(const Request& request, std::uint64_t number, Code code, Bytes message) {
  reported_wait_.clear();
  ChangeOp op = request.op;
  if (op == ChangeOp::ensure) op = existed_.erase(number) ? ChangeOp::modify : ChangeOp::subscribe;
  if (code == Code::ok) outdated_.erase(request.id);
  renew_snapshot(request.id);
  if (on_answer_ && !request.is_own) on_answer_({request.tag, code, message, op, request.id});
  if (request.is_own && code != Code::ok && on_snapshot_end_)
    on_snapshot_end_(request.id, {code, std::string(message)});
  if (request.options.snapshot && code == Code::ok) give_snapshot(request.id, number);
}

}  // namespace weir::client
