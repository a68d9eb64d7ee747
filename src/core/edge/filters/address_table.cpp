#include "core/edge/filters/address_table.h"

#include "base/check.h"

namespace weir {

Address::Address(FilterVersion version, std::uint32_t route, wire::SubscriptionId id) {
  WEIR_CHECK(route < kMostRoutes);
  std::uint64_t encoded = 0, bytes = 0;
  std::uint64_t rest = zigzag(id);
  for (; rest >= 0x80 && bytes < sizeof(FilterVersion); rest >>= 7) encoded |= (rest % 0x80 | 0x80) << 8 * bytes++;
  encoded |= rest << 8 * bytes++;
  word_ =
      std::uint64_t{route} << kRouteShift | (bytes <= sizeof(FilterVersion) ? encoded | bytes << kSizeShift : version);
}

void AddressTable::add(FilterVersion version, Session& session, wire::SubscriptionId id, VersionPhase phase) {
  Addressing& addressing = session.addressing.edit();
  if (addressing.versions++ == 0) {
    addressing.number = routes_.insert({&session, session.connection_slot, session.is_direct(), session.channel});
    addressing.route = &routes_[addressing.number];
    if (session.connection_slot >= clients_.size()) clients_.resize(session.connection_slot + 1);
    clients_[session.connection_slot] = {session.connection, session.account};
  }
  addresses_.occupy(version) = Address(version, addressing.number, id).with(phase);
}

void AddressTable::retire(FilterVersion version, Session& session) {
  addresses_[version] = {};
  Addressing& addressing = session.addressing.edit();
  if (--addressing.versions > 0) return;
  routes_.erase(addressing.number);
  addressing.route = nullptr;
}

[[gnu::noinline]] void AddressTable::read(std::span<const FilterVersion> versions, Address* out) const {
  for (const FilterVersion version : versions) *out++ = (*this)[version];
}

}  // namespace weir
