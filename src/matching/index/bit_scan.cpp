#include "matching/index/bit_scan.h"

#include <cmath>
#include <cstring>

namespace weir::match {
namespace {

void for_each_event(std::span<const std::uint64_t> bitmap, auto visit) {
  unsigned words = 0;
  for (std::size_t word = 0; word < bitmap.size(); ++word) words |= unsigned{bitmap[word] != 0} << word;
  for (; words; words &= words - 1)
    for (std::uint64_t word = std::countr_zero(words), rest = bitmap[word]; rest; rest &= rest - 1)
      visit(64 * word + std::countr_zero(rest));
}

}  // namespace

bool BitScan::run(std::span<const EventReader> readers, std::size_t events, std::size_t most_candidates,
                  WalkMeter& meter) {
  bitmaps_.fill(readers, events);
  run_programs(events, most_candidates, meter);
  if (table_.trees().size() > 0 && found_ <= most_candidates) search_trees(readers, events, most_candidates, meter);
  bitmaps_.clear();
  if (found_ <= most_candidates) return true;
  clear();
  return false;
}

void BitScan::clear() {
  found_ = 0;
  for (Candidates& part : candidates_) {
    part.links.clear();
    part.events.clear();
  }
}

void BitScan::list_visits() {
  constexpr std::size_t kAhead = 8;
  shelves_.clear();
  bitmaps_.for_each_in_use([&](Bitmap guard) {
    const std::span<const BitShelf> shelves = *shelves_.room(1) = table_.shelves_of(guard);
    shelves_.commit_to(shelves_.end() + !shelves.empty());
  });
  visits_.clear();
  for (std::size_t at = 0; at < shelves_.size(); ++at) {
    prefetch(shelves_[std::min(at + kAhead, shelves_.size() - 1)].data(), 2 * sizeof(BitShelf));
    for (const BitShelf& shelf : shelves_[at])
      for (std::size_t first = 0; first < shelf.size; first += BitShelf::kFullPage)
        visits_.push({shelf.program(first), shelf.owner(first), shelf.shape,
                      std::uint16_t(std::min<std::size_t>(shelf.size - first, BitShelf::kFullPage)), shelf.guard,
                      shelf.words});
  }
}

// A small group takes nearly as long as a full one, but only while the broker has time to spare. Tenants are charged
// for what their filters cost when it has none.
void BitScan::run_programs(std::size_t events, std::size_t most, WalkMeter& meter) {
  constexpr std::size_t kVisitsAtOnce = 32;
  list_visits();
  for (std::span<const BitVisit> rest(visits_.begin(), visits_.end()); !rest.empty() && found_ <= most;) {
    const std::size_t count = std::min(rest.size(), kVisitsAtOnce);
    kernels_.run_bit_programs(rest, count, bitmaps_, hits_);
    for (const BitHit& hit : hits_)
      for_each_event(std::span(hit.events).first(bitmaps_.words()),
                     [&](std::size_t event) { add_candidate(hit.owner->link, event); });
    hits_.clear();
    for (const BitVisit& visit : rest.first(count)) {
      programs_run_ += visit.count;
      meter.add_programs(visit, visit.count * (2 + 3 * visit.words) * events / (2 * Bitmaps::kMostEvents));
    }
    rest = rest.subspan(count);
  }
}

void BitScan::search_trees(std::span<const EventReader> readers, std::size_t events, std::size_t most,
                           WalkMeter& meter) {
  queries_.clear();
  bitmaps_.for_each_in_use([&](Bitmap scope) {
    if (table_.is_scope(scope))
      for_each_event(bitmaps_[scope], [&](std::size_t event) { queries_.push_back({scope, std::uint16_t(event)}); });
  });
  events_.resize(events);
  for (std::size_t event = 0; event < events; ++event)
    events_[event] = readers[event / kGroupSize].event(event % kGroupSize);

  std::size_t columns = 0;
  const auto numbers_of = [&](Bytes name) {
    double* const numbers = (columns == numbers_.size() ? numbers_.emplace_back() : numbers_[columns]).data();
    ++columns;
    const Attribute* attribute = is_expression(name) ? nullptr : table_.catalog().attributes().find(name);
    for (std::size_t first = 0; first < events; first += kGroupSize) {
      const std::size_t count = std::min(events - first, kGroupSize);
      if (attribute)
        std::memcpy(numbers + first,
                    readers[first / kGroupSize].keys(EventReader::source(attribute->id, Facet::number)),
                    count * sizeof(double));
      else
        std::fill_n(numbers + first, count, NAN);
    }
    return numbers;
  };
  hits_in_trees_.clear();
  const auto on_work = [&](Link link, Work work) {
    meter.report(link, work);
    return found_ + hits_in_trees_.size() <= most;
  };
  table_.trees().find(queries_,
                      {events_, std::cref(numbers_of), std::cref(on_work), bitmaps_[0].data(), bitmaps_.words()},
                      search_, hits_in_trees_);
  for (const auto [link, event] : hits_in_trees_) add_candidate(link, event);
}

}  // namespace weir::match
