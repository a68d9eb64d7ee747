#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "core/flow/delivery_tracker.h"
#include "core/tenant/account.h"

namespace weir {

/// Decides how many events a stream may take from each tenant while the edges cannot keep up. The PublishQueue owns it.
/// It does no I/O. See journal/back-pressure.md.
///
/// Each tenant has a *window*: it may have only so many events that the edges have yet to deliver. All windows stand
/// for the same work, so only the heaviest tenants fill theirs.
///
/// Once most edges are late, that work is what the edge which sets the pace does for its heaviest tenant in the allowed
/// wait. Until then a lone tenant is not limited. Several have wide windows, so that an overload cannot begin with a
/// long queue for them all.
///
/// If the reports stop, the stream takes a window in each wait, and ever more, until the limits end.
class Admission {
 public:
  static constexpr std::uint64_t kUnlimited = ~std::uint64_t{0};
  /// The wait that is allowed at the edges, if another tenant's events share it and if none do. The second makes the
  /// edges' batches long, which is cheapest, and leaves the bursts of a lone feed alone.
  static constexpr Duration kWaitBesideOthers = 50ms, kWaitAlone = 300ms;

  struct Situation {
    bool do_several_publish;  ///< Whether more than one tenant of the cluster has publishers.
    /// Returns the tenant of the publisher that has the name open, or nothing if none has.
    std::function<std::optional<const Account*>(Bytes name)> account_of;
  };

  /// They will be in the log after `head`.
  void note_taken(const Account* account, std::uint64_t events, Offset head, Instant now);
  /// An entry has been saved, that long after it was appended.
  void note_saved(Duration took, Instant now);
  void on(const flow::Delivered& report, DeliveryTracker::Verdict verdict, const Situation& situation, Instant now);
  void forget_old(Instant now);

  /// How many more of the tenant's events may be taken now.
  std::uint64_t room_for(const Account* account, Instant now) const;
  /// The same for one of so many waiting publishers, each of which must get several turns in a window.
  std::uint64_t turn_for(const Account* account, std::size_t publishers, Instant now) const;
  /// When the tenant will have room if no report comes.
  Instant room_at(const Account* account, Instant now) const;

 private:
  /// No tenant has less, so each goes on showing what its events cost.
  static constexpr std::uint64_t kLeastWindow = 4;

  struct Taken {
    Offset head;
    Instant at;
    std::uint64_t before;  ///< How many of the tenant's events had been taken until then.
  };
  struct Tenant {
    std::deque<Taken> recent;
    std::uint64_t taken = 0, delivered = 0, window;
    /// How many of its events the edge has lately delivered, and how many samples of its work were for those. An edge
    /// may spend a whole period on other streams, so one report is too little to go by.
    double events = 0, samples = 0;

    std::uint64_t taken_through(Offset offset) const;
    std::uint64_t taken_before(Instant time) const;
  };

  static Duration allowed_wait(const flow::Delivered& report, const Situation& situation);
  void learn_costs(const flow::Delivered& report, const Situation& situation, Instant now);
  void set_windows(const flow::Delivered& report);
  void set_wide_windows(const flow::Delivered& report, Instant delivered_before);
  /// How many windows are taken to have been delivered since the last report ran out.
  double windows_in_silence(Instant now) const;

  std::map<const Account*, Tenant> tenants_;
  /// The least time to save an entry in this period and in the one before. Any more may be the overload's doing.
  std::array<Duration, 2> least_saving_{};
  Instant saving_measured_until_ = Instant::min();
  Instant learnt_at_;
  std::string only_tenant_;  ///< See flow::Delivered::tenant.
  Duration wait_{};          ///< How long a window lasts.
  std::uint64_t window_of_a_newcomer_ = kLeastWindow;
  Instant report_ends_at_, limited_until_ = Instant::min();
  Instant overloaded_until_ = Instant::min();  ///< A while after most edges were late, or a window was full.
};

}  // namespace weir
