#include "core/transit/stream/publish_queue.h"

#include "base/check.h"

namespace weir {
namespace {

/// A client's window counts only its events. This leaves room for the frames around them.
constexpr std::size_t kMostBytesForAChannel = 2 * wire::kPublishWindowBytes;

Instant solvent_at(const Account* account) { return account ? account->publishing.solvent_at() : Instant::min(); }

}  // namespace

PublishQueue::Pressure PublishQueue::pressure(Seat seat) const {
  const auto found = channels_.find(seat);
  if (found == channels_.end()) return Pressure::low;
  const Channel& channel = found->second;
  const std::uint64_t firms_bytes = accounts_.queued_event_bytes_of(channel.account);
  if (firms_bytes > 2 * bytes_for_a_firm_) return Pressure::excessive;
  const bool is_over = firms_bytes > bytes_for_a_firm_ || channel.frames.size() > kMostBytesForAChannel;
  return is_over ? Pressure::high : Pressure::low;
}

void PublishQueue::push(Seat seat, Account* account, const wire::Publish& publish) {
  const auto [firm, is_new_firm] = firms_.try_emplace(account);
  if (is_new_firm) {
    firm->second.reserved = solvent_at(account);
    firm->second.turn = turns_.insert(turns_.end(), account);
  }
  const auto [found, is_new_channel] = channels_.try_emplace(seat);
  Channel& channel = found->second;
  if (is_new_channel) {
    channel.account = account;
    channel.turn = firm->second.turns.insert(firm->second.turns.end(), seat);
  }
  WEIR_CHECK(channel.account == account);
  wire::write(channel.frames, publish);
  channel.loan = Loan(accounts_.queued_event_bytes_of(account), channel.frames.size());
}

void PublishQueue::erase(Seat seat) {
  const auto channel = channels_.extract(seat);
  if (!channel) return;
  const auto firm = firms_.find(channel.mapped().account);
  WEIR_CHECK(firm != firms_.end());
  firm->second.turns.erase(channel.mapped().turn);
  if (!firm->second.turns.empty()) return;
  turns_.erase(firm->second.turn);
  firms_.erase(firm);
}

/// The debt may also have been forgiven, when the firm's quota was changed.
Instant PublishQueue::due_for(Account* account) const {
  return std::min(firms_.at(account).reserved, solvent_at(account));
}

Instant PublishQueue::next_due() const {
  Instant due = kNever;
  for (Account* account : turns_) due = std::min(due, due_for(account));
  return due;
}

bool PublishQueue::pop(Instant now, const std::function<void(Seat, const wire::Publish&)>& take) {
  const auto next = std::ranges::find_if(turns_, [&](Account* account) { return due_for(account) <= now; });
  if (next == turns_.end()) return false;
  Account* const account = *next;
  turns_.splice(turns_.end(), turns_, next);
  std::list<Seat>& seats = firms_.at(account).turns;
  const Seat seat = seats.front();
  seats.splice(seats.end(), seats, seats.begin());

  Channel& channel = channels_.at(seat);
  Bytes rest = channel.frames.view(), first;
  const wire::Split split = wire::split_frame(rest, first, rest.size());
  WEIR_CHECK(split == wire::Split::frame);
  const std::string frame(first);  // A copy, since the channel may be gone before `take` has finished with it.
  channel.frames.consume(channel.frames.size() - rest.size());
  // A firm is charged for what its channels hold, so none may keep the room that it once needed.
  if (channel.frames.capacity() > 4 * channel.frames.size()) {
    Buffer smaller;
    smaller.append(channel.frames.view());
    channel.frames = std::move(smaller);
  }
  channel.loan = Loan(accounts_.queued_event_bytes_of(account), channel.frames.size());
  if (channel.frames.empty()) erase(seat);

  const bool is_readable = wire::dispatch<wire::Publish>(frame, [&](const auto& publish) { take(seat, publish); });
  WEIR_CHECK(is_readable);
  if (const auto firm = firms_.find(account); firm != firms_.end()) firm->second.reserved = solvent_at(account);
  return true;
}

}  // namespace weir
