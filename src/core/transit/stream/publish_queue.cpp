#include "core/transit/stream/publish_queue.h"

#include "base/check.h"

namespace weir {
namespace {

/// A client's window counts only its events. This leaves room for the frames around them.
constexpr std::size_t kMostBytesForAChannel = 2 * wire::kPublishWindowBytes;

Instant solvent_at(const Account* account) { return account ? account->publishing.solvent_at() : Instant::min(); }

}  // namespace

PublishQueue::Pressure PublishQueue::pressure(ChannelKey channel_key) const {
  const auto found = channels_.find(channel_key);
  if (found == channels_.end()) return Pressure::low;
  const Channel& channel = found->second;
  const std::uint64_t tenants_bytes = accounts_.queued_event_bytes_of(channel.account);
  if (tenants_bytes > 2 * bytes_for_a_tenant_) return Pressure::excessive;
  const bool is_over = tenants_bytes > bytes_for_a_tenant_ || channel.frames.size() > kMostBytesForAChannel;
  return is_over ? Pressure::high : Pressure::low;
}

void PublishQueue::push(ChannelKey channel_key, Account* account, const wire::Publish& publish) {
  const auto [tenant, is_new_tenant] = tenants_.try_emplace(account);
  if (is_new_tenant) {
    tenant->second.reserved = solvent_at(account);
    tenant->second.turn = turns_.insert(turns_.end(), account);
  }
  const auto [found, is_new_channel] = channels_.try_emplace(channel_key);
  Channel& channel = found->second;
  if (is_new_channel) {
    channel.account = account;
    channel.turn = tenant->second.turns.insert(tenant->second.turns.end(), channel_key);
  }
  WEIR_CHECK(channel.account == account);
  wire::write(channel.frames, publish);
  channel.reservation = MemoryReservation(accounts_.queued_event_bytes_of(account), channel.frames.size());
}

void PublishQueue::erase(ChannelKey channel_key) {
  const auto channel = channels_.extract(channel_key);
  if (!channel) return;
  const auto tenant = tenants_.find(channel.mapped().account);
  WEIR_CHECK(tenant != tenants_.end());
  tenant->second.turns.erase(channel.mapped().turn);
  if (!tenant->second.turns.empty()) return;
  turns_.erase(tenant->second.turn);
  tenants_.erase(tenant);
}

/// The debt may also have been forgiven, when the tenant's quota was changed.
Instant PublishQueue::due_for(Account* account) const {
  return std::min(tenants_.at(account).reserved, solvent_at(account));
}

Instant PublishQueue::next_due() const {
  Instant due = kNever;
  for (Account* account : turns_) due = std::min(due, due_for(account));
  return due;
}

bool PublishQueue::pop(Instant now, const std::function<void(ChannelKey, const wire::Publish&)>& take) {
  const auto next = std::ranges::find_if(turns_, [&](Account* account) { return due_for(account) <= now; });
  if (next == turns_.end()) return false;
  Account* const account = *next;
  turns_.splice(turns_.end(), turns_, next);
  std::list<ChannelKey>& channel_keys = tenants_.at(account).turns;
  const ChannelKey channel_key = channel_keys.front();
  channel_keys.splice(channel_keys.end(), channel_keys, channel_keys.begin());

  Channel& channel = channels_.at(channel_key);
  Bytes rest = channel.frames.view(), first;
  const wire::Split split = wire::split_frame(rest, first, rest.size());
  WEIR_CHECK(split == wire::Split::frame);
  const std::string frame(first);  // A copy, since the channel may be gone before `take` has finished with it.
  channel.frames.consume(channel.frames.size() - rest.size());
  // A tenant is charged for what its channels hold, so none may keep the room that it once needed.
  if (channel.frames.capacity() > 4 * channel.frames.size()) {
    Buffer smaller;
    smaller.append(channel.frames.view());
    channel.frames = std::move(smaller);
  }
  channel.reservation = MemoryReservation(accounts_.queued_event_bytes_of(account), channel.frames.size());
  if (channel.frames.empty()) erase(channel_key);

  const bool is_readable =
      wire::dispatch<wire::Publish>(frame, [&](const auto& publish) { take(channel_key, publish); });
  WEIR_CHECK(is_readable);
  if (const auto tenant = tenants_.find(account); tenant != tenants_.end())
    tenant->second.reserved = solvent_at(account);
  return true;
}

}  // namespace weir
