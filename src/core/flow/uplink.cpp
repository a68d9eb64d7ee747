#include "core/flow/uplink.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/flow/entries.h"

namespace weir {

void Uplink::on(const flow::Batch& batch) {
  if (batch.stream >= receivers_.size()) return flows_.peers.disconnect(link(), "it sent a batch of an unknown stream");
  flows_.replay_allowance.on_live(batch.events.size());
  events_ += batch.count;
  bytes_ += batch.events.size();
  withheld_ += batch.withheld;
  if (carries(batch.stream) && receivers_[batch.stream]) receivers_[batch.stream]->on(batch, covered_by(batch));
}

void Uplink::take_traffic(FloodPolicy::Totals& totals) {
  totals.feed += events_ + withheld_;
  totals.pulled += events_;
  totals.pulled_bytes += bytes_;
  events_ = bytes_ = withheld_ = 0;
}

void Uplink::on(const flow::ShortOfRoom& message) {
  if (message.stream < receivers_.size() && receivers_[message.stream])
    receivers_[message.stream]->on(message.shortage);
}

void Uplink::send_entry(Summary::EntryId entry, const SummaryEntry& term) {
  encoded_.clear();
  flow::write_put(encoded_, entry, term);
  change(entry, &term, encoded_.view());
}

void Uplink::forget_summary() {
  regions_.clear();
  sent_.clear();
  changes_.clear();
}

void Uplink::change(Summary::EntryId entry, const Term* term, Bytes encoded) {
  if (entry >= sent_.size()) sent_.resize(2 * entry + 1);
  if (term && may_overlap_any(regions_, *term)) {
    changes_.append(encoded);
    sent_[entry] = true;
  } else if (sent_[entry]) {
    flow::write_drop(changes_, entry);
    sent_[entry] = false;
  }
  if (changes_.size() >= flow::kEntriesFrameBytes) flush();
}

void Uplink::flush() {
  if (!changes_.empty()) send_entries(changes_.view());
  changes_.clear();
}

void Uplink::fence(flow::Fence fence) {
  WEIR_CHECK(changes_.empty());  // A fence must follow every change that it stands for.
  fence.flow = id();
  send_soon(fence);
}

void Uplink::pause(bool is_paused) {
  if (is_paused == is_paused_) return;
  is_paused_ = is_paused;
  send(flow::Pause{id(), is_paused});
}

void Uplink::send_low_watermarks(const std::vector<flow::LowWatermark>& low_watermarks) {
  flow::LowWatermarks message{id()};
  for (const flow::LowWatermark& low_watermark : low_watermarks)
    if (carries(low_watermark.stream)) message.low_watermarks.push_back(low_watermark);
  if (!message.low_watermarks.empty()) send(message);
}

bool StreamUplink::keep_attached() {
  if (is_attached() && !flows_.context.clock.housekeeping) return false;
  const Link primary = find_primary(stream_);
  if (!primary || primary == link()) return false;
  if (link() && link().peer != primary.peer)
    flows_.context.telemetry.notice("primary_changed", flows_.context.cluster.name_of(primary.peer));
  attach(primary, 0, stream_, receivers_[stream_]->cursor(), 0);
  forget_summary();
  sync_.reset();
  attached_at_ = flows_.context.clock.now;
  is_paused_ = false;
  return true;
}

void StreamUplink::on(const flow::Advertisement& advertisement) {
  std::vector<Term> regions;
  for (Reader in(advertisement.terms); !in.empty();)
    if (!decode_term(in, regions.emplace_back()))
      return flows_.peers.disconnect(link(), "its advertisement is malformed");
  set_regions(std::move(regions));
  sync_ = SummarySync{advertisement.version};
}

void StreamUplink::send_summary_slice() {
  if (!sync_) return;
  const Summary::EntryId first = sync_->next;
  // A new flow usually follows a failure, when both ends are busy with replays. The rest of a large summary waits for a
  // while, so that those go first.
  if (first > 0 && flows_.context.clock.now - attached_at_ < flows_.context.settings[setting::heartbeat_timeout])
    return;
  sync_->next += flows_.context.settings[setting::chunk_bytes] / 128 + 1;
  const bool has_more = summary_.inspect(first, sync_->next, std::bind_front(&StreamUplink::send_entry, this));
  flush();
  if (has_more) return;
  send(flow::SummarySynced{id(), sync_->advertisement});
  sync_.reset();
}

RelayUplink::RelayUplink(FlowTable& flows, const Summary& summary, const StreamReceivers& receivers, Link relay,
                         std::uint32_t tier, bool throttled)
    : Uplink(flows, summary, receivers), tier_(tier), is_throttled_(throttled) {
  attach(relay, tier, 0, 0, 0);
  set_regions({Term{}});
  summary_.for_each_entry(std::bind_front(&RelayUplink::send_entry, this));
  flush();
  is_throttled_ = false;
  newly_unsent_bytes_ = 0;
}

bool RelayUplink::carries(flow::Stream stream) const {
  return stream < streams_.size() && streams_[stream].state != Stream::absent;
}

void RelayUplink::fence(flow::Fence fence) {
  if (!is_unused()) Uplink::fence(fence);
}

void RelayUplink::on(const flow::Batch& batch) {
  has_delivered_ = true;
  Uplink::on(batch);
}

void RelayUplink::on(const flow::FloodGrant& grant) {
  may_flood_ = grant.is_granted;
  must_flood_ |= grant.is_required;
}

void RelayUplink::add_stream(flow::Stream stream) {
  WEIR_CHECK(is_ready());  // Otherwise the relay would filter events with only part of the summary.
  WEIR_CHECK(streams_[stream].state != Stream::served);
  streams_carried_ += !carries(stream);
  streams_[stream].state = Stream::served;
  have_streams_changed_ = true;
}

void RelayUplink::release_stream(flow::Stream stream) {
  WEIR_CHECK(streams_[stream].state == Stream::served);
  streams_[stream].state = Stream::released;
}

void RelayUplink::send_streams() {
  if (!std::exchange(have_streams_changed_, false)) return;
  flow::Streams message{id()};
  for (flow::Stream stream = 0; stream < streams_.size(); ++stream)
    if (carries(stream)) message.streams.push_back(stream);
  send(message);
}

void RelayUplink::send_entries(Bytes changes) {
  if (!is_throttled_ && is_ready()) return Uplink::send_entries(changes);
  WEIR_CHECK(is_unused());  // A fence would overtake these changes.
  unsent_.emplace_back(changes);
  newly_unsent_bytes_ += changes.size();
}

void RelayUplink::do_housekeeping() {
  flows_.peers.reach(link().peer);
  for (Stream& stream : streams_) {
    if (stream.state == Stream::released_earlier) {
      stream.state = Stream::absent;
      --streams_carried_;
      have_streams_changed_ = true;
    } else if (stream.state == Stream::released) {
      stream.state = Stream::released_earlier;
    }
  }
  // Send a fixed amount more than has been added, so that the queue empties however fast the summary changes.
  send_unsent(newly_unsent_bytes_ + flows_.context.settings[setting::chunk_bytes] / 4);
}

void RelayUplink::send_unsent(std::ptrdiff_t quota) {
  newly_unsent_bytes_ = 0;
  for (; quota > 0 && !unsent_.empty(); unsent_.pop_front()) {
    Uplink::send_entries(unsent_.front());
    quota -= unsent_.front().size();
  }
}

}  // namespace weir
