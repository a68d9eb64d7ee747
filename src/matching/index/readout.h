#pragma once

#include <span>
#include <vector>

#include "matching/index/catalog.h"
#include "matching/index/event_set.h"
#include "matching/index/names.h"
#include "matching/index/scratch.h"

namespace weir::match {

/// One event's look for one key.
struct Seek {
  KeyTable::Cursor cursor;
  std::uint8_t event;
};

/// Reads a group of events, an axis at a time. Gives each axis the events' positions on it, and then starts to load the
/// hash slots of their keys. The order in which one event's seeks and axes are listed does not depend on the other
/// events.
class Readout {
 public:
  explicit Readout(const Catalog& catalog) : catalog_(catalog), names_(catalog) {}

  void read(std::span<const EventView> events);
  /// Must come before the catalog next changes.
  void clear();

  std::span<const Seek> seeks() const { return {seeks_.begin(), seeks_.size()}; }
  /// Those on which some event may have a position.
  std::span<Axis* const> axes() const { return axes_; }

 private:
  void sight_attributes();
  template <class Visit>
  void for_each_key(const Axis& axis, const Attribute& attribute, const EventSet* among, Visit visit);
  void place(Axis& axis, const Attribute& attribute);
  void tick(const Axis& axis, const Attribute& attribute);
  void seek(Axis& axis, const Attribute& attribute);
  std::optional<EventSet> hopefuls(Axis& axis);
  void sift(Axis& axis, std::size_t earlier_seeks);
  void read_infixes(const Axis& axis, Bytes text, std::size_t event);
  Positions& lend_positions(Axis& axis);

  const Catalog& catalog_;
  Names names_;
  std::span<const EventView> events_;
  Scratch<Seek> seeks_;
  std::vector<Attribute*> attributes_;
  std::vector<Axis*> axes_;
  std::vector<std::unique_ptr<Positions>> positions_;  ///< Lent to `axes_`.
  std::vector<Key> infixes_;
};

}  // namespace weir::match
