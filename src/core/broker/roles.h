#pragma once

#include "core/broker/binding_audit.h"
#include "core/broker/clients/rank_issuer.h"
#include "core/broker/front_end.h"
#include "core/broker/group_balancer.h"
#include "core/broker/health_check.h"
#include "core/broker/listing_watcher.h"
#include "core/broker/name_collector.h"
#include "core/broker/offset_queries.h"
#include "core/broker/usage_aggregator.h"
#include "core/cluster/site_survey.h"
#include "core/directory/guard.h"
#include "core/transit/relay/relay.h"

namespace weir {

/// Everything that a broker does once it knows the membership, and the routing of peers' messages to it. The Broker
/// owns it. Reports and operators' commands read its members directly.
struct Roles {
  Roles(LogServices& services, Network& network, directory::Guard& directory, MembershipWatcher& membership_watcher,
        Logs::Found found, FrontEnd::Ask ask, InspectDirectory inspect_directory, CheckGateway check_gateway);

  void on_peer_frame(Link from, Bytes frame);
  /// The work of streams, logs and relays. It comes first in a turn, since the events of other brokers wait for it.
  void work_in_transit();
  /// All other work.
  void work();

  LogServices& services;
  directory::Guard& directory;
  FlowTable flows;
  std::map<std::uint32_t, Relay> relays;  ///< By tier.
  Edge edge;
  Logs logs;
  FrontEnd front_end;
  HealthCheck health_check;
  BindingAudit binding_audit;
  ListingWatcher listing_watcher;
  SiteSurvey site_survey;
  GroupBalancer group_balancer;
  NameCollector name_collector{services.context, directory, logs};
  OffsetQueries offset_queries{flows, edge};
  UsageAggregator usage_aggregator{services.context, services.peers, services.placements};
  RankIssuer rank_issuer{directory, services.context.cluster.membership[services.context.cluster.self].name,
                         services.context.clock.now};

 private:
  void on_mark(Link from, const replication::KeptMark& mark);
  void attach(Link from, const flow::Attach& attach);
  void attach(Link from, const flow::RelayReplay& relay_replay);
  template <class Message>
  void pass_to_parent(Link from, const Message& message);
};

}  // namespace weir
