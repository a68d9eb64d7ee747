#pragma once

#include "core/edge/edge.h"
#include "core/transit/stream/query_server.h"
#include "core/transit/stream/stream_sender.h"
#include "core/transit/stream/stream_writer.h"

namespace weir {

/// The logs that this broker holds a copy of, or soon may, each with its Replica. When this broker becomes a log's
/// primary, it starts the stream's writer and sender, or gives the session group to the edge. Roles owns it.
class Logs {
 public:
  struct Stream {
    Stream(LogServices& services, Network& network, MembershipWatcher& membership_watcher, Replica& replica)
        : stream_writer(services.context, network, replica),
          stream_sender(services.context, services.peers, membership_watcher, replica),
          query_server(services.context, services.peers, replica, stream_writer.entry(),
                       stream_sender.low_watermarks()) {}
    StreamWriter stream_writer;
    StreamSender stream_sender;
    QueryServer query_server;
  };
  using Found = std::map<LogId, std::unique_ptr<LocalLog>>;

  /// `found` is what the disk held.
  Logs(LogServices& services, Network& network, MembershipWatcher& membership_watcher, Edge& edge, Found found);

  /// Creates the log's Replica if there is none yet. Returns null if the cluster has no such log.
  Replica* replica(LogId log);
  const std::map<LogId, std::unique_ptr<Replica>>& replicas() const { return replicas_; }
  /// Whether every log that was found on the disk is among replicas().
  bool has_replicas_for_all_found() const { return found_.empty(); }
  /// The streams that this broker leads.
  std::map<LogId, Stream>& streams() { return streams_; }
  MarkWriter::Offsets saved_offsets_of_led() const;
  void give_to_keepers(const MarkWriter::Offsets& marks);
  void work();

 private:
  void create_own_replicas();
  void ask_holders(LogId log);
  void keep_warm_backups();
  void on_leading(LogId log, bool leading);
  void start_or_stop_serving(LogId log, bool leading);

  LogServices& services_;
  Network& network_;
  MembershipWatcher& membership_watcher_;
  Edge& edge_;
  Found found_;
  std::map<LogId, std::unique_ptr<Replica>> replicas_;
  std::map<LogId, Stream> streams_;
  std::uint32_t logs_considered_ = 0;
};

}  // namespace weir
