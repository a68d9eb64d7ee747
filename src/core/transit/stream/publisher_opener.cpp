#include "core/transit/stream/publisher_opener.h"

#include <fmt/format.h>

#include "base/check.h"
#include "core/log/storage/epoch_ends.h"

namespace weir {
namespace {

/// A stream's whole advertisement must fit in one frame to its children.
constexpr std::size_t kMostAdvertisedTerms = 256, kMostAdvertisedBytes = 1 << 20;

/// Every event is checked against its publisher's advertisement, and a whole frame of them is checked in one turn.
bool is_too_costly_to_check(const Filter& advertisement) {
  constexpr Work kMostWorkForAnEvent = 2000;
  constexpr std::size_t kAssumedStringBytes = 256;
  return advertisement.footprint().work_to_check(kAssumedStringBytes) > kMostWorkForAnEvent;
}

Error lost_sequence(const PublisherTable::Publisher* known, bool are_new_names_suspect) {
  std::string why = "the stream has been recovered, and may have lost this name's last sequence number";
  if (known && known->has_sequence) why += ", which is at least " + std::to_string(known->sequence);
  if (known && known->sequence_epoch != 0) why += " in epoch " + std::to_string(known->sequence_epoch);
  why += "; say once where to go on, as with `weir pub --resume-after NUMBER`";
  if (!known && are_new_names_suspect)
    why += ". New names need not, once an operator has run `weir session clear-names-lost`";
  return {Code::data_lost, why};
}

Error deleted_sequence(const PublisherTable::Publisher& known) {
  const std::string epoch = known.sequence_epoch ? fmt::format(" in epoch {}", known.sequence_epoch) : "";
  return {Code::data_lost,
          fmt::format("this name was deleted when its last sequence number was {}{}. Say once where to go on, as with "
                      "`weir pub --resume-after NUMBER`, which may be lower, or give a higher sequence epoch",
                      known.sequence, epoch)};
}

const Error kDeleted{Code::fenced, "this publisher's name has been deleted"};

/// Whether `resume_after` asks to go back, which no name can. The number that was last given may be given again, since
/// whoever gave it may not have heard the answer. A standby may have been overtaken by the holder while it stood by.
bool asks_to_go_back(const PublisherTable::Publisher& known, const wire::Open& open) {
  const std::int64_t number = open.resume_after.number;
  const bool may_repeat = known.has_given_sequence ? known.given_sequence == number : known.sequence_given_in != 0;
  const bool has_stood_by = open.is_standby && !open.id_name.empty();
  if (!open.resume_after.is_known || !known.has_sequence || known.is_sequence_deleted || has_stood_by) return false;
  if (open.sequence_epoch != known.sequence_epoch) return open.sequence_epoch < known.sequence_epoch;
  return known.sequence > number && !may_repeat;
}

Error cannot_go_back(const PublisherTable::Publisher& known, std::int64_t number) {
  const std::string epoch = known.sequence_epoch ? fmt::format(" in epoch {}", known.sequence_epoch) : "";
  return {
      Code::invalid_request,
      fmt::format("this name cannot resume after {}, because it has already got to {}{}, and a name's number only "
                  "rises. Leave that option out to go on from there, or give a higher sequence epoch to start again",
                  number, known.sequence, epoch)};
}

}  // namespace

void PublisherOpener::open(ChannelKey key, const wire::Open& open, Account* account, bool may_be_lost) {
  WEIR_CHECK(!open.name.empty() && !channels_.find(key));
  // Opening takes a log entry too. The publisher is redirected when there is room, and then asks again.
  if (replica_.is_disk_exhausted()) {
    channels_.send(key, wire::NoRoom{key.channel});
    return channels_.await_room(channels_.add(key), open.name);
  }
  PublisherChannel channel{std::string(open.name), account};
  channel.instance = open.instance;
  channel.answered = open.answered;
  channel.is_ranked = open.rank != wire::kNoRank;
  channel.sequence = open.sequence;
  channel.sequence_epoch = open.sequence_epoch;
  channel.is_standby = open.is_standby;
  channel.answers_probes = open.is_standby || !open.sequence.empty();
  if (!open.advertisement.empty()) {
    Stopwatch stopwatch(context_.work_clock);
    auto filter = Filter::parse(open.advertisement);
    charge_for_advertising(account, std::max(cost_of_text(open.advertisement.size()).work_to_load(), stopwatch.lap()));
    if (!filter) return channels_.end(key, filter.error());
    if (account && account->has_time_quota() && is_too_costly_to_check(*filter))
      return channels_.end(
          key, {Code::quota_exceeded, "the advertisement takes too much work to check against every event"});
    // Its terms can be many times as large as its text.
    const std::uint64_t bytes = open.advertisement.size() + filter->encoded_terms().size();
    std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(account);
    if (pending_bytes + bytes > context_.most_pending_bytes())
      return channels_.end(key,
                           {Code::quota_exceeded, "too many bytes of advertisements and unanswered changes are held"});
    channel.reservation = MemoryReservation(pending_bytes, bytes);
    channel.advertisement = std::move(*filter);
  }
  entry_.append();  // Append what has been gathered, so that the publisher table is up to date.

  if (replica_.is_of_another_branch(open.receipt)) return refuse_once_saved(key, kHasUsedACopy);
  const std::optional<LogPosition> position = replica_.read_receipt(open.receipt);
  const PublisherTable::Publisher* known = record_of(open.name);
  const NameHolder present = known ? known->holder() : NameHolder{};
  const NameHolder::Verdict verdict = known ? present.judge(open) : NameHolder::Verdict::obey;
  if (known && known->is_deleted) {
    if (open.resuming) return refuse_once_saved(key, kDeleted);
    // Its values are about to expire, and those of a new process must not go with them.
    if (publisher_table_.has_last_values(open.name))
      return channels_.send(key, wire::Redirect{key.channel, replica_.id()});
  } else if (open.is_standby && !open.resuming && known && known->instance != open.instance &&
             standby_service_.is_held(open.name)) {
    return standby_service_.stand_by(key, open, account ? account->tenant.publishable() : Bytes());
  }
  const bool is_in_doubt = is_sequence_in_doubt(open, may_be_lost);
  if (known && !is_in_doubt && asks_to_go_back(*known, open))
    return refuse_once_saved(key, cannot_go_back(*known, open.resume_after.number));
  if (!open.resuming && !channels_.handovers().may_take(open.name, open.rank, {present.rank, active_until(open.name)},
                                                        context_.clock.now)) {
    if (const auto holder = channels_.holder_of(open.name)) channels_.at(*holder).is_awaited = true;
    // A name that the stream does not know would have its binding written again each time that the process asks.
    if (!known)
      note_holder({.name = open.name},
                  present.after({.instance = open.instance}, context_.tenants.claim_generators.of(account)), account,
                  is_in_doubt);
    entry_.append();
    return channels_.send(key, wire::Redirect{key.channel, replica_.id()});
  }
  if (verdict == NameHolder::Verdict::outdated)
    return channels_.send(key, wire::Redirect{key.channel, replica_.id(), {}, present.claim()});
  if (open.resuming && open.is_generated && !knows(open.name))
    return refuse_once_saved(key, {Code::data_lost,
                                   "this generated name is gone: it was deleted, or its process was away for longer "
                                   "than unnamed_publisher_limit, or its stream was lost"});
  // If a publisher has had more answers than the table records, and its claim shows that the name has not changed
  // hands, then the log has lost them.
  if (verdict != NameHolder::Verdict::obey || (open.resuming && (!known || open.answered > known->outcomes.taken))) {
    const bool has_gone_back = position && publisher_table_.history().start_that_lacks(*position);
    const bool is_lost =
        !known || has_gone_back || verdict == NameHolder::Verdict::other_life || present.has_forgotten(open) ||
        (verdict == NameHolder::Verdict::obey && (present.is_unbroken_for(open) || was_recovered_since(*known)));
    const Error why = is_lost ? Error{Code::data_lost, "the stream that held this publisher was lost"}
                              : Error{Code::fenced, "another process is publishing under this name"};
    return refuse_once_saved(key, why);
  }
  if (!open.sequence.empty() && is_in_doubt && !open.resume_after.is_known)
    return refuse_once_saved(
        key, lost_sequence(known, context_.cluster.membership.has_lost_publishers || has_uncleared_reset()));
  if (known && known->is_sequence_deleted && !open.sequence.empty() && !open.resume_after.is_known &&
      open.sequence_epoch <= known->sequence_epoch)
    return refuse_once_saved(key, deleted_sequence(*known));
  if (open.resuming && is_before_a_break(known->taken_in))
    return refuse_once_saved(
        key, {Code::data_lost,
              "the stream has lost entries, in which another process may have taken this publisher's name"});
  const Result<KeyWriter::Key> event_key = entry_.keys().key_for(open);
  if (!event_key) return refuse_once_saved(key, event_key.error());
  channel.key = *event_key;
  if (const auto holder = channels_.holder_of(open.name)) {
    WEIR_CHECK(known);
    if (known->instance == open.instance) {
      channels_.replace(*holder, key, account);
    } else {
      context_.telemetry.notice("publisher_fenced", open.name);
      channels_.end(*holder, {Code::fenced, "another process is publishing under this name"});
    }
  }
  if (!knows(open.name)) follow_recoveries();
  Stopwatch stopwatch(context_.work_clock);
  advertise(channel.advertisement);
  charge_for_advertising(account, stopwatch.lap());
  const NameHolder next = present.after(open, context_.tenants.claim_generators.of(account));
  channel.claim = next.claim();
  channels_.add(key, std::move(channel));
  note_holder(open, next, account, is_in_doubt);
  entry_.append([this, key] { finish_opening(key); });
}

/// Once etcd has been rebuilt, a name that is new here may have had events in any stream that an operator has
/// recovered.
void PublisherOpener::follow_recoveries() {
  if (context_.names_listed_in == 0) return;
  for (std::uint32_t number = 0; number < context_.cluster.membership.shape.streams; ++number) {
    const LogId stream{number};
    const Epoch epoch = replica_.recovered_in(stream);
    if (stream == replica_.id() || epoch < publisher_table_.followed_recovery(stream) + kEpochsSkippedByForce) continue;
    entry_.append();
    wire::write(entry_.notes(), PublisherTable::FollowsRecovery{stream, epoch});
    entry_.append();
  }
}

/// A deposed primary would refuse the same Open wrongly.
void PublisherOpener::refuse_once_saved(ChannelKey key, Error why) {
  channels_.add(key);  // If we have been deposed, this channel is redirected with the others.
  entry_.append([this, key, why = std::move(why)] { channels_.end(key, why); });
}

/// A recovery or a restore can lose a whole record, or go on from a copy that lacks the last entries.
bool PublisherOpener::is_sequence_in_doubt(const wire::Open& open, bool may_be_lost) const {
  const Restores& restores = context_.restores;
  if (!knows(open.name)) return may_be_lost || has_uncleared_reset();
  const PublisherTable::Publisher& known = *publisher_table_.find(open.name);
  if (known.is_sequence_lost || (was_recovered_since(known) && !open.resuming)) return true;
  const LogHistory& history = publisher_table_.history();
  if (known.known_break < history.id_of_latest_break() && is_before_a_break(known.sequence_given_in)) return true;
  const LogStart* const restart = restores.start_after_restore(history);
  if (!restart || known.known_timeline >= restores.timeline()) return false;
  // A process that has had the name since before the restore would itself show this stream's loss.
  return known.sequence_given_in < epoch_of(restart->first) &&
         (!open.resuming || known.taken_in >= epoch_of(restart->first));
}

bool PublisherOpener::has_uncleared_reset() const {
  return replica_.record_resets() > 0 && context_.restores.is_reset_uncleared(replica_.latest_record_reset());
}

/// A recovery reserves an epoch far ahead, and starts the log beyond that. Moves alone do neither.
bool PublisherOpener::was_recovered_since(const PublisherTable::Publisher& known) const {
  const Placement& placement = replica_.placement();
  return std::min(placement.recovery.epoch, placement.recovered_in) >= known.claimed_in + kEpochsSkippedByForce ||
         publisher_table_.history().has_break_after(offset_at(known.claimed_in + 1, 0));
}

bool PublisherOpener::is_before_a_break(Epoch epoch) const {
  const LogStart* const latest = publisher_table_.history().latest_break();
  return latest && epoch < epoch_of(latest->first);
}

void PublisherOpener::work() {
  const LogStart* const latest = publisher_table_.history().latest_break();
  const std::uint64_t timeline = context_.restores.timeline();
  if (std::exchange(judged_timeline_, timeline) != timeline) channels_.redirect_all();
  if (!latest || latest->found_at <= judged_through_) return;
  judged_through_ = latest->found_at;
  channels_.redirect_all();
}

void PublisherOpener::give_up(std::string_view name) {
  WEIR_CHECK(knows(name));
  if (const auto holder = channels_.holder_of(name)) channels_.redirect(*holder);
  NameHolder nobody = publisher_table_.find(name)->holder();
  nobody.instance = 0;
  note_holder({.name = name}, nobody, nullptr, is_sequence_in_doubt({.name = name}, /*may_be_lost=*/false));
  entry_.append();
}

/// The name passes to a process that does not exist. So its last process is fenced whenever it returns, and every
/// request that quotes the old claim is void.
void PublisherOpener::erase(std::string_view name, std::function<void()> saved) {
  entry_.append();
  const PublisherTable::Publisher& known = *publisher_table_.find(name);
  if (known.is_deleted && !known.is_lost) return entry_.append(std::move(saved));
  if (const auto holder = channels_.holder_of(name)) channels_.redirect(*holder);
  Account* const account = context_.tenants.accounts.named(known.last_tenant);
  const NameHolder nobody =
      known.holder().after({.instance = ~known.instance | 1}, context_.tenants.claim_generators.of(account));
  note_holder({.name = name}, nobody, account, is_sequence_in_doubt({.name = name}, /*may_be_lost=*/false));
  wire::write(entry_.notes(), PublisherTable::PublisherDeleted{name, replica_.local_log().head()});
  entry_.append(std::move(saved));
  context_.clock.wake_at(context_.clock.now);
}

void PublisherOpener::charge_for_advertising(Account* account, Work work) const {
  if (account && account->has_time_quota() && context_.tenants.accounts.has_several_in_use)
    context_.tenants.accounts.shared_time.charge(account->time, work * 1ns, context_.clock.now);
}

void PublisherOpener::note_holder(const wire::Open& open, const NameHolder& holder, const Account* account,
                                  bool is_in_doubt) {
  const Bytes name = open.name;
  const std::uint64_t least_id = replica_.least_unused_id();
  const PublisherTable::Publisher* known = record_of(name);
  if (known && known->instance != holder.instance) {
    // A new process goes on from its predecessor's last request, so IDs are skipped by counting them as that one's.
    if (known->id_base + known->outcomes.taken < least_id)
      wire::write(entry_.notes(),
                  PublisherTable::RequestsTaken{name, least_id - known->id_base, least_id - known->id_base});
  }
  const bool is_new = !knows(name) && !is_in_doubt;
  entry_.add_opening(
      {name, holder.instance, least_id, account ? Bytes(account->name) : Bytes(), holder.stored_claim, holder.rank,
       /*edition=*/1 + replica_.record_resets(), is_in_doubt && !open.resume_after.is_known, open.resume_after.is_known,
       open.resume_after.number, open.key, account ? account->tenant.deletions : 0,
       is_new ? publisher_table_.history().id_of_latest_break() : 0, is_new ? context_.restores.timeline() : 0,
       open.sequence_epoch, open.key_ttl_ms, open.is_generated});
}

/// Until when the process that has the name open counts as still publishing.
Instant PublisherOpener::active_until(std::string_view name) const {
  const auto holder = channels_.holder_of(name);
  if (!holder) return {};
  const PublisherChannel& channel = channels_.at(*holder);
  if (!channel.is_ranked) return {};  // It would not make way if it were told to.
  const bool awaits_us = !channel.is_open || channel.answered < channel.taken || channel.is_asked_to_resend ||
                         channels_.queue().is_waiting(*holder);
  return awaits_us ? kNever : channel.answered_at + Handovers::kSilence;
}

/// Widens the stream's advertisement to cover a publisher's. If that would exceed the limits, or the publisher has no
/// advertisement, the stream advertises that it may carry any event.
void PublisherOpener::advertise(const std::optional<Filter>& advertisement) {
  const std::size_t notes_before = entry_.notes().size();
  std::size_t terms = publisher_table_.advertised_terms(), bytes = publisher_table_.advertisement().size();
  const auto add = [&](const Term& term) {
    if (publisher_table_.advertises(term)) return;
    Buffer encoded;
    encode_term(encoded, term);
    wire::write(entry_.notes(), PublisherTable::Advertised{encoded.view()});
    ++terms;
    bytes += encoded.size();
  };
  const auto fits = [&] { return terms <= kMostAdvertisedTerms && bytes <= kMostAdvertisedBytes; };
  if (advertisement) {
    for (const Term& term : advertisement->terms())
      if (fits()) add(term);
    if (fits()) return;
  }
  entry_.notes().shrink_to(notes_before);
  add(Term());
}

void PublisherOpener::finish_opening(ChannelKey key) {
  PublisherChannel* const found = channels_.find(key);
  if (!found) return;
  PublisherChannel& channel = *found;
  WEIR_CHECK(!channel.is_open && knows(channel.name));
  const PublisherTable::Publisher& publisher = *publisher_table_.find(channel.name);
  channel.is_open = true;
  channel.id_base = publisher.id_base;
  channel.taken = publisher.outcomes.taken;
  channel.last_taken = publisher.last_sequence(channel.sequence_epoch);
  wire::Opened opened{key.channel, replica_.id(), channel.taken, channel.id_base, channel.name, channel.claim};
  opened.last_sequence = channel.last_taken;
  opened.receipt = replica_.receipt();
  channels_.send(key, opened);
  channels_.answer({key, channel.taken, channel.last_taken}, opened.receipt);
}

}  // namespace weir
