#include "core/edge/delivery/address_table.h"

#include "base/check.h"

namespace weir {

Address::Address(Version version, std::uint32_t route, wire::SubscriptionId id) {
  WEIR_CHECK(route < kMostRoutes);
  std::uint64_t encoded = 0, bytes = 0;
  std::uint64_t rest = zigzag(id);
  for (; rest >= 0x80 && bytes < sizeof(Version); rest >>= 7) encoded |= (rest % 0x80 | 0x80) << 8 * bytes++;
  encoded |= rest << 8 * bytes++;
  word_ = std::uint64_t{route} << kRouteShift | (bytes <= sizeof(Version) ? encoded | bytes << kSizeShift : version);
}

void AddressTable::add(Version version, Session& session, wire::SubscriptionId id, VersionPhase phase) {
  Session::Addressing& addressing = session.addressing.edit();
  if (addressing.versions++ == 0) {
    addressing.number = routes_.insert({&session, session.connection_slot, session.is_direct(), session.channel});
    addressing.route = &routes_[addressing.number];
  }
  std::atomic_ref(addresses_.occupy(version))
      .store(Address(version, addressing.number, id).with(phase), std::memory_order_relaxed);
}

void AddressTable::retire(Version version, Session& session) {
  std::atomic_ref(addresses_[version]).store({}, std::memory_order_relaxed);
  Session::Addressing& addressing = session.addressing.edit();
  if (--addressing.versions > 0) return;
  unused_routes_.push_back(addressing.number);
  addressing.route = nullptr;
}

[[gnu::noinline]] void AddressTable::read(std::span<const Version> versions, Address* out) const {
  for (const Version version : versions) *out++ = (*this)[version];
}

void AddressTable::free_unused_routes() {
  for (const std::uint32_t number : std::exchange(unused_routes_, {})) routes_.erase(number);
}

}  // namespace weir
