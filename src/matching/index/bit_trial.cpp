#include "matching/index/bit_trial.h"

#include <algorithm>

namespace weir::match {
namespace {

double cost_of_column(const BitColumn& column, double text_bytes) {
  if (column.pieces) return 50 + 2.5 * text_bytes;
  if (column.view.has_texts()) return column.by_long_text.empty() ? 6 : 20;
  if (column.view.kind < BitColumn::Kind::value) return 0.5;
  return column.edges.size() == 0 ? 5 : 7;
}

}  // namespace

BitTrial::~BitTrial() {
  for (const BitTable::Entry entry : entries_) table_.remove(entry);
}

Sliced BitTrial::add(std::span<const Filter> filters) {
  for (std::uint32_t number = 0; number < filters.size(); ++number) {
    table_.prepare(filters[number]);
    const std::size_t points_before = table_.trees().size(), programs_before = table_.programs();
    const BitTable::Entry added = table_.add(number);
    results_[number].points = table_.trees().size() - points_before;
    results_[number].programs = table_.programs() - programs_before;
    if (number < entries_.size())
      table_.remove(std::exchange(entries_[number], added));
    else
      entries_.push_back(added);
    co_yield BitTable::work_to_add(filters[number]);
  }
}

// The filters go in twice, so that their programs are those of a table that has seen the events.
Sliced BitTrial::run(std::span<const Filter> filters, std::span<const std::string> events) {
  constexpr Work kWorkOfAGroup = 200'000;
  results_.resize(filters.size());
  for (Sliced part = add(filters); !part.is_done();) co_yield part.advance();
  for (std::size_t first = 0; first < events.size(); first += kGroupSize) {
    table_.learn(events.subspan(first, kGroupSize));
    co_yield kWorkOfAGroup;
  }
  for (Sliced part = add(filters); !part.is_done();) co_yield part.advance();

  const std::vector<Bytes> bytes(events.begin(), events.end());
  for (std::size_t first = 0; first < events.size(); first += Bitmaps::kMostEvents) {
    std::vector<EventReader> readers;
    readers.reserve(BitScan::kParts);
    for (std::size_t part = 0; part < BitScan::kParts; ++part)
      readers.emplace_back(catalog_).read(std::span(bytes).subspan(first + part * kGroupSize, kGroupSize));
    BitScan scan(table_, kernels_);
    WalkMeter meter(pool_);
    scan.run(readers, Bitmaps::kMostEvents, SIZE_MAX, meter);
    count(scan, readers, events.size());
    co_yield BitScan::kParts* kWorkOfAGroup;
  }
  for (; !entries_.empty(); entries_.pop_back()) {
    co_yield 1000;
    table_.remove(entries_.back());
  }
}

void BitTrial::count(const BitScan& scan, std::span<const EventReader> readers, std::size_t all_events) {
  for (const BitVisit& visit : scan.visits())
    for (const BitShelf::Owner& owner : std::span(visit.owners, visit.count)) {
      results_[owner.link].runs += 1;
      results_[owner.link].words_run += visit.words;
    }
  for (std::size_t part = 0; part < readers.size(); ++part) {
    for (const Link number : scan.candidates(part).links) results_[number].candidates += 1;
    for (const AttributeId attribute : readers[part].attributes()) {
      double present = 0, text_bytes = 0;
      for (std::size_t event = 0; event < kGroupSize; ++event) {
        present += readers[part].has(attribute, event);
        text_bytes += readers[part].text(attribute, event).size();
      }
      for (const auto& column : table_.tests().columns_of(attribute))
        cost_of_bitmaps_ += cost_of_column(*column, text_bytes / std::max(present, 1.0)) * present / all_events;
    }
  }
}

}  // namespace weir::match
