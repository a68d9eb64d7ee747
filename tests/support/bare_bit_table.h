#pragma once

#include <fmt/format.h>

#include <map>
#include <string>
#include <vector>

#include "matching/index/bit_scan.h"

namespace weir::match {

/// A BitTable without an index around it, so that any filter goes in it and no check hides what it passes.
class BareBitTable {
 public:
  explicit BareBitTable(const Kernels& kernels = usable_kernels().front()) : scan_(table_, kernels) {}

  /// Replaces the filter that has this number, if there is one.
  BitTable::Prepared put(std::uint32_t number, const std::string& selector) {
    return put(number, *Filter::parse(selector), selector);
  }
  BitTable::Prepared put(std::uint32_t number, const Filter& filter, const std::string& selector = "") {
    Held added{selector, filter};
    added.prepared = table_.prepare(added.filter);
    added.entry = table_.add(number);
    if (const auto old = held_.find(number); old != held_.end()) table_.remove(old->second.entry);
    return (held_[number] = added).prepared;
  }
  void clear() {
    for (const auto& [number, held] : held_) table_.remove(held.entry);
    held_.clear();
  }
  void learn(std::span<const std::string> events) { table_.learn(events.first(std::min(events.size(), kGroupSize))); }

  /// Compares the candidates of a group of events with a scan. It is empty if all is as the table has promised.
  std::string first_disagreement(const std::vector<std::string>& events) {
    const std::map<std::pair<Link, std::size_t>, int> found = find(events);
    for (const auto& [number, held] : held_)
      for (std::size_t event = 0; event < events.size(); ++event) {
        const auto times = found.find({number, event});
        const bool is_found = times != found.end(), is_wanted = held.filter.accepts(EventView(events[event]));
        const char* fault = is_wanted && !is_found                                       ? "misses"
                            : is_found && !is_wanted && held.prepared.is_exact           ? "is not exact on"
                            : is_found && times->second > 1 && !held.prepared.may_repeat ? "repeats"
                                                                                         : nullptr;
        if (fault) return fmt::format("{} {} event {}", held.selector, fault, event);
      }
    for (const auto& [pair, times] : found)
      if (!held_.contains(pair.first) || pair.second >= events.size()) return "a candidate is of nothing";
    return "";
  }

  /// Of the last group.
  std::size_t candidates() const { return candidates_; }
  std::size_t programs() const { return table_.programs() + table_.trees().size(); }
  std::size_t tests() const { return table_.tests().size(); }
  bool holds_nothing() {
    return pool_.bytes_in_use() == 0 && table_.memory_bytes() == 0 &&
           catalog_.attributes().size() == Catalog(pool_).attributes().size();
  }

 private:
  struct Held {
    std::string selector;
    Filter filter;
    BitTable::Prepared prepared{};
    BitTable::Entry entry = 0;
  };

  std::map<std::pair<Link, std::size_t>, int> find(const std::vector<std::string>& events) {
    const std::vector<Bytes> bytes(events.begin(), events.end());
    for (std::size_t first = 0; first < bytes.size(); first += kGroupSize)
      readers_[first / kGroupSize].read(std::span(bytes).subspan(first, std::min(bytes.size() - first, kGroupSize)));
    WalkMeter meter(pool_);
    scan_.run(readers_, events.size(), SIZE_MAX, meter);
    std::map<std::pair<Link, std::size_t>, int> found;
    candidates_ = 0;
    for (std::size_t part = 0; part < BitScan::kParts; ++part) {
      const auto& [links, indexes] = scan_.candidates(part);
      for (std::size_t i = 0; i < links.size(); ++i) ++found[{links[i], part * kGroupSize + indexes[i]}];
      candidates_ += links.size();
      readers_[part].clear();
    }
    scan_.clear();
    return found;
  }

  Pool pool_;
  Catalog catalog_{pool_};
  BitTable table_{pool_, catalog_};
  std::array<EventReader, BitScan::kParts> readers_{EventReader(catalog_), EventReader(catalog_), EventReader(catalog_),
                                                    EventReader(catalog_)};
  BitScan scan_;
  std::map<std::uint32_t, Held> held_;
  std::size_t candidates_ = 0;
};

}  // namespace weir::match
