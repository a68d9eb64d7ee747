#include "client/finder.h"

namespace weir::client {
namespace {

constexpr Duration kShortPause = 20ms, kLongPause = 250ms;
constexpr Duration kBlackoutPause = 1s;  ///< The longest while no broker at all can be reached.
constexpr Duration kEagerFor = 1s;       ///< Most failovers are over by then.
/// How long a broker has to say Welcome, or else to answer, before another is asked as well.
constexpr Duration kWelcomePatience = 100ms, kLeastPatience = 2s, kMostPatience = 8s;
constexpr int kMaxHops = 3;
constexpr std::size_t kMaxPending = 4;
/// A gateway's thousands of clients lose a broker together, and share one thread. If each called other brokers whenever
/// an answer was late, their TLS handshakes would make every answer late. So they keep to their host broker for a
/// number of its answers. That is a few seconds, and longer only if the thread is too busy to ask as often.
constexpr int kHostAnswers = 64;

/// The broker that first hears a new name takes it on, so until then the order of the servers is honoured.
bool placed(const Search& search) { return search.ever_opened || search.log != kNoLog; }

const Attempt* attempt_at(const Search& search, std::string_view address) {
  if (search.open() && search.current.link->address == address) return &search.current;
  for (const Attempt& attempt : search.pending) {
    if (attempt.link->address == address) return &attempt;
  }
  return nullptr;
}

/// One silent broker may be dead. Several are more likely swamped, or cut off from us, and more dialling helps nobody.
Duration welcome_patience(const Search& search) {
  const auto silent = std::ranges::count_if(search.pending, [](const Attempt& at) { return !at.link->welcomed; });
  return kWelcomePatience * (1 << silent) / 2;
}

}  // namespace

void Finder::start(Channel& channel) {
  channel.search.since = now_;
  channel.search.host_answers_left = kHostAnswers;
  ask_around(channel);
}

void Finder::stop(Channel& channel) {
  lost_addresses_.erase(channel.serial());
  abandon_pending(channel.search);
  if (channel.search.open()) abandon(std::exchange(channel.search.current, {}));
  schedule(channel, kNever);
}

void Finder::expect_answers(Channel& channel) {
  Search& search = channel.search;
  if (search.due != kNever || !channel.outbox().awaits_broker()) return;
  search.since = now_;
  search.answered_then = channel.outbox().answered();
  schedule(channel, now_ + kLeastPatience);
}

void Finder::on_welcome(Link& link) {
  for (const auto& [number, channel] : link.channels) schedule(*channel, now_ + patience(channel->search));
}

void Finder::on_overdue(Link& link) {
  const std::map<wire::Channel, Channel*> waiting(link.channels.begin(), link.channels.end());
  for (const auto& [number, channel] : waiting) {
    const Search& search = channel->search;
    if (search.open()) continue;
    // Once a name is placed its search does not wait for this, but goes on at its own pace.
    if (!placed(search)) schedule(*channel, now_);
    report_loss(*channel, link, "no answer yet");
  }
}

void Finder::on_opened(Channel& channel, Link& link, const wire::Opened& opened) {
  Search& search = channel.search;
  std::erase_if(search.pending, [&](const Attempt& attempt) { return attempt.link == &link; });
  stop(channel);
  search.current = {&link, opened.channel};
  search.log = opened.log;
  search.ever_opened = true;
  search.loss_reported = false;
  search.host_answers_left = kHostAnswers;
  channel.report({.connected = true, .broker = link.broker, .address = link.address});
}

void Finder::on_redirect(Channel& channel, Link& link, const wire::Redirect& redirect) {
  Search& search = channel.search;
  const bool was_open = search.current.link == &link;
  forget(channel, link);
  if (redirect.log != kNoLog) search.log = redirect.log;
  if (was_open) search.since = now_, search.hops = 0;

  if (link.address == book_.host_broker())
    search.host_answers_left = redirect.address.empty() ? 0 : std::max(search.host_answers_left - 1, 0);
  if (!redirect.address.empty()) links_.insist_on(redirect.address, now_);
  const Attempt* already = attempt_at(search, redirect.address);
  if (already && already->link->welcomed) {
    schedule(channel, now_ + patience(search));
  } else if (already || redirect.address.empty() || ++search.hops > kMaxHops) {
    schedule(channel, now_ + pause(search));
  } else {
    book_.learn(redirect.address);
    attempt(channel, std::string(redirect.address), /*directed=*/true);
  }
  if (was_open) report_loss(channel, link, "sent elsewhere by the broker");
}

void Finder::forget(Channel& channel, Link& link) {
  Search& search = channel.search;
  const wire::Channel number = attempt_at(search, link.address)->number;
  link.channels.erase(number);
  link.sessions.erase(number);
  if (search.current.link == &link) search.current = {};
  std::erase_if(search.pending, [&](const Attempt& attempt) { return attempt.link == &link; });
}

void Finder::on_link_lost(Channel& channel, Link& link, std::string_view reason) {
  Search& search = channel.search;
  const bool was_open = search.current.link == &link;
  const bool directed = attempt_at(search, link.address)->directed;
  forget(channel, link);
  if (search.open()) return;
  if (link.address == book_.host_broker()) search.host_answers_left = 0;
  if (was_open) {
    search.since = now_;
    lost_addresses_[channel.serial()] = link.address;
  }
  // Whoever named a dead broker would name it again if asked at once.
  const bool at_once = was_open || (!directed && !book_.all_failed_last_time() && !whom_to_ask(search).doubtful);
  schedule(channel, at_once ? now_ : now_ + pause(search));
  report_loss(channel, link, reason);
}

void Finder::on_link_replaced(Channel& channel, Link& link) {
  const bool was_open = channel.search.current.link == &link;
  forget(channel, link);
  if (was_open) channel.search.since = now_;
  attempt(channel, link.address, /*directed=*/true);
  if (was_open) report_loss(channel, link, "moving to a direct connection");
}

void Finder::report_loss(Channel& channel, const Link& link, std::string_view reason) {
  if (std::exchange(channel.search.loss_reported, true)) return;
  channel.report({.connected = false, .broker = link.broker, .address = link.address, .reason = reason});
}

void Finder::run() {
  while (due() <= now_) {
    Channel& channel = *timers_.begin()->second;
    schedule(channel, kNever);
    channel.search.open() ? check_progress(channel) : ask_around(channel);
  }
}

void Finder::check_progress(Channel& channel) {
  // A broker cut off from its peers still sends heartbeats, and may not know that it has been replaced.
  const Outbox& outbox = channel.outbox();
  if (outbox.awaits_broker() && outbox.answered() == channel.search.answered_then) return ask_around(channel);
  abandon_pending(channel.search);
  expect_answers(channel);
}

void Finder::ask_around(Channel& channel) {
  Search& search = channel.search;
  search.hops = 0;
  const std::string address = whom_to_ask(search).address;
  if (address.empty()) return schedule(channel, now_ + patience(search));
  attempt(channel, address, /*directed=*/false);
  retry_lost_broker(channel);
}

/// If the other brokers are silent too, it is probably the path that has changed, and the lost broker is well. On a
/// long path, waiting for another broker to name it would take two connections' time, one after the other.
void Finder::retry_lost_broker(Channel& channel) {
  Search& search = channel.search;
  const auto is_welcomed = [](const Attempt& attempt) { return attempt.link->welcomed; };
  if (search.pending.size() != kMaxPending - 1 || std::ranges::any_of(search.pending, is_welcomed)) return;
  const auto lost = lost_addresses_.extract(channel.serial());
  if (!lost || attempt_at(search, lost.mapped())) return;
  // It goes first, since later attempts displace the last. The time of the next attempt stays as it is.
  search.pending.insert(search.pending.begin(), send_open(channel, lost.mapped(), /*directed=*/true));
}

AddressBook::Choice Finder::whom_to_ask(const Search& search) const {
  // Keep to one broker for a while, which spares connections, but not for ever: it may be the one that is wrong.
  // Channels that were lost together choose alike, and so stay together.
  const Duration elapsed = now_ - search.since;
  if (const Bytes host = book_.host_broker();
      !host.empty() && search.host_answers_left > 0 && placed(search) && !search.open()) {
    const Attempt* asked = attempt_at(search, host);
    if (!asked) return {std::string(host)};
    // An Open that it has had time to answer is one that it leads itself, and may be stuck on.
    if (!asked->link->welcomed) return {};
  }
  const std::size_t skip = placed(search) ? (elapsed + 800ms) / 1s : elapsed / kLeastPatience;
  return book_.choose(skip, now_, [&](std::string_view address) { return attempt_at(search, address) != nullptr; });
}

void Finder::attempt(Channel& channel, const std::string& address, bool directed) {
  Search& search = channel.search;
  if (search.pending.size() == kMaxPending) {
    abandon(search.pending.back());  // Not the oldest, which may be a long recovery that is nearly done.
    search.pending.pop_back();
  }
  search.pending.push_back(send_open(channel, address, directed));
  const Link& link = *search.pending.back().link;

  const bool hedge = !link.welcomed && !search.open() && (placed(search) || book_.failed_last_time(address));
  schedule(channel, now_ + (hedge ? std::max(welcome_patience(search), pause(search)) : patience(search)));
}

Attempt Finder::send_open(Channel& channel, const std::string& address, bool directed) {
  Link& link = links_.to(address, now_);
  wire::Open open = channel.open_message();
  open.channel = ++link.last_channel;
  links_.send(link, open);
  link.channels.emplace(open.channel, &channel);
  return {&link, open.channel, directed};
}

void Finder::abandon(const Attempt& attempt) {
  links_.send(*attempt.link, wire::Close{.channel = attempt.number, .graceful = false});
  attempt.link->channels.erase(attempt.number);
  attempt.link->sessions.erase(attempt.number);
}

void Finder::abandon_pending(Search& search) {
  for (const Attempt& attempt : search.pending) abandon(attempt);
  search.pending.clear();
}

Duration Finder::pause(const Search& search) {
  if (search.open()) return patience(search);
  const Duration elapsed = now_ - search.since;
  const Duration mean = book_.all_failed_last_time()
                            ? std::clamp(elapsed / 3, kShortPause, kBlackoutPause)
                            : std::clamp(kShortPause + (elapsed - kEagerFor) / 5, kShortPause, kLongPause);
  // Chance spreads clients out, but one client's channels try together, on one connection and in one write.
  if (round_ < now_ + mean * 3 / 4 || round_ > now_ + mean * 5 / 4)
    round_ = now_ + mean * 3 / 4 + Duration(random_.next() % (mean / 2).count());
  return round_ - now_;
}

Duration Finder::patience(const Search& search) const {
  return std::clamp((now_ - search.since) / 4, kLeastPatience, kMostPatience);
}

void Finder::schedule(Channel& channel, Instant due) {
  const Instant old = std::exchange(channel.search.due, due);
  if (old != kNever) timers_.erase({old, channel.serial()});
  if (due != kNever) timers_.emplace(std::pair(due, channel.serial()), &channel);
  due_ = timers_.empty() ? kNever : timers_.begin()->first.first;
}

}  // namespace weir::client
