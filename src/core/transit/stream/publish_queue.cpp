#include "core/transit/stream/publish_queue.h"

#include "base/check.h"

namespace weir {
namespace {

/// A client's window counts only its events. This leaves room for the frames around them.
constexpr std::uint64_t kMostBytesForAChannel = 2 * wire::kPublishWindowBytes;
constexpr std::uint64_t kLightChannelsInAShare = 1024;

Instant allowed_at(const Account* account) { return account ? account->publishing.allowed_at() : Instant::min(); }

/// About what the frame takes in the queue.
std::uint64_t bytes_of(const wire::Publish& publish) { return publish.events.size() + 16; }

}  // namespace

bool PublishQueue::is_waiting(ChannelKey key) const {
  const auto found = channels_.find(key);
  return found != channels_.end() && (!found->second.frames.empty() || found->second.dropped > 0);
}

PublishQueue::Channel& PublishQueue::find_or_add(ChannelKey key, Account* account) {
  const auto [found, is_new_channel] = channels_.try_emplace(key);
  if (is_new_channel) {
    found->second.account = account;
    Tenant& tenant = tenants_[account];
    if (tenant.channels++ == 0) tenant.position = rotation_.insert(rotation_.end(), account);
  }
  WEIR_CHECK(found->second.account == account);
  return found->second;
}

bool PublishQueue::fits(const Channel& channel, std::uint64_t bytes) const {
  if (channel.dropped > 0 || channel.frames.size() > kMostBytesForAChannel) return false;
  const std::uint64_t tenants_bytes = accounts_.queued_event_bytes_of(channel.account);
  // A publisher that is always slow to come back, as behind its sessions' deliveries, must get through too.
  if (channel.credit > 0) return channel.granted > 0 || tenants_bytes < 2 * bytes_for_a_tenant_;
  // A few events should not wait in line behind the backlog of the tenant's other processes.
  const bool is_light = channel.frames.size() + bytes <= bytes_for_a_tenant_ / kLightChannelsInAShare;
  return tenants_bytes < (is_light ? bytes_for_a_tenant_ * 3 / 2 : bytes_for_a_tenant_);
}

void PublishQueue::set_granted(Channel& channel, std::uint64_t bytes) {
  std::uint64_t& sum = tenants_.at(channel.account).granted;
  sum = sum - std::exchange(channel.granted, bytes) + bytes;
}

void PublishQueue::charge(Channel& channel) {
  channel.reservation = MemoryReservation(accounts_.queued_event_bytes_of(channel.account),
                                          channel.frames.size() + (channel.granted > 0 ? channel.credit : 0));
}

bool PublishQueue::push(ChannelKey key, Account* account, const wire::Publish& publish, Instant now) {
  Channel& channel = find_or_add(key, account);
  Tenant& tenant = tenants_.at(account);
  const std::uint64_t bytes = bytes_of(publish);
  if (!fits(channel, bytes)) {
    if (channel.dropped == 0 && channel.frames.empty()) channel.position = tenant.line.insert(tenant.line.end(), key);
    channel.dropped = std::min(channel.dropped + bytes, kMostBytesForAChannel);
    return false;
  }
  if (tenant.rotation.empty()) tenant.reserved = allowed_at(account);
  if (channel.frames.empty()) channel.position = tenant.rotation.insert(tenant.rotation.end(), key);
  wire::write(channel.frames, publish);
  channel.credit -= std::min(channel.credit, bytes);
  channel.reserved_until = now + kReservedFor;
  charge(channel);
  return true;
}

void PublishQueue::erase(ChannelKey key) {
  auto node = channels_.extract(key);
  if (!node) return;
  Channel& channel = node.mapped();
  set_granted(channel, 0);
  Tenant& tenant = tenants_.at(channel.account);
  if (!channel.frames.empty())
    tenant.rotation.erase(channel.position);
  else if (channel.dropped > 0)
    tenant.line.erase(channel.position);
  if (--tenant.channels > 0) return;
  rotation_.erase(tenant.position);
  tenants_.erase(channel.account);
}

/// The tenant may be within its rate sooner than was reserved, because a change of its quota clears its debt.
Instant PublishQueue::due_for(Account* account, Instant now) const {
  const Tenant& tenant = tenants_.at(account);
  if (tenant.rotation.empty()) return kNever;
  return std::max(std::min(tenant.reserved, allowed_at(account)), admission_.room_at(account, now));
}

Instant PublishQueue::next_due(Instant now) const {
  Instant due = kNever;
  for (Account* account : rotation_) due = std::min(due, due_for(account, now));
  return due;
}

bool PublishQueue::cut(Channel& channel, wire::Publish& publish, std::uint64_t most_events) {
  publish.first += channel.events_taken;
  publish.events.remove_prefix(channel.bytes_taken);
  if (most_events >= publish.events.size()) return true;
  Reader in(publish.events);
  for (std::uint64_t left = most_events; left > 0 && !in.empty(); --left) in.sized_bytes();
  if (in.empty()) return true;
  publish.events.remove_suffix(in.rest().size());
  channel.events_taken += most_events;
  channel.bytes_taken += publish.events.size();
  return false;
}

void PublishQueue::drop_first_frame(Channel& channel, Tenant& tenant, std::size_t frame_bytes,
                                    std::uint64_t granted_bytes) {
  channel.frames.consume(frame_bytes);
  channel.events_taken = channel.bytes_taken = 0;
  // Shrink the buffer. A tenant is charged only for the frames that its channels hold, so spare capacity must stay
  // small.
  if (channel.frames.capacity() > 4 * channel.frames.size()) {
    Buffer smaller;
    smaller.append(channel.frames.view());
    channel.frames = std::move(smaller);
  }
  if (channel.frames.empty() && channel.dropped > 0)
    tenant.line.splice(tenant.line.end(), tenant.rotation, channel.position);
  else if (channel.frames.empty())
    tenant.rotation.erase(channel.position);
  set_granted(channel, channel.granted - std::min(channel.granted, granted_bytes));
  charge(channel);
}

bool PublishQueue::pop(Instant now, const std::function<void(ChannelKey, const wire::Publish&)>& take) {
  const auto next = std::ranges::find_if(rotation_, [&](Account* account) { return due_for(account, now) <= now; });
  if (next == rotation_.end()) return false;
  Account* const account = *next;
  rotation_.splice(rotation_.end(), rotation_, next);
  Tenant& tenant = tenants_.at(account);
  const ChannelKey key = tenant.rotation.front();
  tenant.rotation.splice(tenant.rotation.end(), tenant.rotation, tenant.rotation.begin());

  Channel& channel = channels_.at(key);
  Bytes rest = channel.frames.view(), frame;
  const wire::Split split = wire::split_frame(rest, frame, rest.size());
  wire::Publish publish;
  const bool is_readable = split == wire::Split::frame && wire::read_body(frame.substr(1), publish);
  WEIR_CHECK(is_readable);
  const std::uint64_t bytes = bytes_of(publish);
  const bool is_finished = cut(channel, publish, admission_.turn_for(account, tenant.rotation.size(), now));
  const std::string events(
      publish.events);  // A copy, since the channel may be gone before `take` has finished with it.
  publish.events = events;
  if (is_finished) drop_first_frame(channel, tenant, channel.frames.size() - rest.size(), bytes);
  if (!is_waiting(key) && channel.credit == 0) erase(key);
  take(key, publish);
  if (const auto left = tenants_.find(account); left != tenants_.end()) left->second.reserved = allowed_at(account);
  return true;
}

std::vector<ChannelKey> PublishQueue::give_credits(Instant now) {
  std::vector<ChannelKey> keys;
  for (Account* account : rotation_) {
    Tenant& tenant = tenants_.at(account);
    // One at a time goes on in any case, or the tenant's other streams and light channels could keep its share full.
    while (!tenant.line.empty() &&
           (tenant.granted == 0 || accounts_.queued_event_bytes_of(account) < bytes_for_a_tenant_)) {
      Channel& channel = channels_.at(keys.emplace_back(tenant.line.front()));
      tenant.line.pop_front();
      channel.credit = std::exchange(channel.dropped, 0);
      channel.reserved_until = now + kReservedFor;
      set_granted(channel, channel.credit);
      charge(channel);
    }
  }
  return keys;
}

void PublishQueue::move_credit(ChannelKey from, ChannelKey to, const Account* account) {
  if (!contains(from) || is_waiting(from) || channels_.at(from).account != account) return;
  auto node = channels_.extract(from);
  node.key() = to;
  const bool is_new = channels_.insert(std::move(node)).inserted;
  WEIR_CHECK(is_new);
}

void PublishQueue::expire_reservations(Instant now) {
  for (auto& [key, channel] : channels_) {
    if (channel.credit == 0 || channel.granted == 0 || now < channel.reserved_until) continue;
    set_granted(channel, 0);
    charge(channel);
  }
}

}  // namespace weir
