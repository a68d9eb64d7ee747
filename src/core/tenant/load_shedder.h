#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"

namespace weir {

/// Decides which tenants one broker stops serving, so that it keeps within its memory limit and has time for the
/// others. Tenancy owns it. It only decides: the front end and the edge act on its decisions. Without security all
/// clients count as the tenant whose name is empty.
///
/// Near the limit, the heaviest tenant is refused anything new. Beyond the limit it is unloaded: its sessions are
/// disconnected, and kept out for a pause that doubles each time. No tenant is shed while a heavier one is served in
/// full, and nothing that is stored is ever touched, so a tenant that comes back has lost nothing.
///
/// Memory may also be held for tenants at other brokers, or for one that has just left. So nobody is shed unless the
/// tenants that are still served hold a given share of the limit between them. And for a minute after its pause, a
/// tenant that was unloaded is shed before any that holds less than it did.
class LoadShedder {
 public:
  static constexpr double kLeastShare = 0.25;

  enum class Stage : std::uint8_t { refused, unloaded };
  enum class Cause : std::uint8_t { memory, matching };

  struct Shed {
    Stage stage = Stage::refused;
    Cause cause = Cause::memory;
    Instant until;  ///< When a tenant that is unloaded may come back.

    /// Returns a message for the tenant itself, which reveals nothing about other tenants.
    std::string reason() const;
  };
  using Weights = std::map<std::string, std::uint64_t>;

  struct Reading {
    std::uint64_t used = 0;
    std::uint64_t limit = 0;  ///< Zero is no limit.

    bool is_near_limit() const { return limit != 0 && used > limit / 100 * 85; }
    bool is_over_limit() const { return limit != 0 && used > limit; }
  };

  /// Freed memory takes about `failback_delay` to show in the readings. That is also the first pause. `least_share` is
  /// the fraction of the limit that the tenants must hold between them before any is shed.
  LoadShedder(Duration failback_delay, double least_share)
      : failback_delay_(failback_delay), least_share_(least_share) {}

  /// `weights` has roughly how many bytes each tenant holds here. It may be empty unless the reading is near the limit.
  void on_reading(Reading reading, const Weights& weights, Instant now);
  /// One event takes the tenant's filters longer than the others can wait.
  void on_matching_overload(const std::string& tenant, Instant now);

  /// Null if the tenant is served in full.
  const Shed* find(std::string_view tenant) const;
  bool is_unloaded(std::string_view tenant) const;
  const std::map<std::string, Shed, std::less<>>& shed() const { return shed_; }
  Reading reading() const { return reading_; }
  /// The tenants that have been refused or unloaded since the last call.
  std::vector<std::string> take_newly_shed() { return std::exchange(newly_shed_, {}); }

 private:
  struct History {
    Duration pause{};
    Instant returned;
  };

  struct Unloaded {
    std::string tenant;
    std::uint64_t weight = 0;  ///< What it held then.
    Instant suspect_until;
  };

  void unload(const std::string& tenant, Cause cause, Instant now);

  const Duration failback_delay_;
  const double least_share_;
  Reading reading_;
  std::map<std::string, Shed, std::less<>> shed_;
  std::map<std::string, History> histories_;
  std::vector<std::string> newly_shed_;
  Unloaded last_unloaded_;  ///< For memory, unless a heavier one is still suspect.
  std::uint64_t used_at_last_unloading_ = 0;
  Instant settled_at_;
};

}  // namespace weir
