#pragma once

#include <set>

#include "core/transit/stream/publisher_channels.h"

namespace weir {

/// Keeps a stream's standbys informed, checks that the holders of their names are alive, and releases them when a name
/// is free. The StreamWriter owns it.
class StandbyService {
 public:
  StandbyService(Context& context, LogId stream, const PublisherTable& publisher_table, PublisherChannels& channels)
      : context_(context), stream_(stream), publisher_table_(publisher_table), channels_(channels) {}

  /// Whether a standby must wait for the name.
  bool is_held(std::string_view name) const;
  void stand_by(ChannelKey key, const wire::Open& open, Bytes entitlement);
  /// Any frame shows that the connection's process is alive. A probe, or its answer, may be waiting behind other data.
  void note_frame(ConnectionId connection) {
    if (!standbys_.waiting().empty()) heard_from_.insert(connection);
  }
  void work();

 private:
  void probe_holder(std::string_view name);
  void tell_standby(ChannelKey key, std::string_view name, std::optional<Bytes> entitlement = {});

  Context& context_;
  const LogId stream_;
  const PublisherTable& publisher_table_;
  PublisherChannels& channels_;
  Standbys& standbys_ = channels_.standbys();
  std::set<ConnectionId> heard_from_;  ///< Since the last round of probes.
};

}  // namespace weir
