#include "client/links.h"

#include "client/channel.h"
#include "protocol/client/publishing.h"

namespace weir::client {

/// An unused link is closed after this long. It is longer than a search's usual backoff, since a search keeps asking
/// the same broker.
constexpr Duration kIdleTimeout = 1s;
/// A broker that has not sent Welcome is overdue after the first of these, and is given up after the second.
constexpr Duration kWelcomeOverdueAfter = 500ms, kWelcomeTimeout = 8 * kLongestRoundTrip;
constexpr Duration kWaitForBusyBrokers = 6s;
/// A search that begins with a silent broker has by then dialled beyond its site.
constexpr Duration kSearchAfterSilence = 2s;
/// A proxied link takes seconds to make again, so it is kept for longer.
constexpr Duration kProxiedIdleTimeout = 5s;
constexpr Duration kSparingAfterRefusal = 2s;
/// How often the direct path is tried while a proxied link is in use, and how long it must then last.
constexpr Duration kBetweenDirectTrials = 3s, kSteadyAfter = 3s;
constexpr std::size_t kMostTrials = 3;  ///< For one address at a time.
constexpr Duration kLeastSilence = 10ms;
constexpr std::size_t kMostWaitingBytes = 16 << 10;
/// A busy publisher sends this many packets in the time that an answer takes. More would hardly make its events
/// earlier, and a broker that is slow to answer is often short of time.
constexpr int kPacketsForAnAnswer = 5;
/// A change whose answer is slow to come holds up no others beyond this. A busy edge's checkpoints come more often.
constexpr Duration kLongestWaitForAnAnswer = 14ms;
/// Its own session's later changes could not be answered before it anyway.
constexpr Duration kLongestWaitForOwnAnswer = 200ms;
constexpr std::size_t kPaddedHelloBytes = 4000;  ///< A first frame may have 4 KiB.
/// How long TCP may resend in vain on a short path, and how often it is asked.
constexpr Duration kStalledAfter = 1s, kBetweenStallChecks = 500ms;

Link* Links::in_use(std::string_view address) const {
  for (const auto& link : links_) {
    if (link->address == address && !link->is_trial) return link.get();
  }
  return nullptr;
}

Link& Links::to(const std::string& address, Instant now) {
  if (Link* link = in_use(address)) return *link;
  return dial(address, /*via=*/{}, /*is_trial=*/false, now);
}

/// A host that has accepted the connection is up, so its broker is frozen or busy. Several are hardly ever frozen, and
/// nor is the first to accept after an outage. If this thread's own clients queue to dial, the brokers are busy too.
/// But a broker that has just fallen silent may have done so with its whole site, whose brokers are dialled first.
Instant Links::next_spare_dial() const {
  int unanswered = book_.all_failed_last_time() ? 1 : 0;
  Instant latest = Instant::min();
  for (const auto& link : links_) {
    if (link->welcomed || link->is_trial || round_trip(*link) == 0s) continue;
    if (link->dialled_at < last_silence_ + kSearchAfterSilence) continue;
    unanswered += link->has_waited_to_dial() ? 2 : 1;
    latest = std::max(latest, link->dialled_at);
  }
  return std::max(pacer_.busy_until(), unanswered > 1 ? latest + kWaitForBusyBrokers : Instant::min());
}

void Links::start_timers(Link& link, Instant now) {
  link.dialled_at = now;
  link.liveness_timer.restart(now, link.is_waiting_to_dial ? 1h : kWelcomeTimeout);
  if (!link.is_trial && !link.is_waiting_to_dial) link.overdue_at = now + kWelcomeOverdueAfter;
}

Link* Links::find_dialled(Instant now) {
  for (const auto& link : links_) {
    if (!link->is_waiting_to_dial || network_.is_waiting_to_dial(link->connection)) continue;
    link->is_waiting_to_dial = false;
    start_timers(*link, now);
    return link.get();
  }
  return nullptr;
}

Link& Links::dial(std::string_view address, std::string_view via, bool is_trial, Instant now) {
  Link& link = *links_.emplace_back(std::make_unique<Link>());
  link.address = address;
  link.via = via;
  link.is_trial = is_trial;
  link.connection = network_.dial(wire::part_to_dial(via.empty() ? address : via));
  link.wanted_at = now;
  link.is_waiting_to_dial = network_.is_waiting_to_dial(link.connection);
  start_timers(link, now);
  if (paused_) network_.pause_input(link.connection, true);
  auto hello = wire::Hello::offering(wire::kClientVersions, credential_);
  hello.dialled = link.address;
  if (is_trial || book_.failed_last_time(address)) {
    send_padded(link, hello);
  } else {
    greet(link, hello);
  }
  return link;
}

void Links::greet(Link& link, const wire::Hello& hello) {
  if (link.via.empty() && !wire::is_advertised(link.address)) {
    send(link, hello);
  } else {
    send(link, wire::Forward::of(hello, link.address));
  }
}

void Links::send_padded(Link& link, wire::Hello hello) {
  const std::size_t other_bytes = credential_.size() + link.address.size();
  const std::string padding(kPaddedHelloBytes - std::min(other_bytes, kPaddedHelloBytes), '\0');
  hello.padding = padding;
  hello.wanted_padding = wire::kMaxWelcomePadding;
  greet(link, hello);
  if (!link.is_trial && !ever_stalled_.contains(link.address)) return;
  // This fills the rest of a jumbo packet. A broker ignores it, since no channel has the number 0.
  const std::string filler(wire::kMaxWelcomePadding - kPaddedHelloBytes, '\0');
  send(link, wire::Publish{.channel = 0, .events = filler});
}

void Links::note_needed(std::string_view address, Instant now) {
  const Link* link = in_use(address);
  if (link && (link->welcomed || link->is_waiting_to_dial)) return;
  const auto earlier_attempts = proxy_policy_.need(address, /*is_connected=*/link && round_trip(*link) > 0s, now);
  if (!earlier_attempts || count_trials(address) >= kMostTrials) return;
  // Each attempt uses the next broker as the proxy, since any one may be dead, full, or unable to reach the target
  // either.
  const AddressBook::Choice proxy = book_.choose(*earlier_attempts, now, [&](std::string_view candidate) {
    const auto goes_that_way = [&](const auto& other) { return other->address == address && other->via == candidate; };
    return candidate == address || candidate == book_.host_broker() || std::ranges::any_of(links_, goes_that_way);
  });
  if (proxy.has_failed_recently) return;
  dial(address, proxy.address, /*is_trial=*/true, now);
  may_have_trials_ = true;
}

std::size_t Links::count_trials(std::string_view address) const {
  return std::ranges::count_if(links_, [&](const auto& link) { return link->is_trial && link->address == address; });
}

void Links::end_trials(std::string_view address) {
  for (std::size_t index = links_.size(); index-- > 0;) {
    if (links_[index]->is_trial && links_[index]->address == address) remove(*links_[index]);
  }
}

Link* Links::find_successful_trial(Instant now) const {
  for (const auto& trial : links_) {
    if (!trial->is_trial || !trial->welcomed) continue;
    const Link* current = in_use(trial->address);
    if (!current || !current->welcomed) return trial.get();
    // An admin request may be a command, which must not be sent again on the new link.
    if (now - trial->welcomed_at >= kSteadyAfter && current->admin_requests == 0) return trial.get();
  }
  return nullptr;
}

Links::List Links::review_trials(Instant now) {
  List replaced;
  if (!may_have_trials_) return replaced;
  while (Link* trial = find_successful_trial(now)) {
    if (Link* current = in_use(trial->address)) replaced.push_back(give_up(*current, now));
    trial->is_trial = false;
    trial->next_direct_trial = now + kBetweenDirectTrials;
    end_trials(trial->address);
  }
  may_have_trials_ = false;
  for (std::size_t index = 0; index < links_.size(); ++index) {  // Dialling adds to the list.
    Link& link = *links_[index];
    may_have_trials_ |= link.is_trial || !link.via.empty();
    // This needs no timer, because the proxied link's heartbeats cause turns often enough.
    if (link.is_trial || link.via.empty() || now < link.next_direct_trial) continue;
    if (link.unused_since != kNever) continue;  // The trial could long outlast a link that is about to be closed.
    link.next_direct_trial = now + kBetweenDirectTrials;
    if (count_trials(link.address) == 0) dial(link.address, /*via=*/{}, /*is_trial=*/true, now);
  }
  return replaced;
}

void Links::note_failure(const Link& link, std::string_view reason, bool was_refused, Instant now) {
  if (!link.is_trial) book_.note_failure(link.address, now);
  if (!link.via.empty()) {
    proxy_policy_.note_failure(link.address, link.via, reason);
  } else if (was_refused) {
    // The tenant's quota may be full, and a connection that is kept only to ask the way would then keep this one out.
    keeps_no_idle_links_until_ = now + kSparingAfterRefusal;
    parked_.close_all();
    proxy_policy_.note_answer(link.address);
  }
}

Buffer& Links::output(Link& link) {
  Buffer& output = network_.output(link.connection);
  if (link.waiting_until == kNever) return output;
  link.waiting_until = kNever;
  if (link.waiting_change.channel) link.unanswered_change = std::exchange(link.waiting_change, {});
  output.append(link.waiting.view());
  if (link.waiting.capacity() > 4 * kMostWaitingBytes)
    link.waiting.release();
  else
    link.waiting.clear();
  return output;
}

Buffer& Links::output_by(Link& link, Instant deadline, Instant now) {
  if (deadline <= now || !network_.output(link.connection).empty()) return output(link);
  link.waiting_until = std::min(link.waiting_until, deadline);
  return link.waiting;
}

Buffer& Links::output_for_events(Link& link, Instant now) {
  if (!network_.output(link.connection).empty()) return output(link);
  const Duration linger = std::max(link.time_to_answer / kPacketsForAnAnswer, waits::least_of_a_publisher);
  // The last packet may have filled and left before its deadline. The time that it saved must not be added to this one.
  const Instant deadline = std::clamp(link.next_events, now, now + linger);
  const bool begins_a_packet = link.waiting_until > deadline;
  if (begins_a_packet)
    link.next_events = std::clamp(link.next_events, deadline - waits::saved_by_a_publisher, deadline) + linger;
  return output_by(link, deadline, now);
}

/// An unanswered change is about to bring a checkpoint, and later ones can leave with its confirmation. So a link makes
/// about one packet for each round of changes, however long the broker's load makes those.
Buffer& Links::output_for_changes(Link& link, wire::Channel channel, Instant now) {
  if (!link.unanswered_change.channel) return output(link);
  const Duration wait = channel == link.unanswered_change.channel ? kLongestWaitForOwnAnswer : kLongestWaitForAnAnswer;
  return output_by(link, link.unanswered_change.at + wait, now);
}

void Links::on_changes_added(Link& link, Link::SentRequest last) {
  (link.waiting_until == kNever ? link.unanswered_change : link.waiting_change) = last;
}

void Links::on_events_added(Link& link, Link::SentRequest last) {
  if (!link.channels.contains(link.timed_event.channel)) link.timed_event = last;
}

void Links::on_answered(Link& link, wire::Channel channel, std::uint64_t through, Instant now) {
  if (channel == link.timed_event.channel && through >= link.timed_event.number) {
    const Duration taken = now - std::exchange(link.timed_event, {}).at;
    link.time_to_answer +=
        (std::min(taken, kPacketsForAnAnswer * waits::most_of_a_publisher) - link.time_to_answer) / 4;
  }
  if (channel != link.unanswered_change.channel || through < link.unanswered_change.number) return;
  link.unanswered_change = {};
  if (link.waiting_change.channel) link.waiting_until = now;
}

void Links::on_welcome(Link& link, const wire::Welcome& welcome, Instant now) {
  if (!link.welcomed) {
    link.welcomed = true;
    link.welcomed_at = now;
    proxy_policy_.note_answer(link.address);
    constexpr int kRoundTripsToConnect = 3;
    if (link.via.empty()) {
      const Duration on_the_way = kRoundTripsToConnect * round_trip(link);
      pacer_.on_welcome(now - link.wanted_at - on_the_way, now);
      patience_[link.address].on_late(now - link.dialled_at - on_the_way, welcome.silence_ms * 1ms, now);
    }
    if (!link.is_trial) end_trials(link.address);
  }
  link.is_overdue = false;
  link.overdue_at = kNever;
  link.broker = welcome.broker;
  link.knows_epochs = welcome.knows_epochs;
  const Duration silence = std::max<Duration>(welcome.silence_ms * 1ms, kLeastSilence);
  // The kernel measures only the first leg of a proxied link. Connecting took at least two round trips of the whole
  // path.
  const Duration longest =
      link.via.empty() ? 0s : std::min((link.welcomed_at - link.dialled_at) / 2, 2 * kLongestRoundTrip);
  const Duration path = std::max(round_trip(link), longest);
  const Duration after_traffic = welcome.silence_after_traffic_ms
                                     ? std::max<Duration>(welcome.silence_after_traffic_ms * 1ms, kLeastSilence)
                                     : silence;
  link.liveness_timer.restart(now, allowed_silence(silence, path), allowed_silence(after_traffic, path),
                              patience_[link.address]);
  book_.note_success(link.address);
  book_.note_broker(link.address, welcome.broker);
  for (const Bytes neighbour : welcome.neighbours) book_.learn(neighbour);
}

std::unique_ptr<Link> Links::remove(Link& link) {
  // A hang-up with sessions still open would tell the broker that this process has died.
  const std::map<wire::Channel, Channel*> channels(link.channels.begin(), link.channels.end());
  for (const auto& [number, channel] : channels)
    if (channel->role() == wire::Role::subscriber)
      wire::write(network_.output(link.connection), wire::Close{.channel = number});
  network_.close(link.connection);
  return take_out(link);
}

std::unique_ptr<Link> Links::give_up(Link& link, Instant now) {
  const std::map<wire::Channel, Channel*> channels(link.channels.begin(), link.channels.end());
  ParkedLinks::Publishers publishers;
  for (const auto& [number, channel] : channels)
    if (channel->role() == wire::Role::publisher && channel->search.ever_opened &&
        (!channel->search.open() || channel->search.current.link == &link))
      publishers.emplace(channel->serial(), number);
  if (publishers.empty() || !link.welcomed) return remove(link);
  for (const auto& [number, channel] : channels)
    if (!publishers.contains(channel->serial()))
      wire::write(network_.output(link.connection), wire::Close{.channel = number});
  parked_.add(link.connection, std::move(publishers), now);
  return take_out(link);
}

std::unique_ptr<Link> Links::take_out(Link& link) {
  const auto place = std::ranges::find(links_, &link, &std::unique_ptr<Link>::get);
  std::unique_ptr<Link> removed = std::move(*place);
  links_.erase(place);
  return removed;
}

Link* Links::find_overdue(Instant now) {
  if (paused_) return nullptr;
  for (const auto& link : links_) {
    if (now < link->overdue_at) continue;
    link->overdue_at = kNever;
    link->is_overdue = true;
    book_.note_failure(link->address, now);
    return link.get();
  }
  return nullptr;
}

Link* Links::find_silent(Instant now) {
  if (paused_) return nullptr;
  for (const auto& link : links_) {
    if (now < link->liveness_timer.due()) continue;
    const std::size_t partial_bytes = network_.partial_bytes(link->connection);
    if (partial_bytes != 0 && partial_bytes != link->partial_bytes) link->liveness_timer.heard(now);
    link->partial_bytes = partial_bytes;
    if (!link->liveness_timer.expired(now)) continue;
    // Dialling again would only put it at the end of the broker's queue.
    const bool is_queued = !link->welcomed && now < pacer_.busy_until() && round_trip(*link) > 0s;
    if (is_queued && now < link->dialled_at + 4 * kWelcomeTimeout) continue;
    if (link->welcomed) {
      patience_[link->address].on_silence(now);
      last_silence_ = now;
    }
    return link.get();
  }
  return nullptr;
}

/// This needs no timer. Either the broker's heartbeats cause turns, or the link is found to be silent.
Link* Links::find_stalled(Instant now) {
  if (paused_) return nullptr;
  for (const auto& link : links_) {
    if (!link->welcomed || now < link->next_stall_check) continue;
    link->next_stall_check = now + kBetweenStallChecks;
    const Duration waited = network_.unacknowledged_for(link->connection);
    if (waited < kStalledAfter || waited < link->liveness_timer.limit() + 4 * round_trip(*link)) continue;
    ever_stalled_.insert(link->address);
    return link.get();
  }
  return nullptr;
}

Instant Links::end_turn(Instant now) {
  Instant due = kNever;
  if (!parked_.empty()) {
    parked_.close_the_old(now);
    due = parked_.send_signs_of_life(now);
  }
  for (std::size_t index = links_.size(); index-- > 0;) {
    Link& link = *links_[index];
    if (now >= link.waiting_until || link.waiting.size() > kMostWaitingBytes) output(link);
    // While reading is paused, a trial can neither succeed nor time out, so it is closed like any unused link.
    const bool is_live_trial = link.is_trial && !paused_;
    const bool used = !link.channels.empty() || link.admin_requests > 0 || is_live_trial;
    link.unused_since = used ? kNever : std::min(link.unused_since, now);
    const Duration direct_timeout = now < keeps_no_idle_links_until_ ? Duration{} : kIdleTimeout;
    const Instant close_at =
        used ? kNever : link.unused_since + (link.via.empty() ? direct_timeout : kProxiedIdleTimeout);
    if (now >= close_at) {
      remove(link);
    } else {
      due = std::min({due, close_at, paused_ ? kNever : std::min(link.liveness_timer.due(), link.overdue_at)});
    }
  }
  if (!links_.empty() && !paused_ && std::ranges::none_of(links_, &Link::welcomed) &&
      !std::ranges::all_of(links_, &Link::is_waiting_to_dial))
    due = std::min(due, proxy_policy_.note_outage(book_.given(0), now));
  return due;
}

Instant Links::lingers_until() const {
  Instant first = kNever;
  for (const auto& link : links_) first = std::min(first, link->waiting_until);
  return first;
}

void Links::pause(bool paused, Instant now) {
  if (paused == paused_) return;
  paused_ = paused;
  parked_.pause(paused);
  for (const auto& link : links_) {
    network_.pause_input(link->connection, paused);
    link->liveness_timer.excuse(now);
  }
}

}  // namespace weir::client
