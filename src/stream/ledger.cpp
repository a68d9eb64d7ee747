#include "stream/ledger.h"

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

void Ledger::apply(Position position, Bytes entry) {
  Bytes notes = StreamEntry::read(entry).notes;
  for (Bytes note; wire::split_frame(notes, note, notes.size()) == wire::Split::frame;)
    wire::dispatch<Took, Claimed, Refused, Advertised>(note,
                                                       [&](const auto& read) { apply(epoch_of(position), read); });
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

void Ledger::reset(Bytes snapshot) {
  publishers_.clear();
  shares_.clear();
  advertisement_.clear();
  terms_.clear();
  Reader in(snapshot);
  apply(0, Advertised{in.sized_bytes()});
  while (!in.empty()) decode(in, publishers_[std::string(in.sized_bytes())]);
  for (const auto& [name, publisher] : publishers_) {
    ++shares_[publisher.firm].names;
    shares_[publisher.firm].refusal_bytes += bytes_of(publisher.outcomes.refusals);
  }
}

void Ledger::write_snapshot(Buffer& out) const {
  encode(out, advertisement_);
  for (const auto& [name, publisher] : publishers_) {
    encode(out, name);
    encode(out, publisher);
  }
}

}  // namespace weir
