#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <utility>

#include "bench/generator/oracle/datum.h"

namespace weir::bench {

/// Microseconds on the run's clock, which reads zero once the standing subscriptions are in place.
using Micros = std::int64_t;
inline constexpr Micros kMillisecond = 1'000, kSecond = 1'000'000;
inline constexpr Micros kStanding = -1;
/// Later than everything, with room to add to it.
inline constexpr Micros kEndOfTime = std::numeric_limits<Micros>::max() / 4;

inline constexpr int kSites = 3;

/// One publisher's events, in order. Every source made for that publisher yields the same ones, on any machine.
class EventSource {
 public:
  virtual ~EventSource() = default;
  /// When the next event is due, or kEndOfTime.
  virtual Micros due() const = 0;
  /// Fills in every column and returns the payload's length. Texts live as long as the Workload.
  virtual std::uint32_t take(std::span<Datum> row) = 0;
  /// Another source that carries on from the same place.
  virtual std::unique_ptr<EventSource> clone() const = 0;
};

/// The base of a source that is cloned by its copy constructor.
template <class Source>
class CopyableEventSource : public EventSource {
 public:
  std::unique_ptr<EventSource> clone() const override {
    return std::make_unique<Source>(static_cast<const Source&>(*this));
  }
};

struct PlannedChange {
  enum class Op : std::uint8_t { subscribe, modify, unsubscribe };
  Op op = Op::subscribe;
  std::int64_t id = 0;
  std::string selector;
};

/// One subscriber's changes, in order.
class ChangeSource {
 public:
  virtual ~ChangeSource() = default;
  /// When the next change is due: kStanding for those before the run, kEndOfTime when there are no more.
  virtual Micros due() const = 0;
  virtual void take(PlannedChange& change) = 0;
};

struct PublisherPlan {
  int site = 0;
  std::function<std::unique_ptr<EventSource>()> events;
  std::function<std::string()> advertisement;  ///< Absent if the workload has none to offer.
};

struct SubscriberPlan {
  int site = 0;
  int firm = 0;
  std::function<std::unique_ptr<ChangeSource>()> changes;
  bool always_checked = false;   ///< A scenario turns on this one, so sampling must not leave it out.
  bool stays_with_firm = false;  ///< On its firm's broker, even when it has a connection of its own.
  bool slow = false;             ///< Stops reading during the workload's pause.
};

/// A description of a load, small however large the load is: each client's part is made only when and where needed.
struct Workload {
  ColumnNames columns;
  std::vector<PublisherPlan> publishers;
  std::vector<SubscriberPlan> subscribers;
  double events_per_second = 0;  ///< Roughly, if the recipe cannot tell.
  Micros length = kEndOfTime;    ///< Whatever is due from here on is left out.
  Micros pause_from = kEndOfTime, pause_until = kEndOfTime;
  std::string description;  ///< What was drawn, if the load is a random one.
};

}  // namespace weir::bench
