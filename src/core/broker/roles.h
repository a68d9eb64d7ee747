#pragma once

#include <boost/json/fwd.hpp>

#include "core/broker/binding_audit.h"
#include "core/broker/break_announcer.h"
#include "core/broker/clients/rank_issuer.h"
#include "core/broker/front_end.h"
#include "core/broker/group_balancer.h"
#include "core/broker/health_check.h"
#include "core/broker/listing_watcher.h"
#include "core/broker/mailbox.h"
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

  /// In a turn of transit, what is for the shard goes to the mailbox.
  void on_peer_frame(Link from, Bytes frame);
  /// The work of streams and relays. It comes first in a whole turn, since the events of other brokers wait for it.
  void work_in_transit();
  /// The shard's work: first that of the session groups' logs, and then all the rest.
  void work_on_groups();
  void work();

  Mailbox mailbox;
  LogServices& services;
  directory::Guard& directory;
  FlowTable flows;  ///< The shard's.
  FlowTable relay_flows{services.context, services.peers, services.placements, {}, /*last_flow=*/1};
  std::map<std::uint32_t, Relay> relays;  ///< By tier.
  Edge edge;
  Logs logs;
  FrontEnd front_end;
  HealthCheck health_check;
  BreakAnnouncer break_announcer;
  BindingAudit binding_audit;
  ListingWatcher listing_watcher;
  SiteSurvey site_survey;
  GroupBalancer group_balancer;
  NameCollector name_collector{services.context, directory, logs};
  OffsetQueries offset_queries{flows, edge};
  /// See BrokerOptions.
  std::function<void(const boost::json::object&, std::function<void(std::string)>)> back_up;
  UsageAggregator usage_aggregator{services.context, services.peers, services.placements};
  RankIssuer rank_issuer{directory, services.context.cluster.membership[services.context.cluster.self].name,
                         services.context.clock.now};

 private:
  /// The first whole turn after those of two threads must not overtake what they have left.
  bool must_post() const { return services.context.turn == Turn::transit || !mailbox.empty(); }
  void on_batch(Link from, flow::Batch batch);
  void on_frame_for_shard(Link from, Bytes frame);
  template <class Message>
  void pass_to_replica(Link from, const Message& message);
  void on_mark(Link from, const replication::KeptMark& mark);
  void attach(Link from, const flow::Attach& attach);
  void attach(Link from, const flow::RelayReplay& relay_replay);
  template <class Message>
  void pass_to_parent(Link from, const Message& message);
};

}  // namespace weir
