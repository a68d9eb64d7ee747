#pragma once

#include <boost/intrusive/list.hpp>

#include "base/time.h"

namespace weir::client {

/// Limits the TLS handshakes that one thread has under way. Thousands of clients may lose their broker together. If all
/// dialled at once, each handshake would wait for the others' cryptography until it timed out, and then begin again.
/// The Reactor owns it. It has no clock.
template <class Owner>
class DialQueue {
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  static constexpr std::size_t kMostUnderWay = 32;
  /// A handshake that takes longer is waiting for its broker, which may be dead or far away, and stops counting.
  static constexpr Duration kCountsFor = 20ms;

  /// One connection's place. Destroying it gives the place up.
  class Ticket : public Hook {
   public:
    bool is_waiting() const { return this->is_linked() && admitted_at_ == kNever; }
    /// Call it when the handshake is over.
    void finish() { this->unlink(); }

   private:
    friend DialQueue;
    Owner* owner_ = nullptr;
    Instant admitted_at_ = kNever;
  };

  /// The ticket is admitted at once if there is room. A client that is following a redirect `goes_first`, so that those
  /// who have begun get finished.
  void add(Ticket& ticket, Owner& owner, bool goes_first, Instant now) {
    ticket.owner_ = &owner;
    if (!has_waiting() && has_room(now)) return start(ticket, now);
    (goes_first ? first_ : later_).push_back(ticket);
  }

  /// Admits a waiting ticket if there is room, and returns its owner.
  Owner* admit(Instant now) {
    if (!has_waiting() || !has_room(now)) return nullptr;
    Ticket& ticket = (first_.empty() ? later_ : first_).front();
    ticket.unlink();
    start(ticket, now);
    return ticket.owner_;
  }

  /// When admit() will next succeed, at the latest.
  Instant due() const {
    if (!has_waiting()) return kNever;
    return under_way_.size() < kMostUnderWay ? Instant() : under_way_.front().admitted_at_ + kCountsFor;
  }

 private:
  using List = boost::intrusive::list<Ticket, boost::intrusive::constant_time_size<false>>;

  bool has_waiting() const { return !first_.empty() || !later_.empty(); }
  bool has_room(Instant now) {
    while (!under_way_.empty() && now >= under_way_.front().admitted_at_ + kCountsFor) under_way_.pop_front();
    return under_way_.size() < kMostUnderWay;
  }
  void start(Ticket& ticket, Instant now) {
    ticket.admitted_at_ = now;
    under_way_.push_back(ticket);
  }

  List first_, later_, under_way_;
};

}  // namespace weir::client
