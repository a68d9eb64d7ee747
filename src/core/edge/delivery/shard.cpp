#include "core/edge/delivery/shard.h"

#include <boost/container/static_vector.hpp>

#include "base/check.h"
#include "protocol/client_messages.h"
#include "protocol/source.h"

namespace weir {
namespace {

/// A new frame is begun after this many bytes, since a client handles nothing of a frame until all of it has come.
constexpr std::ptrdiff_t kLongFrameBytes = 32 << 10;
constexpr std::size_t kFrameHeadBytes = wire::kLengthBytes + 1;

/// The most that an item takes, even if it has a frame of its own, which is split into parts.
std::size_t most_bytes_of(const DeliveryList& list, std::uint32_t index) {
  constexpr std::size_t kBytesForEachByteOfParts = 1024;
  const std::size_t bytes = list.items[index].event_bytes + list.recipients_of(index).size() + 1;
  return kFrameHeadBytes + wire::SplitPublication::kMostExtraBytes + bytes + bytes / kBytesForEachByteOfParts;
}

/// Calls `visit` with each session's channel and its part of the bytes.
template <class Visit>
void for_each_recipient(Bytes recipients, Visit visit) {
  for (Reader in(recipients); !in.empty();) {
    const Bytes rest = in.rest();
    const auto channel = static_cast<wire::Channel>(in.varint());
    for (std::uint64_t ids = in.varint(); ids > 0; --ids) in.varint();
    visit(channel, rest.substr(0, rest.size() - in.rest().size()));
  }
}

[[gnu::always_inline]] inline wire::SplitPublication as_sent(wire::SplitPublication event, bool wants_sources) {
  if (!wants_sources) event.publisher = wire::Source(event.publisher).name();
  return event;
}

}  // namespace

/// A shard is a range of slots. All shards find the same ranges, with about as many items in each, from one sample.
void ShardEncoder::pick_items(std::size_t index, std::size_t shards, std::size_t all_items) {
  constexpr std::size_t kSamples = 128;
  std::uint32_t lowest = 0, limit = UINT32_MAX;
  if (shards > 1) {
    boost::container::static_vector<std::uint32_t, kSamples> sample;
    for (std::size_t at = 0; const Slice& slice : slices_) {
      const auto& connections = slice.deliveries().connections;
      for (; at < connections.size(); at += all_items / kSamples + 1) sample.push_back(connections[at]);
      at -= connections.size();
    }
    std::sort(sample.begin(), sample.end());
    if (index > 0) lowest = sample[sample.size() * index / shards];
    if (index + 1 < shards) limit = sample[sample.size() * (index + 1) / shards];
  }
  for (const Slice& slice : slices_) {
    const auto& connections = slice.deliveries().connections;
    std::uint32_t* end = picked_.room(connections.size());
    for (std::uint32_t at = 0; const std::uint32_t slot : connections) {
      *end = at++;
      end += slot - lowest < limit - lowest;
    }
    picked_.commit_to(end);
    picked_ends_.push_back(picked_.size());
  }
}

std::span<std::uint32_t> ShardEncoder::picked_from(std::size_t slice) const {
  return {picked_.begin() + (slice == 0 ? 0 : picked_ends_[slice - 1]), picked_.begin() + picked_ends_[slice]};
}

void ShardEncoder::measure_outputs() {
  constexpr std::size_t kItemsAhead = 48;
  for (std::size_t slice = 0; slice < slices_.size(); ++slice) {
    const DeliveryList& list = slices_[slice].deliveries();
    const std::span<const std::uint32_t> picked = picked_from(slice);
    for (std::size_t at = 0; at < picked.size(); ++at) {
      prefetch(&list.items[picked[std::min(at + kItemsAhead, picked.size() - 1)]]);
      const std::uint32_t index = picked[at], slot = list.connections[index];
      if (slot >= output_of_.size()) output_of_.resize(2 * slot + 1);
      if (output_of_[slot] == 0) {
        outputs_.push_back({.session = list.items[index].session, .slot = slot});
        output_of_[slot] = outputs_.size();
        prefetch(list.items[index].session);
      }
      outputs_[output_of_[slot] - 1].most_bytes += most_bytes_of(list, index);
    }
  }
}

/// The largest share such that all connections fit if none gets more.
std::size_t ShardEncoder::share_of_each_connection(std::size_t most_bytes) const {
  std::vector<std::size_t> needs;
  needs.reserve(outputs_.size());
  for (const Output& output : outputs_) needs.push_back(output.most_bytes);
  std::ranges::sort(needs);
  for (std::size_t served = 0; served < needs.size(); most_bytes -= needs[served++])
    if (const std::size_t share = most_bytes / (needs.size() - served); needs[served] > share) return share;
  return SIZE_MAX;
}

/// Drops each connection's items from the first that is beyond its share, and reports the sessions that miss them.
void ShardEncoder::cut_short(std::size_t most_bytes) {
  const std::size_t share = share_of_each_connection(most_bytes);
  if (share == SIZE_MAX) return;
  for (Output& output : outputs_) output.most_bytes = 0;
  std::vector<bool> is_cut(outputs_.size());
  boost::unordered_flat_set<Address, KeyedHash> overflowed;
  std::size_t total = 0, next = 0, kept = 0;
  for (std::size_t slice = 0; slice < slices_.size(); picked_ends_[slice++] = kept) {
    const DeliveryList& list = slices_[slice].deliveries();
    for (; next < picked_ends_[slice]; ++next) {
      const std::uint32_t index = picked_[next], number = output_of_[list.connections[index]] - 1;
      Output& output = outputs_[number];
      const std::size_t bytes = most_bytes_of(list, index);
      // While there is room, one event may go beyond the share. Otherwise one that is larger would never be written.
      if (is_cut[number] || output.most_bytes + (total > most_bytes ? bytes : 0) > share) {
        is_cut[number] = true;
        const auto report = [&](wire::Channel channel, Bytes) {
          if (overflowed.insert({output.slot, channel}).second)
            shard_->overflowed.emplace_back(output.session->connection, channel);
        };
        report(list.items[index].session->channel, {});
        for_each_recipient(list.recipients_of(index), report);
        continue;
      }
      output.most_bytes += bytes;
      total += bytes;
      picked_[kept++] = index;
    }
  }
}

void ShardEncoder::place_outputs() {
  std::size_t total = 0;
  for (const Output& output : outputs_) total += output.most_bytes + DeliveryList::kReadableBytes;
  shard_->frames = std::make_shared<Buffer>();
  char* next = shard_->frames->room(total);
  shard_->frames->commit(total);
  for (Output& output : outputs_) {
    prefetch_to_write(next);
    output.wants_sources = output.session->wants_sources;
    output.start = output.frame = output.end = next;
    next += output.most_bytes + DeliveryList::kReadableBytes;
  }
}

void ShardEncoder::withhold(Session& session, bool is_dropped) {
  const std::uint32_t slot = session.connection_slot;
  if (slot >= output_of_.size() || output_of_[slot] == 0) return;
  outputs_[output_of_[slot] - 1].withholds_some = true;
  withheld_.try_emplace({slot, session.channel}, Withheld{&session, is_dropped});
}

void ShardEncoder::run(std::span<const Slice> slices, std::span<Shard> shards, std::size_t index,
                       std::size_t bytes_for_all) {
  std::size_t unshared_bytes = 0, all_items = 0;
  for (const Slice& slice : slices) {
    unshared_bytes += slice.bytes();
    all_items += slice.deliveries().items.size();
  }
  if (all_items == 0) return;
  slices_ = slices;
  shard_ = &shards[index];
  pick_items(index, shards.size(), all_items);
  measure_outputs();
  // No shard knows what the others need. This gives them twice the bytes at most, and a lone connection all of them.
  if (unshared_bytes > bytes_for_all)
    cut_short(bytes_for_all * std::max(1.0 / shards.size(), double(picked_.size()) / all_items));
  place_outputs();
  for (const Slice& slice : slices)
    for (Session* session : slice.costs().dropped) withhold(*session, /*is_dropped=*/true);
  for (std::size_t slice = 0; slice < slices.size(); ++slice)
    write_items(slices[slice].deliveries(), picked_from(slice));

  for (const Output& output : outputs_) prefetch(output.session);
  for (Output& output : outputs_) {
    if (output.end == output.start) continue;
    if (output.end != output.frame) end_frame(output);
    const std::size_t start = output.start - shard_->frames->data(), bytes = output.end - output.start;
    shard_->sent.push_back({output.session->connection, start, bytes, output.session->account, output.deliveries});
    shard_->bytes_sent += bytes;
  }
  clear();
}

void ShardEncoder::end_frame(Output& output) {
  const std::size_t length = output.end - output.frame - wire::kLengthBytes;
  store(output.frame, static_cast<std::uint32_t>(length));
  if (length > wire::kMaxClientFrameBytes) [[unlikely]] {
    Buffer parts;
    parts.append({output.frame, output.end});
    wire::split_into_parts(parts, 0);
    output.end = store_bytes(output.frame, parts.view());
  }
  output.frame = output.end;
}

[[gnu::always_inline]] inline void ShardEncoder::send(Output& output, const wire::SplitPublication& event,
                                                      Bytes recipients, std::uint32_t sessions) {
  output.deliveries += sessions;
  char* to;
  if (std::exchange(output.last_event, &event) == &event) [[unlikely]] {
    to = output.end - 1;  // These recipients join those that it has.
  } else {
    if (output.end - output.frame > kLongFrameBytes) end_frame(output);
    to = output.end;
    if (to == output.frame) {
      output.encoder = {};
      to[wire::kLengthBytes] = static_cast<char>(wire::ClientType::deliveries);
      to += kFrameHeadBytes;
    }
    to = output.encoder.write(to, as_sent(event, output.wants_sources));
  }
  if (recipients.size() <= DeliveryList::kReadableBytes) [[likely]]
    std::memcpy(to, recipients.data(), DeliveryList::kReadableBytes);
  else
    std::memcpy(to, recipients.data(), recipients.size());
  to += recipients.size();
  *to = 0;
  output.end = to + 1;
  prefetch_to_write(to + 64);
  prefetch_to_write(to + 128);
}

void ShardEncoder::write_items(const DeliveryList& list, std::span<const std::uint32_t> picked) {
  // An item leads to its event, and that to bytes. Other processors have written all three.
  constexpr std::size_t kEventsAhead = 24, kBytesAhead = 10;
  const auto prefetch_event = [&](std::uint32_t index) {
    const wire::SplitPublication& event = list.events[list.items[index].event];
    prefetch(&event);
    prefetch(&event.number);
    prefetch(list.recipients.begin() + list.items[index].recipients_end);
  };
  const auto prefetch_bytes = [&](std::uint32_t index) {
    const wire::SplitPublication& event = list.events[list.items[index].event];
    prefetch(event.publisher.data());
    prefetch(event.values.data());
    prefetch(event.values.data() + event.values.size() / 2);
    prefetch(event.values.data() + event.values.size());
  };
  std::ranges::for_each(picked.first(std::min(picked.size(), kEventsAhead)), prefetch_event);
  std::ranges::for_each(picked.first(std::min(picked.size(), kBytesAhead)), prefetch_bytes);
  for (std::size_t at = 0; at < picked.size(); ++at) {
    prefetch_event(picked[std::min(at + kEventsAhead, picked.size() - 1)]);
    prefetch_bytes(picked[std::min(at + kBytesAhead, picked.size() - 1)]);
    const std::uint32_t index = picked[at];
    const DeliveryList::Item& item = list.items[index];
    Output& output = outputs_[output_of_[list.connections[index]] - 1];
    if (item.sessions == 0 || output.withholds_some) [[unlikely]]
      send_or_withhold(output, list, index);
    else
      send(output, list.events[item.event], list.recipients_of(index), item.sessions);
  }
}

void ShardEncoder::send_or_withhold(Output& output, const DeliveryList& list, std::uint32_t index) {
  const DeliveryList::Item& item = list.items[index];
  const wire::SplitPublication& event = list.events[item.event];
  if (item.sessions == 0) {
    // If it was holding already, the slices have marked all its items.
    if (!item.session->is_holding() && !item.session->is_diverted()) withhold(*item.session, /*is_dropped=*/false);
    const auto withheld = withheld_.find({output.slot, item.session->channel});
    if (withheld != withheld_.end() && withheld->second.is_dropped) return;
    const Session& session = *item.session;
    if (session.is_diverted() && !session.batch_size() && !session.diversion()->conflates())
      divert(output, *session.diversion(), event, list.recipients_of(index));
    else
      hold(*item.session, event, list.recipients_of(index));
    return;
  }
  for_each_recipient(list.recipients_of(index), [&](wire::Channel channel, Bytes recipient) {
    const auto withheld = withheld_.find({output.slot, channel});
    if (withheld == withheld_.end())
      send(output, event, recipient, 1);
    else if (!withheld->second.is_dropped)
      hold(*withheld->second.session, event, recipient);
  });
}

void ShardEncoder::divert(Output& output, Diversion& diversion, const wire::SplitPublication& event, Bytes recipient) {
  if (recipient.empty()) return;
  leave_.clear();
  if (diversion.passes(event, recipient, leave_)) return send(output, event, recipient, 1);
  if (leave_.empty()) return;
  if (output.end != output.frame) end_frame(output);
  // It has only some of the event's attributes and recipients, so it fits in the room that was measured for those.
  WEIR_CHECK(output.end + leave_.size() <= output.start + output.most_bytes);
  output.frame = output.end = store_bytes(output.end, leave_.view());
  output.last_event = nullptr;
  ++output.deliveries;
}

void ShardEncoder::hold(Session& session, const wire::SplitPublication& event, Bytes recipient) {
  Buffer& out = shard_->held_frames;
  const std::size_t start = out.size();
  if (!recipient.empty()) {
    wire::begin_frame(out, wire::ClientType::deliveries);
    out.commit_to(wire::ExactDeltaEncoder().write(out.room(event.size() + wire::SplitPublication::kMostExtraBytes),
                                                  as_sent(event, session.wants_sources)));
    out.append(recipient);
    out.append_varint(0);
    wire::end_frame(out, start, wire::ClientType::deliveries);
  }
  shard_->held.push_back({&session, start, out.size() - start, session.account, !recipient.empty()});
}

void ShardEncoder::clear() {
  for (const Output& output : outputs_) output_of_[output.slot] = 0;
  clear_for_next_round(outputs_);
  clear_for_next_round(picked_);
  picked_ends_.clear();
  leave_.clear();
  leave_.release_spare();
  if (!withheld_.empty()) withheld_ = {};
}

void Shard::clear() {
  frames.reset();
  sent.clear();
  bytes_sent = 0;
  held_frames.clear();
  held_frames.release_spare();
  clear_for_next_round(held);
  clear_for_next_round(overflowed);
}

}  // namespace weir
