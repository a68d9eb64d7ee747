#include "core/transit/stream/ledger.h"

#include <algorithm>
#include <span>

#include "base/check.h"

namespace weir {
namespace {

std::uint64_t bytes_of(std::span<const Refusal> refusals) {
  std::uint64_t bytes = 0;
  for (const Refusal& refusal : refusals) bytes += sizeof refusal + refusal.message.size();
  return bytes;
}

}  // namespace

const Ledger::Publisher* Ledger::find(std::string_view name) const {
  const auto found = publishers_.find(name);
  return found == publishers_.end() ? nullptr : &found->second;
}

Ledger::Share Ledger::share_of(std::string_view firm) const {
  const auto found = shares_.find(firm);
  return found == shares_.end() ? Share{} : found->second;
}

bool Ledger::advertises(const Term& term) const {
  return std::ranges::any_of(terms_, [&](const Term& advertised) { return covers(advertised, term); });
}

void Ledger::apply(Position position, Bytes entry) { apply_notes(epoch_of(position), StreamEntry::read(entry).notes); }

void Ledger::apply_notes(Epoch epoch, Bytes notes) {
  for (Bytes note; wire::split_frame(notes, note, notes.size()) == wire::Split::frame;)
    wire::dispatch<Took, Claimed, Refused, Advertised>(note, [&](const auto& read) { apply(epoch, read); });
}

void Ledger::apply(Epoch epoch, const Claimed& claimed) {
  const Publisher newcomer{claimed.instance, claimed.least_id, 0, epoch, {}, std::string(claimed.firm)};
  const auto [found, is_new] = publishers_.try_emplace(std::string(claimed.name), newcomer);
  Publisher& publisher = found->second;
  shares_[publisher.firm].names += is_new;
  const std::uint64_t last_id = publisher.id_base + publisher.outcomes.taken;
  // Events travel before they are on both disks, so a log can lose some that subscribers have seen. Those have IDs at
  // most a window beyond the last that survived, and a new process must not use them for other events.
  if (std::exchange(publisher.claimed_in, epoch) != epoch)
    publisher.ids_possibly_seen = std::max(publisher.ids_possibly_seen, last_id + wire::kMaxUnansweredEvents);
  if (std::exchange(publisher.instance, claimed.instance) == claimed.instance) return;
  publisher.id_base = std::max(last_id, publisher.ids_possibly_seen);
  release(publisher, bytes_of(std::exchange(publisher.outcomes, {}).refusals));
}

void Ledger::release(const Publisher& publisher, std::uint64_t refusal_bytes) {
  if (refusal_bytes == 0) return;
  Share& share = shares_[publisher.firm];
  WEIR_CHECK(share.refusal_bytes >= refusal_bytes);
  share.refusal_bytes -= refusal_bytes;
}

void Ledger::apply(Epoch, const Took& took) {
  const auto found = publishers_.find(took.name);
  if (found == publishers_.end()) return;
  Outcomes& outcomes = found->second.outcomes;
  const std::span<const Refusal> collected(outcomes.refusals.cbegin(), outcomes.first_to_keep(took.answered));
  release(found->second, bytes_of(collected));
  outcomes.take(took.through, took.answered);
}

void Ledger::apply(Epoch, const Refused& refused) {
  const auto found = publishers_.find(refused.name);
  if (found == publishers_.end()) return;
  found->second.outcomes.refusals.push_back(refused.refusal);
  shares_[found->second.firm].refusal_bytes += bytes_of({&refused.refusal, 1});
}

void Ledger::apply(Epoch, const Advertised& advertised) {
  advertisement_ += advertised.term;
  for (Reader in(advertised.term); !in.empty();) decode_term(in, terms_.emplace_back());
}

bool Ledger::write_snapshot_part(Buffer& out, Cursor& cursor) const {
  constexpr std::size_t kBytes = 32 << 10;
  const std::size_t end = out.size() + kBytes;
  if (cursor.number++ == 0) encode(out, advertisement_);
  for (auto next = publishers_.lower_bound(cursor.name); next != publishers_.end(); ++next) {
    if (out.size() > end) {
      cursor.name = next->first;
      return false;
    }
    encode(out, next->first);
    encode(out, next->second);
  }
  return true;
}

void Ledger::write_snapshot_entry(Buffer& out, Position position, Bytes entry) const {
  encode(out, Bytes());
  encode(out, epoch_of(position));
  encode(out, StreamEntry::read(entry).notes);
}

void Ledger::read_snapshot(Bytes parts) {
  Reader in(parts);
  if (!in.empty() && !std::exchange(has_begun_snapshot_, true)) apply(0, Advertised{in.sized_bytes()});
  while (!in.empty()) {
    if (const Bytes name = in.sized_bytes(); name.empty()) {
      const Epoch epoch = in.varint();
      apply_notes(epoch, in.sized_bytes());
    } else {
      Publisher publisher;
      decode(in, publisher);
      replace_publisher(name, std::move(publisher));
    }
  }
}

/// The entries within a snapshot may already have made something of this name, from too little to go on.
void Ledger::replace_publisher(Bytes name, Publisher publisher) {
  const auto [found, is_new] = publishers_.try_emplace(std::string(name));
  if (!is_new) {
    --shares_[found->second.firm].names;
    release(found->second, bytes_of(found->second.outcomes.refusals));
  }
  Share& share = shares_[publisher.firm];
  ++share.names;
  share.refusal_bytes += bytes_of(publisher.outcomes.refusals);
  found->second = std::move(publisher);
}

}  // namespace weir
