#include "core/transit/stream/stream_sender.h"

#include <algorithm>

#include "base/check.h"

namespace weir {

StreamSender::StreamSender(Context& context, Peers& peers, MembershipWatcher& membership_watcher, Replica& replica)
    : Parent(context, peers),
      membership_watcher_(membership_watcher),
      replica_(replica),
      publisher_table_(static_cast<const PublisherTable&>(replica.machine())),
      downstream_(context, peers, nullptr) {}

StreamSender::~StreamSender() {
  for (const auto& child : downstream_.children())
    if (child) peers_.send(child->link, flow::Dismiss{child->flow, replica_.id(), replica_.placement()});
}

void StreamSender::on(Link from, const flow::Attach& attach) {
  auto child = std::make_unique<Reading>();
  child->sent = child->cursor = attach.from;
  child->until = attach.until;
  downstream_.add(std::move(child), from, attach.flow);
}

void StreamSender::on(Child& child, const flow::Fence& fence) {
  membership_size_ = std::max(membership_size_, fence.membership_size);
  child.wait(fence.number, replica_.confirm());
}

void StreamSender::on(Child& child, const flow::SummarySynced& summary_synced) {
  static_cast<Reading&>(child).summary_synced = summary_synced.advertisement;
}

void StreamSender::on(Child&, const flow::LowWatermarks& low_watermarks) {
  low_watermarks_.set_groups(context_.cluster.membership.shape.streams, context_.cluster.membership.log_count());
  for (const flow::LowWatermark& low_watermark : low_watermarks.low_watermarks)
    if (LogId{low_watermark.stream} == replica_.id()) low_watermarks_.note(low_watermark, context_.clock.now);
}

void StreamSender::place_markers(Reading& child) {
  flow::FenceNumber confirmed = 0;
  for (; !child.waiting.empty() && child.waiting.front().condition <= replica_.confirmed(); child.waiting.pop_front())
    confirmed = child.waiting.front().fence;
  if (confirmed == 0) return;
  if (child.cursor == 0) child.sent = child.cursor = replica_.committed();
  if (child.markers.size() > 256) child.markers.pop_back();
  WEIR_CHECK(child.markers.empty() || child.markers.back().second <= replica_.committed());
  child.markers.emplace_back(confirmed, replica_.committed());
}

bool StreamSender::can_take(const Reading& child) const {
  // A replay is paced by its reader, and the rest by how fast the link drains.
  const bool is_being_described = !child.summary_synced && (child.entry_count > 0 || !child.deferred.empty());
  if (child.until) return child.credit > 0 && !is_being_described;
  return !child.is_paused && peers_.backlog(child.link) < context_.settings.link_backlog_bytes / 4;
}

Offset StreamSender::limit_of(const Reading& child) const {
  return child.until ? std::min(child.until, replica_.committed()) : replica_.committed();
}

bool StreamSender::is_filtered(const Child& child) const {
  const auto& reading = static_cast<const Reading&>(child);
  // When in doubt, forward: entries that the old advertisement kept away may match what is being published now.
  if (reading.until) return reading.summary_synced.has_value();
  return reading.summary_synced == publisher_table_.advertised_terms() && child.has_reached(child.overtaken);
}

/// Reads one chunk of the log for children that are all at the same place, so that each event is matched once.
void StreamSender::read_for(const std::vector<Reading*>& children, Offset limit) {
  // Nothing leaves a stream before it is committed, and no child skips what it has not read.
  WEIR_CHECK(limit <= replica_.committed());
  WEIR_CHECK(children.front()->cursor < limit && children.front()->cursor == children.back()->cursor);
  LocalLog& local_log = replica_.local_log();
  for (Reading* child : children) downstream_.choose(*child, !is_filtered(*child));
  std::size_t bytes = 0;
  Offset cursor = children.front()->cursor;
  for (auto next = local_log.after(cursor); bytes < context_.settings.chunk_bytes; ++next) {
    if (next == local_log.end() || next->offset > limit) {
      cursor = limit;
      break;
    }
    const LocalLog::Entry entry = *next;
    if (!local_log.fetch(entry)) {
      limit = cursor;  // The journal asks for another turn.
      break;
    }
    Reader in(StreamEntry::read(local_log.body(entry)).events);
    downstream_.offer([&](flow::Event& event) {
      if (in.empty()) return false;
      const auto publication = wire::Publication::read(in.sized_bytes());
      event = {entry.offset, publication, dictionary_.of(publication)};
      return true;
    });
    cursor = entry.offset;
    bytes += entry.location.length + 128;
  }
  downstream_.clear_choice();
  for (Reading* child : children) child->cursor = cursor, child->scanned_bytes += bytes;
  if (cursor < limit) context_.clock.wake_at(context_.clock.now);
}

void StreamSender::flush(Reading& child) {
  if (child.until) {
    // Each batch spends a round trip's credit, so a sparse replay goes on reading until it has something to show.
    const std::uint64_t chunk = context_.settings.chunk_bytes;
    const bool is_worth_it = child.events.size() >= chunk / 2 || child.scanned_bytes >= 8 * chunk;
    if (child.cursor == child.sent || (child.cursor < child.until && !is_worth_it)) return;
    return send(child);
  }
  const flow::FenceNumber told = child.marker;
  for (; !child.markers.empty() && child.markers.front().second <= child.cursor; child.markers.pop_front())
    child.marker = child.markers.front().first;
  if (!child.events.empty() || child.marker != told || (context_.clock.housekeeping && child.cursor != child.sent))
    send(child);
}

void StreamSender::send(Reading& child, bool lost) {
  WEIR_CHECK(child.sent <= child.cursor && (!lost || child.events.empty()));
  peers_.send(child.link, flow::Batch{child.flow, raw(replica_.id()), child.sent, child.cursor, child.marker, lost,
                                      child.events.view()});
  child.events.clear();
  child.sent = child.cursor;
  child.scanned_bytes = 0;
  if (child.until && child.credit > 0) --child.credit;
}

void StreamSender::work() {
  downstream_.work();
  handle_deferred();
  readers_.clear();
  std::vector<Reading*> replays;
  for (const auto& slot : downstream_.children()) {
    if (!slot) continue;
    Reading& child = static_cast<Reading&>(*slot);
    if (!child.until &&
        std::exchange(child.told, publisher_table_.advertised_terms()) != publisher_table_.advertised_terms())
      peers_.send(child.link, flow::Advertisement{child.flow, *child.told, publisher_table_.advertisement()});
    place_markers(child);
    if ((child.cursor == 0 && !child.until) || !can_take(child)) continue;
    if (const Offset trimmed = replica_.local_log().trimmed(); child.cursor < std::min(trimmed, limit_of(child))) {
      if (child.cursor != child.sent) send(child);
      child.cursor = std::min(trimmed, limit_of(child));
      send(child, true);
    }
    if (child.cursor >= limit_of(child))
      flush(child);
    else
      (child.until ? replays : readers_).push_back(&child);
  }

  std::ranges::stable_sort(readers_, {}, &Reading::cursor);
  for (auto first = readers_.begin(); first != readers_.end(); first += together_.size()) {
    together_.assign(first, std::ranges::upper_bound(first, readers_.end(), (*first)->cursor, {}, &Reading::cursor));
    read_for(together_, replica_.committed());
    for (Reading* child : together_) flush(*child);
  }
  if (!replays.empty()) advance(replays);
  if (!context_.clock.housekeeping) return;
  trim();
  announce_shortage();
}

/// Reads one chunk in all, so that however many replays there are, live events wait no longer than that.
/// After an outage every edge wants much the same range, so replays gather into convoys that share the reading: every
/// other chunk goes to the hindmost, and a chunk ends where it meets the next.
void StreamSender::advance(std::vector<Reading*>& replays) {
  std::ranges::stable_sort(replays, {}, &Reading::cursor);
  const std::size_t chosen = ++next_replay_ % 2 ? next_replay_ / 2 % replays.size() : 0;
  const auto first = std::ranges::lower_bound(replays, replays[chosen]->cursor, {}, &Reading::cursor);
  const auto ahead = std::ranges::upper_bound(replays, replays[chosen]->cursor, {}, &Reading::cursor);
  together_.assign(first, ahead);
  Offset limit = ahead == replays.end() ? replica_.committed() : (*ahead)->cursor;
  for (const Reading* child : together_) limit = std::min(limit, limit_of(*child));
  Counters& counters = context_.telemetry.counters;
  const std::uint64_t offered = downstream_.offered(), forwarded = counters.events_forwarded;
  read_for(together_, limit);
  counters.replay_events_scanned += downstream_.offered() - offered;
  counters.replay_events_sent += counters.events_forwarded - forwarded;
  for (Reading* child : together_) flush(*child);
  if (replays.size() > 1) context_.clock.wake_at(context_.clock.now);
}

void StreamSender::trim() {
  // A group that we have not heard of could be owed anything. Those from before we led are in a membership read since,
  // and those of later brokers announce themselves in the fences that their sessions need.
  if (*membership_ == Freshness::stale) {
    *membership_ = Freshness::reading;
    membership_watcher_.refresh(
        [membership = membership_](bool reached) { *membership = reached ? Freshness::fresh : Freshness::stale; });
  }
  const Membership& membership = context_.cluster.membership;
  if (*membership_ != Freshness::fresh || membership_size_ > membership.members.size()) return;
  WEIR_CHECK(membership.log_count() > membership.shape.streams);
  low_watermarks_.set_groups(membership.shape.streams, membership.log_count());
  // Each holder lets go of trimmed entries in one turn, so the hours that one session may have held go in steps.
  constexpr std::ptrdiff_t kMostEntriesAtOnce = 32 << 10;
  const LocalLog& local_log = replica_.local_log();
  const LocalLog::Iterator first = local_log.after(local_log.trimmed());
  const bool is_long = local_log.end() - first > kMostEntriesAtOnce;
  replica_.trim(is_long ? std::min(low_watermarks_.lowest(), first[kMostEntriesAtOnce].offset)
                        : low_watermarks_.lowest());
}

void StreamSender::announce_shortage() {
  const Settings& settings = context_.settings;
  Shortage shortage = replica_.shortage();
  if (shortage.trim_soon <= replica_.local_log().trimmed() || context_.clock.now < next_announcement_) return;
  next_announcement_ = context_.clock.now + settings.watermark_interval;
  // If something else holds the stream back too, such as a site that is cut off, ending sessions would be for nothing.
  const Instant lately = context_.clock.now - 2 * settings.watermark_interval - 8 * settings.heartbeat;
  if (low_watermarks_.lowest_after_ending(lately) < shortage.trim_now) shortage.trim_now = 0;
  for (const auto& child : downstream_.children())
    if (child && !static_cast<const Reading&>(*child).until)
      peers_.send(child->link, flow::ShortOfRoom{child->flow, raw(replica_.id()), shortage});
}

}  // namespace weir
