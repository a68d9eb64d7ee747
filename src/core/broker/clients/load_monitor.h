#pragma once

#include "core/broker/clients/connection_table.h"

namespace weir {

/// Carries out load shedding. It gives the LoadShedder readings of the broker's memory and of each tenant's share, and
/// closes the connections of the tenants that the LoadShedder decides to unload. The FrontEnd owns it.
class LoadMonitor {
 public:
  /// What it needs to know of the edge and the logs.
  class Load {
   public:
    virtual ~Load() = default;
    /// The estimated size of all the filters that have been compiled here since the start. It never falls.
    virtual std::uint64_t bytes_loaded() const = 0;
    /// Memory that is in use, but that shedding a tenant would not free.
    virtual std::uint64_t unsheddable_bytes() const = 0;
    /// The same, of the records of sessions that are not open here. It goes through all the records.
    virtual std::uint64_t unused_record_bytes() const = 0;
    /// Adds roughly how many bytes each tenant's sessions hold here.
    virtual void weigh_sessions(LoadShedder::Weights& weights) const = 0;
    virtual bool has_sessions(ConnectionId connection) const = 0;
  };

  LoadMonitor(Context& context, ConnectionTable& connections, const Load& load)
      : context_(context), connections_(connections), load_(load) {}

  /// Call it in every turn.
  void work();

 private:
  void close_sessions_in_quarantine();
  bool is_reading_due() const;
  void read_memory();
  LoadShedder::Weights weigh_tenants() const;
  void close_connections_of(const std::string& tenant, const LoadShedder::Shed& shed);

  Context& context_;
  ConnectionTable& connections_;
  const Load& load_;
  std::uint64_t bytes_loaded_at_reading_ = 0;
};

}  // namespace weir
