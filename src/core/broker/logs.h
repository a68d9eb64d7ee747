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
                       stream_sender.low_watermarks()) {
      stream_sender.on_delivered = std::bind_front(&StreamWriter::on_delivered, &stream_writer);
    }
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
  /// Whether Restores::timeline() now shows any restore that this broker's folder was a part of. That is so once a log
  /// here runs with its seal intact, since it has then either saved its break or had no need of one.
  /// A broker that began with no logs learns nothing from a group that it has founded. It needs a stream, or the word
  /// of a peer that is sure.
  bool check_for_restore();
  bool began_with_none() const { return began_with_none_; }
  /// Transit calls the first, and the shard the second.
  void work_on_streams();
  void work_on_groups();

 private:
  bool is_stream(LogId log) const { return services_.context.cluster.membership.is_stream(log); }
  void create_own_replicas();
  void drop_finished_replicas();
  void ask_holders(LogId log);
  void prepare_to_lead(SessionTable& table);
  void keep_warm_backups();
  void on_leading(LogId log, bool leading);
  void start_or_stop_serving(LogId log, bool leading);

  LogServices& services_;
  Network& network_;
  MembershipWatcher& membership_watcher_;
  Edge& edge_;
  Found found_;
  const bool began_with_none_ = found_.empty();
  std::map<LogId, std::unique_ptr<Replica>> replicas_;
  std::map<LogId, Stream> streams_;
  std::uint32_t logs_considered_ = 0;
};

}  // namespace weir
