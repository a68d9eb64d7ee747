#include "stream/ledger.h"

#include <algorithm>

namespace weir {

const Ledger::Publisher* Ledger::find(std::string_view name) const {
  const auto found = publishers_.find(name);
  return found == publishers_.end() ? nullptr : &found->second;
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
  const Publisher newcomer{claimed.instance, claimed.least_id, 0, epoch};
  Publisher& publisher = publishers_.try_emplace(std::string(claimed.name), newcomer).first->second;
  const std::uint64_t last_id = publisher.id_base + publisher.outcomes.taken;
  // Events travel before they are flushed, so a power cut can lose some that subscribers have seen. Those have IDs at
  // most a window beyond the last that survived, and a new process must not use them for other events.
  if (std::exchange(publisher.claimed_in, epoch) != epoch)
    publisher.ids_possibly_seen = std::max(publisher.ids_possibly_seen, last_id + wire::kMaxUnansweredEvents);
  if (std::exchange(publisher.instance, claimed.instance) == claimed.instance) return;
  publisher.id_base = std::max(last_id, publisher.ids_possibly_seen);
  publisher.outcomes = {};
}

void Ledger::apply(Epoch, const Took& took) {
  if (const auto found = publishers_.find(took.name); found != publishers_.end())
    found->second.outcomes.take(took.through, took.answered);
}

void Ledger::apply(Epoch, const Refused& refused) {
  if (const auto found = publishers_.find(refused.name); found != publishers_.end())
    found->second.outcomes.refusals.push_back(refused.refusal);
}

void Ledger::apply(Epoch, const Advertised& advertised) {
  advertisement_ += advertised.term;
  for (Reader in(advertised.term); !in.empty();) decode_term(in, terms_.emplace_back());
}

void Ledger::reset(Bytes snapshot) {
  publishers_.clear();
  advertisement_.clear();
  terms_.clear();
  Reader in(snapshot);
  apply(0, Advertised{in.sized_bytes()});
  while (!in.empty()) decode(in, publishers_[std::string(in.sized_bytes())]);
}

void Ledger::write_snapshot(Buffer& out) const {
  encode(out, advertisement_);
  for (const auto& [name, publisher] : publishers_) {
    encode(out, name);
    encode(out, publisher);
  }
}

}  // namespace weir
