#pragma once

#include <span>
#include <vector>

#include "matching/index/attribute_cache.h"
#include "matching/index/catalog.h"
#include "matching/index/event_set.h"
#include "matching/index/scratch.h"

namespace weir::match {

/// A lookup of one event's key in a KeyTable.
struct KeyLookup {
  KeyTable::Cursor cursor;
  std::uint8_t event;
};

/// Reads the attributes of a group of events for the Lookup that owns it, one axis at a time. It gives each axis the
/// events' positions on it, and then prefetches the hash slots of their keys. The order in which one event's key
/// lookups and axes are listed does not depend on the other events.
class EventReader {
 public:
  explicit EventReader(const Catalog& catalog) : catalog_(catalog), attribute_cache_(catalog) {}

  void read(std::span<const EventView> events);
  /// This must be called after read(), before the catalog next changes.
  void clear();

  std::span<const KeyLookup> key_lookups() const { return {key_lookups_.begin(), key_lookups_.size()}; }
  /// The axes on which some event may have a position.
  std::span<Axis* const> axes() const { return axes_; }

  /// By AxisId.
  const Positions* const* positions() const { return by_axis_.data(); }
  Ticks ticks(const Ballot& ballot, std::size_t event) const { return ticks_[ballot.id][event]; }

  /// Tells the axes how well their pre-filters have done.
  void report_to(Catalog& catalog);

 private:
  struct Trial {
    AxisId axis;
    Hurdle Axis::*hurdle;
    std::uint32_t tried, passed;
  };
  struct Found {
    const Attribute* attribute;
    Scratch<Occurrence> occurrences;
    std::vector<double> computed;  ///< For an expression, each event's value or NaN.
  };

  void note(const Trial& trial);
  void find_attributes();
  void compute_expressions();
  template <class Visit>
  void for_each_key(const Axis& axis, const Found& attribute, const EventSet* among, Visit visit);
  void place(Axis& axis, const Found& attribute);
  void tick(const Axis& axis, const Found& attribute);
  void start_key_lookups(Axis& axis, const Found& attribute);
  std::optional<EventSet> events_in_bounds(Axis& axis);
  void sift(Axis& axis, std::size_t earlier_lookups);
  void read_infixes(const Axis& axis, Bytes text, std::size_t event);
  Positions& lend_positions(Axis& axis);

  const Catalog& catalog_;
  AttributeCache attribute_cache_;
  std::span<const EventView> events_;
  Scratch<KeyLookup> key_lookups_;
  std::vector<Found> found_;
  std::size_t found_count_ = 0;
  std::vector<std::uint32_t> places_in_found_;  ///< By the id of an attribute's first axis. It may be stale.
  std::uint64_t catalog_version_ = 0;
  std::vector<const Positions*> by_axis_;
  std::vector<std::vector<Ticks>> ticks_;
  std::vector<Trial> trials_;
  std::vector<Axis*> axes_;
  std::vector<std::unique_ptr<Positions>> positions_;  ///< Lent to `axes_`.
  std::vector<Key> infixes_;
};

}  // namespace weir::match
