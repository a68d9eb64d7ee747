#pragma once

#include "core/transit/stream/publisher_table.h"

namespace weir {

/// Finds the processes that still hold their names and have lost nothing, although a recovery has given up entries that
/// the PublisherTable needs. Later entries must show that no name was opened in those, and that the process's events go
/// on without a gap. One that has sent nothing since does not count: a lost entry may have had an event which was
/// delivered but not answered, and which it would send again.
class SurvivingPublishers : public StateMachine::Survivors {
 public:
  /// The table has applied every entry up to `head`.
  SurvivingPublishers(const PublisherTable& table, Offset head);

  void follow(Offset offset, Bytes entry) override;
  std::string snapshot_of(const StateMachine& machine) const override;

 private:
  struct Survivor {
    std::uint64_t id_base = 0, taken = 0;
    bool is_sequence_lost = false;
    std::uint64_t holes_passed = 0;  ///< How many of the `holes_` are known to have had none of its requests.
  };

  void note(Offset offset, const PublisherTable::Stamp& stamp);
  void note(Offset, const PublisherTable::RequestsTaken& requests);
  void note(Offset, const PublisherTable::PublisherOpened& opened) { survivors_.erase(std::string(opened.name)); }
  template <class Other>
  void note(Offset, const Other&) {}

  const Bytes placeholder_;
  std::map<std::string, Survivor, std::less<>> survivors_;
  std::uint64_t holes_ = 0;
  Offset last_intact_;
  /// The entry before the first hole of which no Stamp has yet said whether a name was opened in it.
  std::optional<Offset> unexplained_after_;
};

}  // namespace weir
