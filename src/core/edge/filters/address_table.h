#pragma once

#include "base/slots.h"
#include "core/edge/sessions/session.h"

namespace weir {

/// The stages of a version's life, in order. A stored filter skips `entering`, and any stage may lead to `retired`.
enum class VersionPhase : std::uint8_t {
  waiting =
      1,     ///< It is in the summary, so that its events start to arrive. If it is indexed, its matches are ignored.
  entering,  ///< An open change batch adds it. It is in force once the batch is acknowledged.
  steady,    ///< It is in force.
  leaving,   ///< An open change batch replaces it. It is in force until the batch is acknowledged.
  retired = 0,  ///< It matches nothing. It is waiting to be cleared from the index and the summary, or has been.
};

/// Where a version's matches go: its phase, its session's Route and its subscription's id, in one word.
class Address {
 public:
  Address() = default;
  Address(FilterVersion version, std::uint32_t route, wire::SubscriptionId id);

  VersionPhase phase() const { return static_cast<VersionPhase>(word_ >> kPhaseShift); }
  bool may_match() const { return phase() >= VersionPhase::entering; }
  Address with(VersionPhase phase) const {
    return std::bit_cast<Address>(word_ % (std::uint64_t{1} << kPhaseShift) | std::uint64_t(phase) << kPhaseShift);
  }
  /// A slice marks its copy if the session is holding its events, or is diverted.
  Address marked_as_held() const { return std::bit_cast<Address>(word_ | std::uint64_t{1} << kHeldShift); }
  bool is_held() const { return (word_ >> kHeldShift) % 2; }
  /// Whether it is steady and not held, and has its id.
  bool is_plain() const {
    return (word_ >> kSizeShift) - (std::uint64_t(VersionPhase::steady) << (kPhaseShift - kSizeShift)) - 1 <
           sizeof(FilterVersion);
  }
  std::uint32_t route() const { return (word_ >> kRouteShift) % kMostRoutes; }

  /// The id as it is in a frame. If that takes over four bytes, the size is zero, and version() may be called instead.
  std::uint32_t encoded_id() const { return static_cast<std::uint32_t>(word_); }
  std::uint64_t encoded_id_bytes() const { return (word_ >> kSizeShift) % 8; }
  FilterVersion version() const { return static_cast<FilterVersion>(word_); }
  /// Its encoded size must not be zero.
  wire::SubscriptionId id() const {
    return unzigzag(Reader(Bytes(reinterpret_cast<const char*>(&word_), sizeof word_)).varint());
  }

 private:
  static constexpr unsigned kRouteShift = 32, kSizeShift = 57, kHeldShift = 60, kPhaseShift = 61;
  static constexpr std::uint32_t kMostRoutes = 1 << (kSizeShift - kRouteShift);

  std::uint64_t word_ = 0;
};

/// The Address of every version, and the Route of every session that has one. Each match reads one of both, so they
/// are kept apart from all else that is known of versions and sessions. The FilterTable owns it.
class AddressTable {
 public:
  /// A connection on which some session has a Route.
  struct Client {
    ClientConnection* connection;
    Account* account;
  };

  /// The first route is that of the versions that are retired.
  AddressTable() { routes_.insert({}); }

  void add(FilterVersion version, Session& session, wire::SubscriptionId id, VersionPhase phase);
  void retire(FilterVersion version, Session& session);
  void erase(FilterVersion version) { addresses_.vacate(version); }
  void set_phase(FilterVersion version, VersionPhase phase) { addresses_[version] = addresses_[version].with(phase); }
  std::size_t spare_bytes() const { return addresses_.spare_bytes() + routes_.spare_bytes(); }

  Address operator[](FilterVersion version) const { return addresses_[version]; }
  void read(std::span<const FilterVersion> versions, Address* out) const;
  const Route& route_of(Address address) const { return routes_[address.route()]; }
  /// Above every slot that a Route has.
  std::size_t connection_slots() const { return clients_.size(); }
  /// The slot must be that of an active session's Route.
  Client client_in(std::uint32_t slot) const { return clients_[slot]; }
  const void* place_of(FilterVersion version) const { return &addresses_[version]; }

 private:
  SparseArray<Address> addresses_;
  Slots<Route> routes_;
  std::vector<Client> clients_;
};

}  // namespace weir
