#pragma once

namespace weir {

/// A field that anybody may read, by calling it like an accessor, but that only the class `Owner` may change.
///
/// All that is known about a session is kept in one object, so that a delivery or a change touches few cache lines.
/// This wrapper lets each part of the edge own its share of that object, and costs neither space nor time.
template <class Owner, class Value>
class OwnedBy {
 public:
  OwnedBy() = default;
  explicit OwnedBy(Value value) : value_(value) {}

  const Value& operator()() const { return value_; }

 private:
  friend Owner;
  Value& edit() { return value_; }

  Value value_{};
};

}  // namespace weir
