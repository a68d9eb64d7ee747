#include "route/uplink.h"

#include <algorithm>

#include "route/entries.h"

namespace weir {

Uplink::Uplink(Switchboard& board, std::uint32_t tier, std::uint32_t number, const Summary& summary,
               const std::vector<std::unique_ptr<Tap>>& taps)
    : ChildEnd(board), tier_(tier), number_(number), summary_(summary), taps_(taps) {}

bool Uplink::carries(flow::Stream stream) const {
  const Shape& shape = board_.context.roster.shape;
  return stream < shape.streams && (tier_ == 0 ? stream : stream % shape.lanes) == number_;
}

/// The first relay on the list that is up, except that a working one is left only for one that has been up a while.
Link Uplink::find_relay() {
  Context& context = board_.context;
  const std::vector<BrokerId> relays = context.layout.relays(context.self, number_, tier_);
  for (auto relay = relays.begin(); relay != relays.end(); ++relay) {
    const Link link = board_.peers.reach(*relay);
    if (link && (!is_attached() || link == this->link() || board_.peers.is_steady(*relay))) return link;
    if (!is_attached() && !board_.peers.is_down(*relay)) return {};
  }
  return {};
}

bool Uplink::tend() {
  if (is_attached() && !board_.context.chores) return false;
  if (is_attached()) board_.peers.reach(link().peer);
  const Link parent = tier_ == 0 ? find_primary(number_) : find_relay();
  if (!parent || parent == link()) return false;
  if (link()) board_.context.notice(tier_ ? "relay_changed" : "primary_changed", board_.context.name_of(parent.peer));

  attach(parent, tier_, number_, tier_ == 0 ? taps_[number_]->cursor() : 0, 0);
  changes_.clear();
  sent_.clear();
  advertised_.assign(tier_ == 0 ? 0 : 1, Term{});
  if (tier_ != 0) send_summary();
  return true;
}

void Uplink::on(const flow::Batch& batch) {
  if (!carries(batch.stream) || batch.to < batch.from) return board_.peers.cut(link(), "it sent a foreign batch");
  taps_[batch.stream]->on(batch);
}

void Uplink::on(const flow::Advertisement& advertisement) {
  advertised_.clear();
  for (Reader in(advertisement.terms); !in.empty();)
    if (!decode_term(in, advertised_.emplace_back())) return board_.peers.cut(link(), "its advertisement is malformed");
  send_summary();
  send(flow::Steered{id(), advertisement.version});
}

void Uplink::send_summary() {
  Buffer encoded;
  summary_.for_each_entry([&](Summary::EntryId entry, const Term& term) {
    encoded.clear();
    flow::write_put(encoded, entry, term);
    change(entry, &term, encoded.view());
  });
  flush();
}

void Uplink::change(Summary::EntryId entry, const Term* term, Bytes encoded) {
  const auto is_wanted = [&](const Term& region) { return region.constraints.empty() || overlaps(region, *term); };
  if (entry >= sent_.size()) sent_.resize(2 * entry + 1);
  if (term && std::ranges::any_of(advertised_, is_wanted)) {
    changes_.append(encoded);
    sent_[entry] = true;
  } else if (sent_[entry]) {
    flow::write_drop(changes_, entry);
    sent_[entry] = false;
  }
  if (changes_.size() >= flow::kEntriesFrameBytes) flush();
}

void Uplink::flush() {
  if (!changes_.empty()) send(flow::Entries{id(), changes_.view()});
  changes_.clear();
}

void Uplink::fence(flow::FenceNumber number, std::uint32_t roster_size) {
  send(flow::Fence{id(), number, roster_size});
}

void Uplink::send_floors(const std::vector<flow::Floor>& floors) {
  flow::Floors message{id()};
  for (const flow::Floor& floor : floors)
    if (carries(floor.stream)) message.floors.push_back(floor);
  if (!message.floors.empty()) send(message);
}

}  // namespace weir
