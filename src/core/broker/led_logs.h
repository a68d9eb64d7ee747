#pragma once

#include "core/broker/clients/load_monitor.h"
#include "core/broker/clients/name_resolver.h"
#include "core/broker/logs.h"

namespace weir {

/// Presents the streams and session groups that this broker leads to the parts of the FrontEnd, which owns it. It has
/// no state of its own. The interfaces that it implements describe its methods.
class LedLogs final : public NameResolver::Logs, public NameLimits::Counts, public LoadMonitor::Load {
 public:
  LedLogs(const LogServices& services, weir::Logs& logs, Edge& edge)
      : context_(services.context),
        journal_(services.journal),
        detector_(services.peers.detector()),
        replicas_(logs.replicas()),
        streams_(logs.streams()),
        edge_(edge) {}

  // NameResolver::Logs
  bool show_receipt(LogId stream, Bytes receipt) override;
  std::uint64_t break_that_kept_names(LogId log) const override;
  bool leads(LogId log) const override;
  bool is_accepting(LogId log) const override;
  bool is_taking_over(LogId log) const override;
  bool is_down(BrokerId broker) const override {
    return detector_.is_down(broker) || detector_.is_about_to_time_out(broker);
  }
  bool knows(LogId log, std::string_view name) const override;
  bool is_deleted(LogId stream, std::string_view name) const override;
  NameHolder holder_of(LogId group, std::string_view name) const override;
  LogId find(wire::Role role, std::string_view name) const override;
  std::vector<LogId> session_groups() const override;
  bool takes_new_session(LogId group) const override;
  void open(LogId log, ChannelKey key, const wire::Open& open, Account* account,
            NameResolver::Binding binding) override;
  void release_if_unused(LogId group, const std::string& name, std::uint64_t binding_revision) override;

  // NameLimits::Counts
  std::size_t sessions() const override;
  std::size_t publishers_in(LogId stream) const override;
  std::size_t publishers_of(const Account& account) const override;
  Error check_quota(const Account& account, const Resource& resource) override;
  std::uint64_t fingerprint(std::uint64_t seed) const override;
  void recount_sessions() override;

  // LoadMonitor::Load
  std::uint64_t bytes_loaded() const override;
  std::uint64_t unsheddable_bytes() const override;
  std::uint64_t unused_record_bytes() const override;
  void weigh_sessions(LoadShedder::Weights& weights) const override;
  bool has_sessions(ConnectionId connection) const override;

 private:
  const LogHistory& history_of(LogId log) const { return replicas_.at(log)->state_machine().history(); }

  const Context& context_;
  const Journal& journal_;
  const FailureDetector& detector_;
  const std::map<LogId, std::unique_ptr<Replica>>& replicas_;
  std::map<LogId, weir::Logs::Stream>& streams_;
  Edge& edge_;
};

}  // namespace weir
