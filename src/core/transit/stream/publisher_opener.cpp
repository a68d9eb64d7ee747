#include "core/transit/stream/publisher_opener.h"

#include "base/check.h"
#include "core/log/storage/epoch_ends.h"
#include "core/tenant/renaming.h"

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

Error lost_sequence(wire::LastSequence kept) {
  return {Code::data_lost, "the stream has been recovered, and may have lost this name's last sequence number" +
                               (kept.is_known ? ", which is at least " + std::to_string(kept.number) : "") +
                               "; say once where to go on, as with `weir pub --resume-after NUMBER`"};
}

}  // namespace

void PublisherOpener::open(ChannelKey key, const wire::Open& open, Account* account) {
  WEIR_CHECK(!open.name.empty() && !channels_.find(key));
  // Opening takes a log entry too. The publisher is redirected when there is room, and then asks again.
  if (replica_.is_disk_exhausted()) {
    if (open.takes_receipts) channels_.send(key, wire::NoRoom{key.channel});
    return channels_.await_room(channels_.add(key), open.name);
  }
  PublisherChannel channel{std::string(open.name), account};
  channel.answered = open.answered;
  channel.is_ranked = open.rank != wire::kNoRank;
  channel.sequence = open.sequence;
  channel.takes_receipts = open.takes_receipts;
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

  const std::optional<LogPosition> position = replica_.read_receipt(open.receipt);
  if (position && publisher_table_.history().is_of_a_copy(*position)) return refuse_once_saved(key, kHasUsedACopy);
  const PublisherTable::Publisher* known = record_of(open.name);
  const NameHolder present = known ? known->holder() : NameHolder{};
  const NameHolder::Verdict verdict = known ? present.judge(open) : NameHolder::Verdict::obey;
  if (has_stood_by_for_another_name(account, open, known ? present.claim() : wire::kUnclaimed))
    return refuse_once_saved(key, kRenamed);
  if (open.is_standby && !open.resuming && known && known->instance != open.instance &&
      standby_service_.is_held(open.name)) {
    if (verdict == NameHolder::Verdict::outdated && is_known_only_by_its_claim(account, open))
      return channels_.send(key, wire::Redirect{key.channel, replica_.id(), {}, present.claim()});
    return standby_service_.stand_by(key, open.name, account ? account->tenant.entitlement : Bytes());
  }
  if (!open.resuming && !channels_.handovers().may_take(open.name, open.rank, {present.rank, active_until(open.name)},
                                                        context_.clock.now)) {
    if (const auto holder = channels_.holder_of(open.name)) channels_.at(*holder).is_awaited = true;
    // A name that the stream does not know would have its binding written again each time that the process asks.
    if (!known)
      note_holder({.name = open.name},
                  present.after({.instance = open.instance}, context_.tenants.claim_generators.of(account)), account);
    entry_.append();
    return channels_.send(key, wire::Redirect{key.channel, replica_.id()});
  }
  if (verdict == NameHolder::Verdict::outdated)
    return channels_.send(key, wire::Redirect{key.channel, replica_.id(), {}, present.claim()});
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
  if (!open.sequence.empty() && is_sequence_lost(open))
    return refuse_once_saved(key, lost_sequence(known ? known->last_sequence() : wire::LastSequence{}));
  // It asks again until etcd is back, and the stream that is down has shown whether everything was restored.
  const auto must_await = [&](const WholeRestore& restore) {
    return restore.may_precede(replica_.placement().start) && may_lose_sequence_in(restore, open);
  };
  if (!open.sequence.empty() &&
      (must_await(context_.cluster.membership.suspected_restore) || must_await(context_.unjudged_break().restore)))
    return channels_.send(key, wire::Redirect{key.channel, replica_.id()});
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
      channels_.redirect(*holder);
    } else {
      context_.telemetry.notice("publisher_fenced", open.name);
      channels_.end(*holder, {Code::fenced, "another process is publishing under this name"});
    }
  }
  Stopwatch stopwatch(context_.work_clock);
  advertise(channel.advertisement);
  charge_for_advertising(account, stopwatch.lap());
  const NameHolder next = present.after(open, context_.tenants.claim_generators.of(account));
  channel.claim = next.claim();
  channels_.add(key, std::move(channel));
  note_holder(open, next, account);
  entry_.append([this, key] { finish_opening(key); });
}

/// A deposed primary would refuse the same Open wrongly.
void PublisherOpener::refuse_once_saved(ChannelKey key, Error why) {
  channels_.add(key);  // If we have been deposed, this channel is redirected with the others.
  entry_.append([this, key, why = std::move(why)] { channels_.end(key, why); });
}

/// Whether the name may have got further than the table says. A recovery or a restore can lose a whole record, or go on
/// from a copy that lacks the last entries.
bool PublisherOpener::is_sequence_lost(const wire::Open& open) const {
  if (open.resume_after.is_known) return false;
  const LogHistory& history = publisher_table_.history();
  if (!knows(open.name))
    return replica_.record_resets() > 0 || history.has_break_after(0) ||
           context_.cluster.membership.has_lost_publishers;
  const PublisherTable::Publisher& known = *publisher_table_.find(open.name);
  return known.is_sequence_lost || is_before_a_break(known.sequence_given_in) ||
         may_lose_sequence_in(context_.cluster.membership.last_restore, open) ||
         (was_recovered_since(known) && !open.resuming);
}

/// A recovery reserves an epoch far ahead, and starts the log beyond that. Moves alone do neither.
bool PublisherOpener::was_recovered_since(const PublisherTable::Publisher& known) const {
  const Placement& placement = replica_.placement();
  return std::min(placement.recovery.epoch, placement.recovered_in) >= known.claimed_in + kEpochsSkippedByForce ||
         publisher_table_.history().has_break_after(offset_at(known.claimed_in + 1, 0));
}

bool PublisherOpener::may_lose_sequence_in(const WholeRestore& restore, const wire::Open& open) const {
  const LogStart* const restart = publisher_table_.history().after(restore);
  if (!restart || open.resume_after.is_known) return false;
  if (!knows(open.name)) return true;
  const PublisherTable::Publisher& known = *publisher_table_.find(open.name);
  // A process that has had the name since before the restore would itself show this stream's loss.
  return known.sequence_given_in < epoch_of(restart->first) &&
         (!open.resuming || known.taken_in >= epoch_of(restart->first));
}

bool PublisherOpener::is_before_a_break(Epoch epoch) const {
  const LogStart* const latest = publisher_table_.history().latest_break();
  return latest && epoch < epoch_of(latest->first);
}

void PublisherOpener::work() {
  const LogStart* const latest = publisher_table_.history().latest_break();
  if (std::exchange(judged_restores_, known_restores()) != known_restores()) channels_.redirect_all();
  if (!latest || latest->found_at <= judged_through_) return;
  judged_through_ = latest->found_at;
  channels_.redirect_all();
}

void PublisherOpener::give_up(std::string_view name) {
  WEIR_CHECK(knows(name));
  if (const auto holder = channels_.holder_of(name)) channels_.redirect(*holder);
  NameHolder nobody = publisher_table_.find(name)->holder();
  nobody.instance = 0;
  note_holder({.name = name}, nobody, nullptr);
  entry_.append();
}

void PublisherOpener::charge_for_advertising(Account* account, Work work) const {
  if (account && account->has_time_quota() && context_.tenants.accounts.has_several_in_use)
    context_.tenants.accounts.shared_time.charge(*account, &Account::advertising, work * 1ns, context_.clock.now);
}

void PublisherOpener::note_holder(const wire::Open& open, const NameHolder& holder, const Account* account) {
  const Bytes name = open.name;
  const std::uint64_t least_id = replica_.least_unused_id();
  const PublisherTable::Publisher* known = record_of(name);
  if (known && known->instance != holder.instance) {
    // A new process goes on from its predecessor's last request, so IDs are skipped by counting them as that one's.
    if (known->id_base + known->outcomes.taken < least_id)
      wire::write(entry_.notes(),
                  PublisherTable::RequestsTaken{name, least_id - known->id_base, least_id - known->id_base});
  }
  entry_.add_opening({name, holder.instance, least_id, account ? Bytes(account->name) : Bytes(), holder.stored_claim,
                      holder.rank,
                      /*edition=*/1 + replica_.record_resets(), is_sequence_lost(open), open.resume_after.is_known,
                      open.resume_after.number, open.key, account ? account->tenant.deletions : 0});
}

/// Until when the process that has the name open counts as still publishing.
Instant PublisherOpener::active_until(std::string_view name) const {
  const auto holder = channels_.holder_of(name);
  if (!holder) return {};
  const PublisherChannel& channel = channels_.at(*holder);
  if (!channel.is_ranked) return {};  // It would not make way if it were told to.
  const bool awaits_us = !channel.is_open || channel.answered < channel.taken || channels_.queue().has_frames(*holder);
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
  channel.last_taken = publisher.last_sequence();
  wire::Opened opened{key.channel, replica_.id(), channel.taken, channel.id_base, channel.name, channel.claim};
  opened.last_sequence = channel.last_taken;
  opened.receipt = replica_.receipt();
  channels_.send(key, opened);
  channels_.answer({key, channel.taken, channel.last_taken}, opened.receipt);
}

}  // namespace weir
