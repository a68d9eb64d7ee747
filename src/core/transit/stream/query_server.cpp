#include "core/transit/stream/query_server.h"

#include "core/log/settings.h"
#include "core/transit/stream/settings.h"
#include "core/transit/stream/stream_entry.h"

namespace weir {
namespace {

constexpr std::int64_t kWorkOfQueriesInATurn = 250'000;
/// It must outlast the catching up of a session that was refused, which asks again only afterwards.
constexpr Duration kPatienceWithLateReaders = 10min;

/// Sets the last three when it meets the event itself.
LogSearch::Test is_before_event(std::string publisher, std::uint64_t number, wire::EventTime& time,
                                wire::EventTime& previous_time, Buffer& found) {
  return [publisher = std::move(publisher), number, &time, &previous_time, &found](Bytes entry) {
    std::optional<bool> is_before;
    const bool is_found = !found.empty();
    StreamEntry::read(entry).for_each_event([&](const wire::Publication& event) {
      const wire::Source source(event.publisher);
      if (source.name() != publisher) return;
      is_before = event.number < number;
      if (event.number != number || is_found) return;
      time = source.time();
      previous_time = PublisherTable::stamp_of(entry).previous_time;
      encode(found, event.event);
    });
    return is_before;
  };
}

}  // namespace

QueryServer::QueryServer(Context& context, Peers& peers, Replica& replica, EntryBuilder& entry,
                         GroupLowWatermarks& low_watermarks)
    : context_(context),
      peers_(peers),
      replica_(replica),
      table_(static_cast<const PublisherTable&>(replica.state_machine())),
      entry_(entry),
      low_watermarks_(low_watermarks) {}

QueryServer::~QueryServer() {
  for (const Query& query : queries_) dismiss(query);
  const LastValues& values = static_cast<const PublisherTable&>(replica_.state_machine()).last_values();
  values.pin({});
  values.lengthen_history(0);
}

void QueryServer::dismiss(const Query& query) {
  peers_.send(query.link, flow::FlowEnded{query.flow, replica_.id(), replica_.placement()});
}

void QueryServer::on(Link from, const flow::ReadValues& request) {
  if (table_.last_values().is_late(request.at))
    expects_late_readers_until_ = context_.clock.now + kPatienceWithLateReaders;
  queries_.emplace_back(from, request.flow).scan.emplace(request.at, request.filters, &passes_);
}

/// The streams that a broker may come to hold share a part of its memory equally.
std::uint64_t QueryServer::bytes_for_late_readers() const {
  constexpr std::uint64_t kShareOfMemory = 8;
  const std::uint64_t memory = context_.settings[setting::memory_limit];
  const std::uint64_t most =
      memory ? memory / kShareOfMemory / context_.cluster.layout.most_streams_held() : UINT64_MAX;
  if (context_.clock.now < expects_late_readers_until_) return most;
  return std::min(most, context_.settings[setting::value_history_bytes]);
}

bool QueryServer::is_within_keep(wire::EventTime time) const {
  return time * 1ns >= context_.read_time_of_day() - context_.settings[setting::keep];
}

void QueryServer::on(Link from, const flow::FindStart& request) {
  // A primary that has been deposed lacks entries that the edge has had.
  if (request.through > replica_.committed()) return dismiss({from, request.flow});
  if (request.wants_oldest)
    return peers_.send(
        from, flow::QueryAnswer{.flow = request.flow, .is_last = true, .start = replica_.local_log().trimmed()});
  const Duration now = context_.read_time_of_day(), time = request.time * 1ns;
  if (request.publisher.empty() && (!is_within_keep(request.time) || time > now + flow::FindStart::kMostAhead))
    return peers_.send(from, flow::QueryAnswer{.flow = request.flow, .is_last = true, .is_too_old = true});
  Query& query = queries_.emplace_back(from, request.flow);
  if (request.publisher.empty()) {
    query.time = request.time;
    query.time_comes_at = context_.clock.now + std::max<Duration>(time - now, 0s);
  } else {
    query.id_search.emplace(
        table_.find(request.publisher) ? replica_.committed() : 0,
        is_before_event(std::string(request.publisher), request.number, query.time, query.previous_time, query.rows));
  }
}

void QueryServer::on(Link from, const flow::HoldStart& request) {
  queries_.emplace_back(from, request.flow).hold = request;
}

void QueryServer::on(Link from, const flow::ReadTimes& request) {
  queries_.emplace_back(from, request.flow).times_after = request.after;
}

QueryServer::Queries::iterator QueryServer::find(Link from, flow::Id flow) {
  return std::ranges::find_if(queries_, [&](const Query& query) { return query.flow == flow && query.link == from; });
}

bool QueryServer::receive(Link from, const flow::ReplayCredit& credit) {
  const auto query = find(from, credit.flow);
  if (query != queries_.end()) ++query->credit;
  return query != queries_.end();
}

bool QueryServer::receive(Link from, const flow::Detach& detach) {
  const auto query = find(from, detach.flow);
  if (query == queries_.end()) return false;
  queries_.erase(query);
  return true;
}

QueryServer::Outcome QueryServer::refuse(const Query& query) {
  peers_.send(query.link, flow::QueryAnswer{.flow = query.flow, .is_last = true, .is_too_old = true});
  return Outcome::finished;
}

QueryServer::Outcome QueryServer::advance(Query& query, std::int64_t& budget) {
  if (!peers_.is_alive(query.link)) return Outcome::finished;
  if (query.hold) return advance_hold(query);
  if (query.times_after) return advance_times(query, budget);
  return query.scan ? advance_scan(query, budget) : advance_search(query, budget);
}

QueryServer::Outcome QueryServer::advance_scan(Query& query, std::int64_t& budget) {
  // A primary that has been deposed lacks entries that the edge has had.
  if (query.scan->at() > replica_.committed()) {
    dismiss(query);
    return Outcome::finished;
  }
  if (!table_.last_values().can_read_at(query.scan->at())) return refuse(query);
  if (query.credit == 0) return Outcome::waits;
  const std::size_t page_bytes = context_.settings[setting::chunk_bytes] / 2;
  const bool is_last = query.scan->run(table_.last_values(), query.rows, page_bytes, budget);
  if (!is_last && query.rows.size() < page_bytes) return query.scan->awaits_pass() ? Outcome::waits : Outcome::has_more;
  const bool may_lack_values =
      replica_.placement().reset_count > 0 || table_.history().has_break_after(0) || context_.restores.timeline() != 0;
  peers_.send(
      query.link,
      flow::QueryAnswer{
          .flow = query.flow, .is_last = is_last, .rows = query.rows.view(), .may_lack_values = may_lack_values});
  budget -= query.rows.size();
  query.rows.clear();
  --query.credit;
  return is_last ? Outcome::finished : Outcome::has_more;
}

/// The burst is sought by equal times, so a clock that has gone back does not mislead the search.
LogSearch::Progress QueryServer::seek_id(Query& query, LocalLog& log, std::int64_t& budget) {
  if (!query.burst_search) {
    const LogSearch::Progress progress = query.id_search->run(log, budget);
    if (progress != LogSearch::Progress::done || query.time == 0 || query.previous_time != query.time) return progress;
    query.burst_search.emplace(query.id_search->before_the_rest(), [&query](Bytes entry) -> std::optional<bool> {
      if (StreamEntry::read(entry).events.empty()) return std::nullopt;
      const PublisherTable::Stamp stamp = PublisherTable::stamp_of(entry);
      if (stamp.time == query.time) query.previous_time = stamp.previous_time;
      return stamp.time != query.time;
    });
  }
  return query.burst_search->run(log, budget);
}

QueryServer::Outcome QueryServer::advance_search(Query& query, std::int64_t& budget) {
  LocalLog& log = replica_.local_log();
  if (!log.is_complete()) return Outcome::waits;  // What it seeks may be among the entries that are being fetched.
  if (!query.id_search && !query.start_search) {
    if (!context_.clock.due(query.time_comes_at) || !replica_.can_append()) return Outcome::waits;
    entry_.append();  // Every event from before that time must be in the log.
    // Events on both sides of a fall would claim that time.
    const auto is_across = [&](const PublisherTable::TimeFell& fall) {
      return fall.at > log.trimmed() && fall.to < query.time && query.time <= fall.from;
    };
    if (std::ranges::any_of(table_.falls(), is_across)) return refuse(query);
    query.start_search.emplace(replica_, query.time, log.head());
    query.awaited = log.head();
    context_.clock.wake_at(context_.clock.now);
  }
  if (replica_.committed() < query.awaited) return Outcome::waits;
  const LogSearch::Progress progress =
      query.id_search ? seek_id(query, log, budget) : query.start_search->run(log, budget);
  if (progress == LogSearch::Progress::awaits_disk) return Outcome::waits;
  if (progress == LogSearch::Progress::out_of_budget) return Outcome::has_more;
  flow::QueryAnswer answer{.flow = query.flow, .is_last = true, .rows = query.rows.view(), .time = query.time};
  if (query.start_search) {
    answer.start = query.start_search->start_of_replay(log);
    answer.early_through = query.start_search->early_through(log);
    answer.is_too_old = answer.start < log.trimmed() || query.start_search->is_among_untimed_events(table_);
  } else {
    answer.start = query.id_search->before_the_rest();
    const LocalLog::Iterator entry = log.after(std::max(answer.start, log.trimmed()));
    answer.early_through = entry == log.end() ? answer.start : entry->offset;
    // If events of that time are missing, the replay begins before the gap, or before what has been trimmed.
    if (const std::optional<LogSearch>& burst = query.burst_search)
      answer.start = query.previous_time == query.time ? burst->last_before() : burst->before_the_rest();
    if (!is_within_keep(query.time)) answer = {.flow = query.flow, .is_last = true};
    answer.clock = context_.read_time_of_day() / 1ns;
  }
  peers_.send(query.link, answer);
  return Outcome::finished;
}

/// The entries lie twice as far apart at each step.
QueryServer::Outcome QueryServer::advance_times(Query& query, std::int64_t& budget) {
  LocalLog& log = replica_.local_log();
  if (!log.is_complete()) return Outcome::waits;
  for (auto next = log.after(std::max(*query.times_after, log.trimmed())); next != log.end(); ++next) {
    if (budget <= 0) return Outcome::has_more;
    const std::optional<Bytes> body = log.fetch(*next) ? log.try_body(*next) : std::nullopt;
    if (!body) return Outcome::waits;
    budget -= LogSearch::kWorkOfAnEntry + body->size();
    if (const wire::EventTime time = PublisherTable::stamp_of(*body).time; time > 0) {
      query.rows.append_varint(next->offset);
      query.rows.append_varint(time);
      next += std::min(query.entries_to_skip, log.end() - next - 1);
      query.entries_to_skip = 2 * query.entries_to_skip + 1;
    }
    query.times_after = next->offset;
  }
  peers_.send(query.link, flow::QueryAnswer{.flow = query.flow, .is_last = true, .rows = query.rows.view()});
  return Outcome::finished;
}

/// A later primary reads the note, and so does not trim by a report that knows nothing of the replay.
QueryServer::Outcome QueryServer::advance_hold(Query& query) {
  const flow::HoldStart& hold = *query.hold;
  if (query.awaited == 0) {
    // An exhausted disk is about to give the events up, and could not if the replay waited for room.
    if (hold.start < std::max(replica_.local_log().trimmed(), low_watermarks_.released()) ||
        replica_.is_disk_exhausted())
      return refuse(query);
    if (!replica_.can_append()) return Outcome::waits;
    low_watermarks_.hold(hold.group, {hold.log_start, hold.as_of}, hold.start);
    wire::write(entry_.notes(), PublisherTable::ReplayBegun{hold.group, hold.as_of, hold.log_start});
    entry_.append();
    query.awaited = replica_.local_log().head();
    context_.clock.wake_at(context_.clock.now);
  }
  if (replica_.committed() < query.awaited) return Outcome::waits;
  // After a restart, the backup may remember a later trim than we do.
  if (hold.start < replica_.trimmed_by_backup()) return refuse(query);
  peers_.send(query.link, flow::QueryAnswer{.flow = query.flow, .is_last = true});
  return Outcome::finished;
}

void QueryServer::work() {
  keep_limit_.work();
  table_.last_values().lengthen_history(bytes_for_late_readers());
  if (queries_.empty() && passes_.empty()) return table_.last_values().pin({});
  std::int64_t budget = kWorkOfQueriesInATurn;
  std::size_t left = queries_.size();
  bool has_more = false;
  for (; left > 0 && budget > 0; --left) {
    const Outcome outcome = advance(queries_.front(), budget);
    has_more |= outcome == Outcome::has_more;
    if (outcome == Outcome::finished)
      queries_.pop_front();
    else
      queries_.splice(queries_.end(), queries_, queries_.begin());
  }
  has_more |= passes_.run(table_.last_values(), kWorkOfQueriesInATurn, context_.clock.now);
  if (has_more || left > 0) context_.clock.wake_at(context_.clock.now);
  std::set<Offset> being_read;
  for (const Query& query : queries_)
    if (query.scan) being_read.insert(query.scan->at());
  table_.last_values().pin(std::move(being_read));
}

}  // namespace weir
