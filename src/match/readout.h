#pragma once

#include <span>
#include <vector>

#include "match/catalog.h"
#include "match/scratch.h"
#include "match/shapes.h"

namespace weir::match {

/// One event's look for one key.
struct Seek {
  KeyTable::Cursor cursor;
  std::uint8_t event;
};

/// Reads a group of events, an attribute at a time. Gives each axis the events' positions on it, and starts to load the
/// hash slots of their keys.
class Readout {
 public:
  explicit Readout(const Catalog& catalog) : shapes_(catalog) {}

  void read(std::span<const EventView> events);
  /// Must come before the catalog next changes.
  void clear();

  std::span<const Seek> seeks() const { return {seeks_.begin(), seeks_.size()}; }
  /// Those on which some event may have a value, in an order that the events do not affect.
  std::span<Axis* const> unkeyed_axes() const { return unkeyed_; }

 private:
  /// Events that have the same shape.
  struct Run {
    const EventView* events;
    std::size_t first, end;
  };

  void read(Run run, const Reading& reading);
  template <class KeyOf, class PositionOf>
  void read(Run run, Axis& axis, KeyOf key_of, PositionOf position_of);
  void read_infixes(Run run, const Reading& reading);
  void touch(Axis& axis);

  Shapes shapes_;
  Scratch<Seek> seeks_;
  std::vector<Axis*> touched_, unkeyed_;
  std::vector<std::unique_ptr<Positions>> positions_;  ///< Lent to the axes in `touched_`.
  std::size_t count_ = 0;
  std::vector<Key> infixes_;
};

}  // namespace weir::match
