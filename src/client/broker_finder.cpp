#include "client/broker_finder.h"

namespace weir::client {
namespace {

constexpr Duration kShortBackoff = 20ms, kLongBackoff = 250ms;
constexpr Duration kOutageBackoff = 1s;    ///< The longest backoff while no broker can be reached.
constexpr Duration kShortBackoffFor = 1s;  ///< The backoff stays short this long. Most failovers end sooner.
/// How long a broker has to send Welcome, or else to answer, before another is asked as well.
constexpr Duration kWelcomeHedgeDelay = 100ms, kLeastHedgeDelay = 2s, kMostHedgeDelay = 8s;
constexpr int kMaxHops = 3;
constexpr std::size_t kMaxPending = 4;
/// A gateway's thousands of clients share one thread, and all lose a broker at once. If each dialled other brokers
/// whenever an answer was late, their TLS handshakes would make every answer late. So they ask only their host broker
/// until it has answered this many times. That takes a few seconds, or longer if the thread is too busy to ask as
/// often.
constexpr int kHostAnswers = 64;

/// Whether the channel's name is known to be bound to a log. The first broker that hears of a new name binds it, so
/// until then the servers are tried in the order given.
bool is_bound(const Search& search) { return search.ever_opened || search.log != kNoLog; }

const Attempt* attempt_at(const Search& search, std::string_view address) {
  if (search.open() && search.current.link->address == address) return &search.current;
  for (const Attempt& attempt : search.pending) {
    if (attempt.link->address == address) return &attempt;
  }
  return nullptr;
}

/// Also finds an attempt that has reached the same broker under another address. A second Open there would displace it.
const Attempt* attempt_at_broker(const Search& search, std::string_view address, const AddressBook& book) {
  if (const Attempt* exact = attempt_at(search, address)) return exact;
  const std::string_view broker = book.broker_at(address);
  if (broker.empty()) return nullptr;
  if (search.open() && search.current.link->broker == broker) return &search.current;
  const auto found =
      std::ranges::find(search.pending, broker, [](const Attempt& at) { return Bytes(at.link->broker); });
  return found == search.pending.end() ? nullptr : &*found;
}

/// Doubles with each silent broker. One may be dead, but several are more likely overloaded or cut off from us, and
/// dialling more of them would not help.
Duration welcome_hedge_delay(const Search& search) {
  const auto silent = std::ranges::count_if(search.pending, [](const Attempt& at) { return !at.link->welcomed; });
  return kWelcomeHedgeDelay * (1 << silent) / 2;
}

}  // namespace

void BrokerFinder::start(Channel& channel) {
  channel.search.since = now_;
  channel.search.host_answers_left = kHostAnswers;
  try_next_broker(channel);
}

void BrokerFinder::stop(Channel& channel) {
  lost_addresses_.erase(channel.serial());
  links_.parked().release(channel.serial());
  abandon_pending(channel.search);
  if (channel.search.open()) abandon(std::exchange(channel.search.current, {}));
  schedule(channel, kNever);
}

void BrokerFinder::expect_answers(Channel& channel) {
  Search& search = channel.search;
  if (search.due != kNever || !channel.outbox().awaits_broker()) return;
  search.since = now_;
  search.answered_at_last_check = channel.outbox().answered();
  // Channels that begin to wait at about the same time are checked in one turn.
  if (progress_check_at_ < now_ + kLeastHedgeDelay * 7 / 8) progress_check_at_ = now_ + kLeastHedgeDelay;
  schedule(channel, progress_check_at_);
}

/// Asking another broker costs it a handshake. If every session that waits in an overload kept doing so, it could not
/// end.
void BrokerFinder::on_wait_explained(Channel& channel, bool is_in_touch) {
  Search& search = channel.search;
  if (search.due == kNever) return;
  if (is_in_touch) search.since = now_;
  schedule(channel, is_in_touch ? now_ + kMostHedgeDelay : std::min(search.due, now_ + hedge_delay(search)));
}

void BrokerFinder::on_dialled(Link& link) {
  for (const auto& [number, channel] : link.channels) await_answer(*channel, link);
}

void BrokerFinder::on_welcome(Link& link) {
  const std::map<wire::Channel, Channel*> waiting(link.channels.begin(), link.channels.end());
  for (const auto& [number, channel] : waiting) {
    for (Attempt& attempt : channel->search.pending) {
      if (attempt.link != &link || !attempt.is_held_back) continue;
      link.channels.erase(number);  // Later numbers may have been used meanwhile.
      attempt = send_open(*channel, link.address, attempt.was_redirected);
    }
    schedule(*channel, now_ + hedge_delay(channel->search));
  }
}

void BrokerFinder::on_overdue(Link& link) {
  const std::map<wire::Channel, Channel*> waiting(link.channels.begin(), link.channels.end());
  for (const auto& [number, channel] : waiting) {
    const Search& search = channel->search;
    if (search.open()) continue;
    // A bound name's search has its own shorter timer, and does not wait for a link to be overdue.
    if (!is_bound(search)) schedule(*channel, now_);
    report_loss(*channel, link, "no answer yet");
  }
}

void BrokerFinder::on_opened(Channel& channel, Link& link, const wire::Opened& opened) {
  Search& search = channel.search;
  std::erase_if(search.pending, [&](const Attempt& attempt) { return attempt.link == &link; });
  stop(channel);
  search.current = {&link, opened.channel};
  search.likely_address = link.address;
  search.log = opened.log;
  search.claim = opened.claim;
  search.log_start = opened.log_start;
  search.receipt = opened.receipt;
  search.ever_opened = true;
  search.loss_reported = false;
  search.host_answers_left = kHostAnswers;
  // After a failover, a stream keeps a name from its standby only for a short and fixed time.
  if (channel.role() == wire::Role::publisher) link.liveness_timer.drop_patience(now_);
  channel.report({.connected = true, .broker = link.broker, .address = link.address, .resumed = opened.resumed});
}

void BrokerFinder::on_standing_by(Channel& channel, Link& link) {
  Search& search = channel.search;
  search.since = now_;
  search.hops = 0;
  search.loss_reported = false;
  search.has_stood_by = true;
  schedule(channel, now_ + kLeastHedgeDelay);
  if (std::exchange(search.is_standing_by, true)) return;
  channel.report({.broker = link.broker,
                  .address = link.address,
                  .reason = "another process has the name",
                  .is_standing_by = true});
}

void BrokerFinder::on_redirect(Channel& channel, Link& link, const wire::Redirect& redirect) {
  Search& search = channel.search;
  const bool was_open = search.current.link == &link;
  forget(channel, link);
  // It is destroyed when this turn ends. Another Open could take the name from the process that has replaced it.
  if (channel.intent() == Channel::Intent::release) {
    // A stream that asks for events again keeps the name until it hears of the channel.
    if (was_open && channel.role() == wire::Role::publisher)
      links_.send(link, wire::Close{.channel = redirect.channel});
    return;
  }
  if (redirect.log != kNoLog) search.log = redirect.log;
  search.is_lost |= redirect.is_lost;
  search.lacks_room = false;
  if (!redirect.address.empty()) search.likely_address = redirect.address;
  if (search.likely_address.empty()) search.likely_address = link.address;
  if (was_open) {
    search.since = now_;
    search.hops = 0;
  } else if (redirect.claim != wire::kNoClaim) {
    return on_claim(channel, link, redirect.claim);
  }

  if (link.address == book_.host_broker())
    search.host_answers_left = redirect.address.empty() ? 0 : std::max(search.host_answers_left - 1, 0);
  if (!redirect.address.empty()) links_.note_needed(redirect.address, now_);
  const Attempt* already = attempt_at_broker(search, redirect.address, book_);
  if (was_open && redirect.address.empty()) {
    // A broker that has just handed the log over names its successor when it is asked.
    attempt(channel, link.address, /*was_redirected=*/true);
  } else if (already && already->link->welcomed) {
    schedule(channel, now_ + hedge_delay(search));
  } else if (already || redirect.address.empty() || search.hops >= kMaxHops) {
    schedule(channel, now_ + backoff(search));
  } else {
    ++search.hops;
    book_.learn(redirect.address);
    attempt(channel, std::string(redirect.address), /*was_redirected=*/true);
  }
  if (was_open) report_loss(channel, link, "sent elsewhere by the broker");
}

/// The Open did nothing, because it did not quote the name's present claim. Sending it again proves to the broker that
/// this process still wants it.
void BrokerFinder::on_claim(Channel& channel, const Link& link, wire::Claim claim) {
  Search& search = channel.search;
  // A process that has had the name never takes it back, and a deletion never passes on to a later life of the name.
  const bool keeps_claim = search.ever_opened || (search.erasing && wire::are_of_different_lives(search.claim, claim));
  if (!keeps_claim) search.claim = claim;
  if (search.hops > kMaxHops) return schedule(channel, now_ + backoff(search));
  ++search.hops;
  attempt(channel, link.address, /*was_redirected=*/true);
}

void BrokerFinder::forget(Channel& channel, Link& link) {
  Search& search = channel.search;
  const wire::Channel number = attempt_at(search, link.address)->number;
  link.channels.erase(number);
  link.sessions.erase(number);
  link.position.on_leaving(number, channel.position_on(link));
  if (search.current.link == &link) search.current = {};
  std::erase_if(search.pending, [&](const Attempt& attempt) { return attempt.link == &link; });
}

void BrokerFinder::on_link_lost(Channel& channel, Link& link, std::string_view reason) {
  Search& search = channel.search;
  const bool was_open = search.current.link == &link;
  const bool was_redirected = attempt_at(search, link.address)->was_redirected;
  forget(channel, link);
  if (search.open()) return;
  if (link.address == book_.host_broker()) search.host_answers_left = 0;
  if (was_open) {
    search.since = now_;
    lost_addresses_[channel.serial()] = link.address;
  }
  // If a Redirect led to the dead broker, back off: the broker that sent it would name the same one if asked at once.
  const bool was_a_guess = search.has_tried_likely_address && link.address == search.likely_address;
  const bool at_once = was_open || was_a_guess ||
                       (!was_redirected && !book_.all_failed_last_time() && !choose_broker(search).has_failed_recently);
  schedule(channel, at_once ? now_ : now_ + backoff(search));
  report_loss(channel, link, reason);
}

void BrokerFinder::on_link_replaced(Channel& channel, Link& link) {
  const bool was_open = channel.search.current.link == &link;
  forget(channel, link);
  if (was_open) channel.search.since = now_;
  attempt(channel, link.address, /*was_redirected=*/true);
  if (was_open) report_loss(channel, link, "moving to a direct connection");
}

void BrokerFinder::report_loss(Channel& channel, const Link& link, std::string_view reason) {
  if (channel.search.loss_reported) return;
  channel.search.loss_reported = true;
  channel.search.is_standing_by = false;
  channel.report({.connected = false, .broker = link.broker, .address = link.address, .reason = reason});
}

void BrokerFinder::run() {
  while (due() <= now_) {
    Channel& channel = *timers_.begin()->second;
    schedule(channel, kNever);
    if (channel.search.open())
      check_progress(channel);
    else
      try_next_broker(channel);
  }
}

void BrokerFinder::check_progress(Channel& channel) {
  // A broker cut off from its peers still sends heartbeats, and may not know that it has been replaced.
  const Outbox& outbox = channel.outbox();
  if (outbox.awaits_broker() && outbox.answered() == channel.search.answered_at_last_check)
    return try_next_broker(channel);
  abandon_pending(channel.search);
  expect_answers(channel);
}

void BrokerFinder::try_next_broker(Channel& channel) {
  Search& search = channel.search;
  // Asking more brokers would only lengthen the queue. on_dialled() starts the timer again.
  if (std::ranges::any_of(search.pending, [](const Attempt& at) { return at.link->is_waiting_to_dial; })) return;
  search.hops = 0;
  // While no broker can be reached, each try begins with the one that had the name. If all return together, that saves
  // a handshake with another. Of two, it has every other try anyway.
  search.has_tried_likely_address = !search.has_tried_likely_address && search.ever_opened && !search.open() &&
                                    search.pending.empty() && book_.size() > 2 && book_.all_failed_last_time();
  std::string address = search.has_tried_likely_address ? search.likely_address : choose_broker(search).address;
  if (address.empty()) return schedule(channel, now_ + hedge_delay(search));
  if (const Instant may_dial_at = links_.in_use(address) ? now_ : links_.next_spare_dial(); now_ < may_dial_at) {
    if (std::string connected = choose_connected_broker(search); !connected.empty())
      address = std::move(connected);
    else if (search.open() || !search.pending.empty())
      return schedule(channel, may_dial_at);
  }
  attempt(channel, address, /*was_redirected=*/false);
  retry_lost_broker(channel);
}

/// If the other brokers are silent too, it is probably the path that has changed, and the lost broker is well. On a
/// long path, waiting for another broker to name it would take two connections' time, one after the other.
void BrokerFinder::retry_lost_broker(Channel& channel) {
  Search& search = channel.search;
  const auto is_welcomed = [](const Attempt& attempt) { return attempt.link->welcomed; };
  if (search.pending.size() != kMaxPending - 1 || std::ranges::any_of(search.pending, is_welcomed)) return;
  const auto lost = lost_addresses_.extract(channel.serial());
  if (!lost || attempt_at(search, lost.mapped())) return;
  // It goes first, since later attempts displace the last. The time of the next attempt stays as it is.
  search.pending.insert(search.pending.begin(), send_open(channel, lost.mapped(), /*was_redirected=*/true));
}

AddressBook::Choice BrokerFinder::choose_broker(const Search& search) const {
  // Stay with one broker for a while, which saves connections, but then move on, since it may be the one that is out of
  // date. Channels that lost their broker together make the same choice, and so share a connection.
  const Duration elapsed = now_ - search.since;
  if (const Bytes host = book_.host_broker();
      !host.empty() && search.host_answers_left > 0 && is_bound(search) && !search.open()) {
    const Attempt* asked = attempt_at(search, host);
    if (!asked) return {std::string(host)};
    // If the host broker is connected and has not redirected the Open, it leads the log itself and may be stuck, so
    // others are asked.
    if (!asked->link->welcomed) return {};
  }
  const std::size_t skip = is_bound(search) ? (elapsed + 800ms) / 1s : elapsed / kLeastHedgeDelay;
  return book_.choose(skip, now_,
                      [&](std::string_view address) { return attempt_at_broker(search, address, book_) != nullptr; });
}

std::string BrokerFinder::choose_connected_broker(const Search& search) const {
  const auto is_passed_over = [&](std::string_view address) {
    const Link* const link = links_.in_use(address);
    return !link || !link->welcomed || attempt_at_broker(search, address, book_);
  };
  return book_.choose(0, now_, is_passed_over).address;
}

void BrokerFinder::attempt(Channel& channel, const std::string& address, bool was_redirected) {
  Search& search = channel.search;
  if (search.pending.size() == kMaxPending) {
    abandon(search.pending.back());  // Keep the oldest, which may be a long recovery that is nearly done.
    search.pending.pop_back();
  }
  search.pending.push_back(send_open(channel, address, was_redirected));
  await_answer(channel, *search.pending.back().link);
}

void BrokerFinder::await_answer(Channel& channel, const Link& link) {
  const Search& search = channel.search;
  const bool hedge = !link.welcomed && !search.open() && (is_bound(search) || book_.failed_last_time(link.address));
  schedule(channel, now_ + (hedge ? std::max(welcome_hedge_delay(search), backoff(search)) : hedge_delay(search)));
}

Attempt BrokerFinder::send_open(Channel& channel, const std::string& address, bool was_redirected) {
  Link& link = links_.to(address, now_);
  Attempt attempt{&link, ++link.last_channel, was_redirected};
  link.channels.emplace(attempt.number, &channel);
  const bool may_be_misread = channel.needs_epochs() && !link.knows_epochs;
  channel.search.has_met_old_broker |= may_be_misread && link.welcomed;
  attempt.is_held_back = channel.intent() == Channel::Intent::release || may_be_misread;
  if (attempt.is_held_back) {
    channel.mark_dirty();
    return attempt;
  }
  wire::Open open = channel.open_message();
  open.channel = attempt.number;
  links_.send(link, open);
  return attempt;
}

void BrokerFinder::abandon(const Attempt& attempt) {
  if (!attempt.is_held_back) links_.send(*attempt.link, wire::Close{.channel = attempt.number, .graceful = false});
  attempt.link->channels.erase(attempt.number);
  attempt.link->sessions.erase(attempt.number);
  attempt.link->position.on_leaving(attempt.number, nullptr);
}

void BrokerFinder::abandon_pending(Search& search) {
  for (const Attempt& attempt : search.pending) abandon(attempt);
  search.pending.clear();
}

Duration BrokerFinder::backoff(const Search& search) {
  if (search.open()) return hedge_delay(search);
  const Duration elapsed = now_ - search.since;
  const Duration usual = std::clamp(kShortBackoff + (elapsed - kShortBackoffFor) / 5, kShortBackoff, kLongBackoff);
  const Duration mean = book_.all_failed_last_time() ? std::clamp(elapsed / 3, kShortBackoff, kOutageBackoff)
                                                     : std::max(usual, links_.pacer().least_backoff(now_));
  // Jitter spreads clients out. One client's channels share the jittered time, so that they retry on one connection and
  // in one write.
  if (backoff_ends_at_ < now_ + mean * 3 / 4 || backoff_ends_at_ > now_ + mean * 5 / 4)
    backoff_ends_at_ = now_ + mean * 3 / 4 + Duration(random_.next() % (mean / 2).count());
  return backoff_ends_at_ - now_;
}

Duration BrokerFinder::hedge_delay(const Search& search) const {
  return std::clamp((now_ - search.since) / 4, kLeastHedgeDelay, kMostHedgeDelay);
}

void BrokerFinder::schedule(Channel& channel, Instant due) {
  const Instant old = std::exchange(channel.search.due, due);
  if (old != kNever) timers_.erase({old, channel.serial()});
  if (due != kNever) timers_.emplace(std::pair(due, channel.serial()), &channel);
  due_ = timers_.empty() ? kNever : timers_.begin()->first.first;
}

}  // namespace weir::client
