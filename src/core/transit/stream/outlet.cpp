#include "core/transit/stream/outlet.h"

#include <algorithm>

#include "base/check.h"

namespace weir {

Outlet::Outlet(Context& context, Peers& peers, Membership& membership, Replica& replica)
    : Parent(context, peers),
      membership_(membership),
      replica_(replica),
      ledger_(static_cast<const Ledger&>(replica.machine())),
      audience_(context, peers, nullptr) {}

Outlet::~Outlet() {
  for (const auto& child : audience_.children())
    if (child) peers_.send(child->link, flow::Dismiss{child->flow, replica_.id(), replica_.placement()});
}

void Outlet::on(Link from, const flow::Attach& attach) {
  auto child = std::make_unique<Reading>();
  child->sent = child->cursor = attach.from;
  child->until = attach.until;
  audience_.add(std::move(child), from, attach.flow);
}

void Outlet::on(Child& child, const flow::Fence& fence) {
  roster_size_ = std::max(roster_size_, fence.roster_size);
  child.wait(fence.number, replica_.confirm());
}

void Outlet::on(Child& child, const flow::Steered& steered) {
  static_cast<Reading&>(child).steered = steered.advertisement;
}

void Outlet::on(Child&, const flow::Floors& floors) {
  floors_.set_groups(context_.roster.shape.streams, context_.roster.log_count());
  for (const flow::Floor& floor : floors.floors)
    if (LogId{floor.stream} == replica_.id()) floors_.note(floor, context_.now);
}

void Outlet::place_markers(Reading& child) {
  flow::FenceNumber confirmed = 0;
  for (; !child.waiting.empty() && child.waiting.front().condition <= replica_.confirmed(); child.waiting.pop_front())
    confirmed = child.waiting.front().fence;
  if (confirmed == 0) return;
  if (child.cursor == 0) child.sent = child.cursor = replica_.committed();
  if (child.markers.size() > 256) child.markers.pop_back();
  WEIR_CHECK(child.markers.empty() || child.markers.back().second <= replica_.committed());
  child.markers.emplace_back(confirmed, replica_.committed());
}

bool Outlet::can_take(const Reading& child) const {
  // A replay is paced by its reader, and the rest by how fast the link drains.
  const bool is_being_described = !child.steered && (child.entry_count > 0 || !child.deferred.empty());
  if (child.until) return child.credit > 0 && !is_being_described;
  return !child.is_paused && peers_.backlog(child.link) < context_.settings.link_backlog_bytes / 4;
}

Position Outlet::limit_of(const Reading& child) const {
  return child.until ? std::min(child.until, replica_.committed()) : replica_.committed();
}

bool Outlet::is_filtered(const Child& child) const {
  const auto& reading = static_cast<const Reading&>(child);
  // When in doubt, forward: entries that the old advertisement kept away may match what is being published now.
  if (reading.until) return reading.steered.has_value();
  return reading.steered == ledger_.advertised_terms() && child.has_reached(child.overtaken);
}

/// Reads one chunk of the log for children that are all at the same place, so that each event is matched once.
void Outlet::read_for(const std::vector<Reading*>& children, Position limit) {
  // Nothing leaves a stream before it is committed, and no child skips what it has not read.
  WEIR_CHECK(limit <= replica_.committed());
  WEIR_CHECK(children.front()->cursor < limit && children.front()->cursor == children.back()->cursor);
  Chain& chain = replica_.chain();
  for (Reading* child : children) audience_.choose(*child, !is_filtered(*child));
  std::size_t bytes = 0;
  Position cursor = children.front()->cursor;
  for (auto next = chain.after(cursor); bytes < context_.settings.chunk_bytes; ++next) {
    if (next == chain.end() || next->position > limit) {
      cursor = limit;
      break;
    }
    const Chain::Entry entry = *next;
    if (!chain.fetch(entry)) {
      limit = cursor;  // The journal asks for another turn.
      break;
    }
    Reader in(StreamEntry::read(chain.body(entry)).events);
    audience_.offer([&](flow::Event& event) {
      if (in.empty()) return false;
      const auto publication = wire::Publication::read(in.sized_bytes());
      event = {entry.position, publication, kinship_.of(publication)};
      return true;
    });
    cursor = entry.position;
    bytes += entry.location.length + 128;
  }
  audience_.clear_choice();
  for (Reading* child : children) child->cursor = cursor, child->scanned_bytes += bytes;
  if (cursor < limit) context_.wake_at(context_.now);
}

void Outlet::flush(Reading& child) {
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
  if (!child.events.empty() || child.marker != told || (context_.chores && child.cursor != child.sent)) send(child);
}

void Outlet::send(Reading& child, bool lost) {
  WEIR_CHECK(child.sent <= child.cursor && (!lost || child.events.empty()));
  peers_.send(child.link, flow::Batch{child.flow, raw(replica_.id()), child.sent, child.cursor, child.marker, lost,
                                      child.events.view()});
  child.events.clear();
  child.sent = child.cursor;
  child.scanned_bytes = 0;
  if (child.until && child.credit > 0) --child.credit;
}

void Outlet::work() {
  audience_.work();
  handle_deferred();
  readers_.clear();
  std::vector<Reading*> replays;
  for (const auto& slot : audience_.children()) {
    if (!slot) continue;
    Reading& child = static_cast<Reading&>(*slot);
    if (!child.until && std::exchange(child.told, ledger_.advertised_terms()) != ledger_.advertised_terms())
      peers_.send(child.link, flow::Advertisement{child.flow, *child.told, ledger_.advertisement()});
    place_markers(child);
    if ((child.cursor == 0 && !child.until) || !can_take(child)) continue;
    if (const Position trimmed = replica_.chain().trimmed(); child.cursor < std::min(trimmed, limit_of(child))) {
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
  if (!context_.chores) return;
  trim();
  announce_shortage();
}

/// Reads one chunk in all, so that however many replays there are, live events wait no longer than that.
/// After an outage every edge wants much the same range, so replays gather into convoys that share the reading: every
/// other chunk goes to the hindmost, and a chunk ends where it meets the next.
void Outlet::advance(std::vector<Reading*>& replays) {
  std::ranges::stable_sort(replays, {}, &Reading::cursor);
  const std::size_t chosen = ++next_replay_ % 2 ? next_replay_ / 2 % replays.size() : 0;
  const auto first = std::ranges::lower_bound(replays, replays[chosen]->cursor, {}, &Reading::cursor);
  const auto ahead = std::ranges::upper_bound(replays, replays[chosen]->cursor, {}, &Reading::cursor);
  together_.assign(first, ahead);
  Position limit = ahead == replays.end() ? replica_.committed() : (*ahead)->cursor;
  for (const Reading* child : together_) limit = std::min(limit, limit_of(*child));
  Counters& counters = context_.counters;
  const std::uint64_t offered = audience_.offered(), forwarded = counters.events_forwarded;
  read_for(together_, limit);
  counters.replay_events_scanned += audience_.offered() - offered;
  counters.replay_events_sent += counters.events_forwarded - forwarded;
  for (Reading* child : together_) flush(*child);
  if (replays.size() > 1) context_.wake_at(context_.now);
}

void Outlet::trim() {
  // A group that we have not heard of could be owed anything. Those from before we led are in a roster read since,
  // and those of later brokers announce themselves in the fences that their sessions need.
  if (*roster_ == Freshness::stale) {
    *roster_ = Freshness::reading;
    membership_.refresh([roster = roster_](bool reached) { *roster = reached ? Freshness::fresh : Freshness::stale; });
  }
  const Roster& roster = context_.roster;
  if (*roster_ != Freshness::fresh || roster_size_ > roster.members.size()) return;
  WEIR_CHECK(roster.log_count() > roster.shape.streams);
  floors_.set_groups(roster.shape.streams, roster.log_count());
  // Each holder lets go of trimmed entries in one turn, so the hours that one session may have held go in steps.
  constexpr std::ptrdiff_t kMostEntriesAtOnce = 32 << 10;
  const Chain& chain = replica_.chain();
  const Chain::Iterator first = chain.after(chain.trimmed());
  const bool is_long = chain.end() - first > kMostEntriesAtOnce;
  replica_.trim(is_long ? std::min(floors_.lowest(), first[kMostEntriesAtOnce].position) : floors_.lowest());
}

void Outlet::announce_shortage() {
  const Settings& settings = context_.settings;
  Shortage shortage = replica_.shortage();
  if (shortage.trim_soon <= replica_.chain().trimmed() || context_.now < next_announcement_) return;
  next_announcement_ = context_.now + settings.floor_tick;
  // If something else holds the stream back too, such as a site that is cut off, ending sessions would be for nothing.
  const Instant lately = context_.now - 2 * settings.floor_tick - 8 * settings.heartbeat;
  if (floors_.lowest_after_ending(lately) < shortage.trim_now) shortage.trim_now = 0;
  for (const auto& child : audience_.children())
    if (child && !static_cast<const Reading&>(*child).until)
      peers_.send(child->link, flow::ShortOfRoom{child->flow, raw(replica_.id()), shortage});
}

}  // namespace weir
