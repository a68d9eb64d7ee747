#include "core/transit/stream/publish_queue.h"

#include "base/check.h"

namespace weir {
namespace {

/// A client's window counts only its events. This leaves room for the frames around them.
constexpr std::size_t kMostBytesForAChannel = 2 * wire::kPublishWindowBytes;
constexpr std::uint64_t kLightChannelsInAShare = 1024;

Instant allowed_at(const Account* account) { return account ? account->publishing.allowed_at() : Instant::min(); }

}  // namespace

PublishQueue::Pressure PublishQueue::pressure(ChannelKey key) const {
  const auto found = channels_.find(key);
  if (found == channels_.end()) return Pressure::low;
  const Channel& channel = found->second;
  const std::uint64_t tenants_bytes = accounts_.queued_event_bytes_of(channel.account);
  if (tenants_bytes > 2 * bytes_for_a_tenant_) return Pressure::excessive;
  // Its connection may carry sessions too, which should not go unread for the backlog of the tenant's other processes.
  const bool is_light = channel.frames.size() <= bytes_for_a_tenant_ / kLightChannelsInAShare;
  const std::uint64_t most = is_light ? bytes_for_a_tenant_ * 3 / 2 : bytes_for_a_tenant_;
  const bool is_over = tenants_bytes > most || channel.frames.size() > kMostBytesForAChannel;
  return is_over ? Pressure::high : Pressure::low;
}

bool PublishQueue::is_heavy_alone(ChannelKey key) const {
  const auto found = channels_.find(key);
  return found != channels_.end() &&
         found->second.frames.size() > std::min<std::uint64_t>(kMostBytesForAChannel, bytes_for_a_tenant_);
}

void PublishQueue::push(ChannelKey key, Account* account, const wire::Publish& publish) {
  const auto [tenant, is_new_tenant] = tenants_.try_emplace(account);
  if (is_new_tenant) {
    tenant->second.reserved = allowed_at(account);
    tenant->second.position = rotation_.insert(rotation_.end(), account);
  }
  const auto [found, is_new_channel] = channels_.try_emplace(key);
  Channel& channel = found->second;
  if (is_new_channel) {
    channel.account = account;
    channel.position = tenant->second.rotation.insert(tenant->second.rotation.end(), key);
  }
  WEIR_CHECK(channel.account == account);
  wire::write(channel.frames, publish);
  channel.reservation = MemoryReservation(accounts_.queued_event_bytes_of(account), channel.frames.size());
}

void PublishQueue::erase(ChannelKey key) {
  const auto channel = channels_.extract(key);
  if (!channel) return;
  const auto tenant = tenants_.find(channel.mapped().account);
  WEIR_CHECK(tenant != tenants_.end());
  tenant->second.rotation.erase(channel.mapped().position);
  if (!tenant->second.rotation.empty()) return;
  rotation_.erase(tenant->second.position);
  tenants_.erase(tenant);
}

/// The tenant may be within its rate sooner than was reserved, because a change of its quota clears its debt.
Instant PublishQueue::due_for(Account* account) const {
  return std::min(tenants_.at(account).reserved, allowed_at(account));
}

Instant PublishQueue::next_due() const {
  Instant due = kNever;
  for (Account* account : rotation_) due = std::min(due, due_for(account));
  return due;
}

bool PublishQueue::pop(Instant now, const std::function<void(ChannelKey, const wire::Publish&)>& take) {
  const auto next = std::ranges::find_if(rotation_, [&](Account* account) { return due_for(account) <= now; });
  if (next == rotation_.end()) return false;
  Account* const account = *next;
  rotation_.splice(rotation_.end(), rotation_, next);
  std::list<ChannelKey>& keys = tenants_.at(account).rotation;
  const ChannelKey key = keys.front();
  keys.splice(keys.end(), keys, keys.begin());

  Channel& channel = channels_.at(key);
  Bytes rest = channel.frames.view(), first;
  const wire::Split split = wire::split_frame(rest, first, rest.size());
  WEIR_CHECK(split == wire::Split::frame);
  const std::string frame(first);  // A copy, since the channel may be gone before `take` has finished with it.
  channel.frames.consume(channel.frames.size() - rest.size());
  // Shrink the buffer. A tenant is charged only for the frames that its channels hold, so spare capacity must stay
  // small.
  if (channel.frames.capacity() > 4 * channel.frames.size()) {
    Buffer smaller;
    smaller.append(channel.frames.view());
    channel.frames = std::move(smaller);
  }
  channel.reservation = MemoryReservation(accounts_.queued_event_bytes_of(account), channel.frames.size());
  if (channel.frames.empty()) erase(key);

  const bool is_readable = wire::dispatch<wire::Publish>(frame, [&](const auto& publish) { take(key, publish); });
  WEIR_CHECK(is_readable);
  if (const auto tenant = tenants_.find(account); tenant != tenants_.end())
    tenant->second.reserved = allowed_at(account);
  return true;
}

}  // namespace weir
