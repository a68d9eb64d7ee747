#include "client/links.h"

namespace weir::client {

/// Longer than the pauses of a search, which keeps asking the same broker.
constexpr Duration kLinger = 1s;
/// A broker that has not said Welcome is overdue after the first of these, and is given up after the second.
constexpr Duration kPromptWelcome = 500ms, kLatestWelcome = 8 * kLongestRoundTrip;
constexpr Duration kLeastSilence = 10ms;
constexpr std::size_t kMostWaitingBytes = 16 << 10;

Link& Links::to(const std::string& address, Instant now) {
  for (const auto& link : links_) {
    if (link->address == address) return *link;
  }
  Link& link = *links_.emplace_back(std::make_unique<Link>());
  link.address = address;
  link.connection = network_.dial(address);
  link.vigil.restart(now, kLatestWelcome);
  link.overdue_at = now + kPromptWelcome;
  if (paused_) network_.pause_input(link.connection, true);
  send(link, wire::Hello{.credential = credential_});
  return link;
}

Buffer& Links::output(Link& link) {
  Buffer& output = network_.output(link.connection);
  if (std::exchange(link.waiting_until, kNever) == kNever) return output;
  output.append(link.waiting.view());
  link.waiting.capacity() > 4 * kMostWaitingBytes ? link.waiting.release() : link.waiting.clear();
  return output;
}

Buffer& Links::paced_output(Link& link, Pace& pace, Instant now) {
  if (!network_.output(link.connection).empty()) return output(link);
  const Duration wait = pace.wait(now);
  if (wait == Duration{}) return output(link);
  link.waiting_until = std::min(link.waiting_until, now + wait);
  return link.waiting;
}

void Links::on_welcome(Link& link, const wire::Welcome& welcome, Instant now) {
  link.welcomed = true;
  link.is_overdue = false;
  link.overdue_at = kNever;
  link.broker = welcome.broker;
  const Duration silence = std::max<Duration>(welcome.silence_ms * 1ms, kLeastSilence);
  link.vigil.restart(now, allowed_silence(silence, round_trip(link)));
  book_.note_success(link.address);
  for (const Bytes neighbour : welcome.neighbours) book_.learn(neighbour);
}

std::unique_ptr<Link> Links::remove(Link& link) {
  network_.close(link.connection);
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
    if (now < link->vigil.due()) continue;
    const std::size_t partial_bytes = network_.partial_bytes(link->connection);
    if (std::exchange(link->partial_bytes, partial_bytes) != partial_bytes && partial_bytes) link->vigil.heard(now);
    if (link->vigil.expired(now)) return link.get();
  }
  return nullptr;
}

Instant Links::tidy(Instant now) {
  Instant due = kNever;
  for (std::size_t index = links_.size(); index-- > 0;) {
    Link& link = *links_[index];
    if (now >= link.waiting_until || link.waiting.size() > kMostWaitingBytes) output(link);
    const bool used = !link.channels.empty() || link.questions > 0;
    link.unused_since = used ? kNever : std::min(link.unused_since, now);
    const Instant close_at = used ? kNever : link.unused_since + kLinger;
    if (now >= close_at) {
      remove(link);
    } else {
      due =
          std::min({due, close_at, link.waiting_until, paused_ ? kNever : std::min(link.vigil.due(), link.overdue_at)});
    }
  }
  return due;
}

void Links::pause(bool paused, Instant now) {
  if (std::exchange(paused_, paused) == paused) return;
  for (const auto& link : links_) {
    network_.pause_input(link->connection, paused);
    link->vigil.heard(now);
  }
}

}  // namespace weir::client
