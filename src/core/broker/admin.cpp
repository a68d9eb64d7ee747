#include "core/broker/admin.h"

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "base/text.h"
#include "core/broker/explain.h"
#include "core/broker/order_condition.h"
#include "core/broker/publisher_listing.h"
#include "core/broker/report.h"
#include "core/broker/session_listing.h"
#include "core/broker/tenant_admin.h"
#include "matching/filter/event.h"
#include "ports/name_keys.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

namespace json = boost::json;
using Reply = std::function<void(std::string)>;

/// For the tenants that may not administer.
constexpr std::uint64_t kQuestionsPerSecond = 50;
constexpr int kPercentOfTimeForEach = 2, kPercentOfTimeForAll = 5;
constexpr std::size_t kLongestFromATenant = 9 << 10;  ///< An event of 4 KiB in hexadecimal, and the rest.

std::string outcome(const Error& error) {
  if (error.code == Code::ok) return "{}";
  return json::serialize(
      json::object{{"error", json::object{{"code", name_of(error.code)}, {"message", error.message}}}});
}

std::string text(const json::object& request, std::string_view field) {
  const json::value* value = request.if_contains(field);
  return value && value->is_string() ? std::string(value->get_string()) : "";
}

std::uint64_t number(const json::object& request, std::string_view field) {
  json::error_code ignored;
  const json::value* value = request.if_contains(field);
  return value ? value->to_number<std::uint64_t>(ignored) : 0;
}

json::object describe(const ClusterView& cluster, bool is_for_outside) {
  const Membership& membership = cluster.membership;
  json::array members;
  json::array former_machines;
  for (const Member& member : membership.members) {
    for (const std::string& address : member.former_addresses)
      if (std::ranges::count(member.stopped_addresses, address) == 0)
        former_machines.push_back({{"name", member.name}, {"peer", address}});
    if (member.has_former_machine_here)
      former_machines.push_back({{"name", member.name}, {"peer", member.peer_address}});
    members.push_back({{"name", member.name},
                       {"site", member.site},
                       {"site_name", membership.name_of_site(member.site)},
                       {"client", address_for_client(member, is_for_outside)},
                       {"http", member.http_address},
                       {"draining", member.draining},
                       {"retired", member.retired},
                       {"asks_for_two_sites", member.asks_for_two_sites},
                       {"stopped", member.is_stopped}});
  }
  json::array log_names;
  for (std::uint32_t log = 0; log < membership.log_count(); ++log)
    log_names.emplace_back(membership.name_of(LogId{log}));
  return {{"revision", cluster.membership_revision},
          {"logs", membership.log_count()},
          {"names_lost", membership.has_lost_names() || membership.has_lost_publishers},
          {"copies", cluster.layout.keeps_copies_in_two_sites() ? "two-sites" : "one-site"},
          {"log_names", std::move(log_names)},
          {"members", std::move(members)},
          {"former_machines", std::move(former_machines)}};
}

Moment moment_of(const Roles& roles) {
  const Context& context = roles.services.context;
  return {roles.services.peers.incarnation(), context.read_boot_clock ? context.read_boot_clock() : context.clock.now};
}

Error check_still_holds(const json::object& order, const Roles& roles) {
  const Error expired = check_moment(order, moment_of(roles));
  return expired.code == Code::ok ? check_sender(order, roles.services.context.tenants.accounts) : expired;
}

void set_state(Member& member, std::string_view state) {
  if (state == "stopped") {
    member.is_stopped = member.retired;
    member.stopped_addresses = member.former_addresses;
    member.has_former_machine_here = false;
    return;
  }
  member.draining = state != "active";
  member.retired = state == "retired" || (member.retired && state == "draining");
  member.is_stopped &= member.retired;
  member.has_handed_on &= member.retired;
}

void drain(const json::object& request, const Roles& roles, MembershipWatcher& membership_watcher, Reply reply) {
  const std::string state = text(request, "state");
  if (state != "draining" && state != "active" && state != "retired" && state != "stopped")
    return reply(outcome({Code::invalid_request, "state must be draining, active, retired or stopped"}));
  const auto update = [=, &roles, &membership_watcher](const directory::Guard::Revisions& deletions, bool is_whole) {
    // A key's revision is above every rank that it lists.
    Directory::Revision newest = 0;
    for (const auto& [key, revision] : deletions) newest = std::max(newest, revision);
    const auto change = [=, &roles](Member& member) {
      if (is_whole && !member.retired) {
        member.deleted_ranks_below = std::max(member.deleted_ranks_below, newest);
        member.has_handed_on = true;
      }
      set_state(member, state);
      const Error outdated =
          check_revision(request, roles.services.context.cluster.membership_revision, "the membership");
      return outdated.code == Code::ok ? check_still_holds(request, roles) : outdated;
    };
    membership_watcher.update(text(request, "broker"), change, [reply](const Error& error) { reply(outcome(error)); });
  };
  if (state == "retired") return roles.directory.list_unchecked(std::string(kDeletedRankKeys), update);
  update({}, /*is_whole=*/false);
}

void clear_names_lost(const json::object& request, const Roles& roles, MembershipWatcher& membership_watcher,
                      Reply reply) {
  Error outdated = check_revision(request, roles.services.context.cluster.membership_revision, "the membership");
  if (outdated.code == Code::ok) outdated = check_still_holds(request, roles);
  if (outdated.code != Code::ok) return reply(outcome(outdated));
  const auto done = [reply = std::move(reply)](bool is_set) {
    reply(outcome(is_set ? Error{} : Error{Code::unavailable, "etcd did not take the change"}));
  };
  const KnownWrite& newest = roles.services.peers.gossip().known_write();
  membership_watcher.clear_lost_names(directory::revision_of(newest.generation, newest.write.revision), done);
}

/// Reads the placement of the log that the request names afresh, and then calls `then`, or replies with an error.
void with_placement(const json::object& request, Roles& roles, Reply reply,
                    std::function<void(LogId, const Placement&)> then) {
  const Membership& membership = roles.services.context.cluster.membership;
  std::uint32_t log = 0;
  while (log < membership.log_count() && membership.name_of(LogId{log}) != text(request, "log")) ++log;
  if (log == membership.log_count())
    return reply(outcome({Code::invalid_request, "there is no log named " + text(request, "log")}));
  roles.services.placements.read(LogId{log}, [=, &roles](bool reached) {
    if (!reached) return reply(outcome({Code::unavailable, roles.services.directory.why_unreached()}));
    then(LogId{log}, roles.services.placements.of(LogId{log}));
  });
}

void placement(const json::object& request, Roles& roles, Reply reply) {
  with_placement(request, roles, reply, [reply, &roles](LogId log, const Placement& present) {
    const ClusterView& cluster = roles.services.context.cluster;
    json::array holders;
    for (const BrokerId holder : {present.primary, present.backup})
      if (holder != kNoBroker) holders.emplace_back(cluster.name_of(holder));
    const bool has_home = !cluster.membership.is_stream(log);
    reply(json::serialize(json::object{{"revision", present.revision},
                                       {"order", present.recovery.order},
                                       {"moment", moment_of(roles).to_json()},
                                       {"holders", std::move(holders)},
                                       {"home", has_home ? cluster.name_of(cluster.layout.home_of(log)) : ""}}));
  });
}

void recover(const json::object& request, Roles& roles, Reply reply) {
  const bool empty = request.contains("empty") && request.at("empty") == true;
  const bool voids_filters = request.contains("void_filters") && request.at("void_filters") == true;
  with_placement(request, roles, reply, [=, &roles](LogId log, const Placement& present) {
    Error outdated = check_revision(request, present.revision, "the log's placement");
    if (outdated.code == Code::ok) outdated = check_still_holds(request, roles);
    if (outdated.code != Code::ok) return reply(outcome(outdated));
    const std::uint64_t id = number(request, "order");
    roles.logs.replica(log)->recover({.id = id != 0 ? id : roles.services.context.random() | 1,
                                      .revision = present.revision,
                                      .empty = empty,
                                      .check_expiry = [request, &roles] { return check_still_holds(request, roles); },
                                      .done = [reply](const Error& error) { reply(outcome(error)); },
                                      .voids_filters = voids_filters});
  });
}

/// Makes sure that the placement no longer has the "revision" for which an order to recover the log was given, so that
/// no copy of that order can be recorded from now on. The reply says which order has been.
void settle(const json::object& request, Roles& roles, Reply reply) {
  with_placement(request, roles, reply, [=, &roles](LogId log, const Placement& present) {
    const Error changed = check_revision(request, present.revision, "the log's placement");
    if (changed.code == Code::conflict) return reply(json::serialize(json::object{{"order", present.recovery.order}}));
    if (changed.code != Code::ok) return reply(outcome(changed));
    const Placement same = with_recovery(present, present.recovery, roles.services.peers.gossip().known_write());
    const auto on_answer = [=, &roles](const Directory::Answer& answer) {
      if (!answer.reached) return reply(outcome({Code::unavailable, roles.services.directory.why_unreached()}));
      if (decode_directory_value<Placement>(answer.value.bytes)) return settle(request, roles, reply);
      reply(outcome({Code::unavailable, "this broker cannot read the placement that etcd holds"}));
    };
    const std::string key = Placements::key_of(roles.services.context.cluster.membership, log);
    roles.directory.swap(key, present.revision, encode_directory_value(same), on_answer);
  });
}

void add_widened_groups(json::object& answer, const Roles& roles) {
  const Membership& membership = roles.services.context.cluster.membership;
  answer["group_count"] = membership.log_count() - membership.shape.streams;
  json::array& groups = answer["groups"].emplace_array();
  for (const LogId group : roles.edge.widening_points().finished_groups()) groups.emplace_back(raw(group));
}

void tenants(const json::object& request, Roles& roles, Reply reply) {
  if (!roles.front_end.tenants())
    return reply(outcome({Code::invalid_request, "a cluster without security has no tenants"}));
  // If etcd loses the record, it is put back from the brokers' disks. So a change is confirmed only once it is there.
  const bool is_confirmation = request.contains("flushed") && request.at("flushed") == true;
  const auto finish = [&roles, is_confirmation, reply](Result<json::object> answer) {
    if (!answer) return reply(outcome(answer.error()));
    if (const json::value* widened = answer->if_contains("widened"); widened && *widened == true)
      add_widened_groups(*answer, roles);
    if (!is_confirmation) return reply(json::serialize(*answer));
    // The caller may have read the membership before this broker had listed its predecessor there.
    if (!roles.directory.lifetime().is_recorded_as_holder())
      return reply(outcome({Code::unavailable, "this broker is still starting"}));
    const ClusterView& cluster = roles.services.context.cluster;
    if (const Member& self = cluster.membership[cluster.self]; self.has_former_machine_here)
      (*answer)["former_machine"] = self.peer_address;
    const Duration wait = roles.directory.lifetime().twins_lease_ends - roles.services.context.clock.now;
    if (wait > Duration::zero()) (*answer)["in_force_after_ms"] = wait / 1ms + 1;
    roles.directory.await_flush([reply, written = json::serialize(*answer)](bool is_flushed) {
      reply(is_flushed ? written : outcome({Code::unavailable, "this broker's disk has not saved the record yet"}));
    });
  };
  const Tenancy& tenancy = roles.services.context.tenants;
  const auto administer = [request, finish, &roles, &tenancy](const Offsets& offsets, const Offsets& trimmed) {
    administer_tenants(
        request, *roles.front_end.tenants(), tenancy, [&roles] { return moment_of(roles); },
        roles.services.context.read_time_of_day(), offsets, trimmed, finish);
  };
  if (needs_offsets(request, tenancy.accounts)) return roles.offset_queries.ask(administer);
  administer({}, {});
}

/// Reports on the rebuilding of etcd. If "replace" names the current generation of etcd's contents, it also starts to
/// rebuild that.
std::string rebuild(const json::object& request, Roles& roles) {
  directory::Guard& directory = roles.directory;
  if (directory.awaits_founding()) return outcome({Code::invalid_request, directory.trouble()});
  bool is_refused = false;
  if (request.contains("replace") && number(request, "replace") == directory.generation()) {
    std::set<std::string> without;
    if (const json::value* names = request.if_contains("without"); names && names->is_array())
      for (const json::value& name : names->get_array())
        if (name.is_string()) without.emplace(name.get_string());
    is_refused = !directory.order_rebuild(std::move(without));
  }
  json::object state = describe(roles.services.context.cluster, /*is_for_outside=*/false);
  state["generation"] = directory.generation();
  state["rebuilding"] = directory.rebuild() != nullptr;
  state["trouble"] = is_refused ? "this broker has not saved the membership yet, so ask another" : directory.trouble();
  return json::serialize(state);
}

Result<json::object> explain(const Caller& caller, const json::object& request, Roles& roles) {
  const std::string hex = text(request, "event"), session = text(request, "session");
  if (hex.size() % 2 || hex.find_first_not_of("0123456789ABCDEFabcdef") != hex.npos)
    return Error{Code::invalid_request, "the event must be in hexadecimal"};
  const std::string bytes = boost::algorithm::unhex(hex);
  if (Error error = validate_event(bytes); error.code != Code::ok) return error;
  const EventView event(bytes);
  if (!caller.may_administer()) {
    if (!request.contains("own")) return Error{Code::forbidden, "that takes the right to administer"};
    const ExplainQuery query{.event = event, .first_selector = number(request, "first_selector"), .is_by_tenant = true};
    return explain_at_edge(roles, query, caller.session_name(session));
  }
  if (!request.contains("stream")) return locate(roles, event, session, text(request, "publisher"));
  if (number(request, "stream") >= roles.services.context.cluster.membership.shape.streams)
    return Error{Code::invalid_request, "there is no such stream"};
  const ExplainQuery query{event, flow::Stream(number(request, "stream")),
                           Summary::EntryId(number(request, "first_entry")), number(request, "first_selector")};
  if (!request.contains("flow")) return explain_at_edge(roles, query, session);
  return explain_at_parent(roles, query, text(request, "child"), number(request, "flow"));
}

/// As much of the membership as a tenant needs to ask every broker about its sessions.
json::object list_brokers(const Membership& membership, bool is_for_outside) {
  json::array members;
  for (const Member& member : membership.members)
    if (!member.retired)
      members.push_back({{"name", member.name},
                         {"site", member.site},
                         {"site_name", membership.name_of_site(member.site)},
                         {"client", address_for_client(member, is_for_outside)}});
  return {{"members", std::move(members)}, {"logs", membership.log_count()}};
}

std::string publishers(const Caller& caller, const json::object& request, Roles& roles) {
  const std::string asked = text(request, "tenant"), tenant = caller.may_monitor() ? asked : caller.account->name;
  if (!asked.empty() && asked != tenant) return outcome({Code::forbidden, "that takes the right to monitor"});
  return json::serialize(list_publishers(roles.services.context, roles.logs, tenant, text(request, "after")));
}

/// A name's revision is its claim, which changes whenever another process takes it.
std::string publisher(const Caller& caller, const json::object& request, Roles& roles) {
  const auto found = find_publisher(roles.services.context, roles.logs, caller, text(request, "name"));
  json::object answer = show_publisher(roles.services.context, roles.logs, found);
  if (found) answer.insert({{"revision", found->record().holder().claim()}, {"moment", moment_of(roles).to_json()}});
  return json::serialize(answer);
}

void delete_publisher(const Caller& caller, const json::object& order, Roles& roles, Reply reply) {
  const auto found = find_publisher(roles.services.context, roles.logs, caller, text(order, "name"));
  if (!found) return reply(outcome({Code::conflict, "the name has just moved or gone"}));
  Error outdated = check_revision(order, found->record().holder().claim(), "the name");
  if (outdated.code == Code::ok) outdated = check_moment(order, moment_of(roles));
  if (outdated.code != Code::ok) return reply(outcome(outdated));
  if (!found->writer.can_erase(found->name))
    return reply(outcome({Code::unavailable, "its stream takes no entries just now; weir status may tell why"}));
  found->writer.erase(found->name, [reply = std::move(reply)] { reply(outcome({})); });
}

std::string sessions(const Caller& caller, const json::object& request, Roles& roles) {
  json::object page;
  if (text(request, "op") == "session") {
    const json::value* first = request.if_contains("first");
    page = list_subscriptions(roles.edge, caller.session_name(text(request, "session")),
                              first && first->is_int64() ? first->get_int64() : INT64_MIN);
  } else {
    const std::string asked = text(request, "tenant"), tenant = caller.may_monitor() ? asked : caller.account->name;
    if (!asked.empty() && asked != tenant) return outcome({Code::forbidden, "that takes the right to monitor"});
    page = list_sessions(roles.edge, tenant.empty() ? "" : tenant + '/', text(request, "after"), caller.scope);
  }
  const Membership& membership = roles.services.context.cluster.membership;
  page["group_count"] = membership.log_count() - membership.shape.streams;
  return json::serialize(page);
}

Error check_right(const Caller& caller, const json::object& request) {
  const std::string op = text(request, "op");
  if (caller.may_administer() || op == "brokers" || (op == "sessions" && caller.may_monitor())) return {};
  if (op == "publishers")
    return caller.may_monitor() || caller.rights().publish ? Error{}
                                                           : Error{Code::forbidden, "that takes the right to publish"};
  if (op == "publisher" || op == "delete_publisher")
    return caller.rights().publish ? Error{} : Error{Code::forbidden, "that takes the right to publish"};
  if ((op == "session" || op == "explain") && !caller.scope.allows(text(request, "session"))) return kOutOfScope;
  // These confine themselves to the caller's own sessions.
  if (op == "sessions" || op == "session" || op == "explain")
    return caller.rights().subscribe ? Error{} : Error{Code::forbidden, "that takes the right to subscribe"};
  if ((op != "report" && op != "membership") || request.contains("before_order"))
    return {Code::forbidden, "that takes the right to administer"};
  return caller.may_monitor() ? Error{} : Error{Code::forbidden, "that takes the right to administer or to monitor"};
}

bool is_order(const json::object& request) {
  const std::string op = text(request, "op"), action = text(request, "action");
  if (op == "backup") return action == "begin";
  if (op == "tenant") return action != "list" && action != "refresh" && !request.contains("dry_run");
  return op == "drain" || op == "recover" || op == "settle" || op == "clear_names_lost" || op == "delete_publisher" ||
         (op == "rebuild" && request.contains("replace"));
}

/// If etcd loses a value, it is put back from the brokers' disks, so success is reported only once ours has it. If ours
/// hangs, the others have had seconds to store it, and the order may be the very one that drains this broker.
Reply once_flushed(directory::Guard& directory, Reply reply) {
  return [&directory, reply = std::move(reply)](std::string answer) {
    if (answer.starts_with(R"({"error")")) return reply(std::move(answer));
    directory.await_flush([reply, answer = std::move(answer)](bool) { reply(answer); });
  };
}

void back_up(const json::object& request, Roles& roles, Reply reply) {
  if (!roles.back_up) return reply(outcome({Code::invalid_request, "this broker has no files"}));
  roles.back_up(request, std::move(reply));
}

void obey(const json::object& order, Roles& roles, MembershipWatcher& membership_watcher, Reply reply) {
  const std::string op = text(order, "op"), action = text(order, "action");
  // These two may lock their sender out, which then could not be answered. It has every broker confirm them afterwards.
  if (op == "tenant" && (action == "set" || action == "revoke")) return tenants(order, roles, std::move(reply));
  if (op == "tenant") return tenants(order, roles, once_flushed(roles.directory, std::move(reply)));
  if (op == "drain") return drain(order, roles, membership_watcher, once_flushed(roles.directory, std::move(reply)));
  if (op == "clear_names_lost")
    return clear_names_lost(order, roles, membership_watcher, once_flushed(roles.directory, std::move(reply)));
  if (op == "delete_publisher") return delete_publisher({}, order, roles, std::move(reply));
  if (op == "backup") return back_up(order, roles, std::move(reply));
  if (op == "recover") return recover(order, roles, std::move(reply));
  if (op == "settle") return settle(order, roles, std::move(reply));
  reply(rebuild(order, roles));
}

std::string audit_line(const Caller& caller, json::object order) {
  if (order.contains("hash")) order["id"] = credential_id(text(order, "hash"));
  for (const char* unwanted : {"hash", "pseudonym_key", "moment"}) order.erase(unwanted);
  return caller.describe() + " orders " + json::serialize(order);
}

/// The line is written before the order can act, so that no crash leaves an act without one. A failure gets another.
void audit_and_obey(const Caller& caller, json::object order, Roles& roles, MembershipWatcher& membership_watcher,
                    Reply reply) {
  Context& context = roles.services.context;
  order.erase("by");
  const std::string line = audit_line(caller, order);
  if (caller.account)
    order["by"] = json::object{{"tenant", caller.account->name}, {"credential", caller.credential_id}};
  const Reply audited_reply = [line, &context, reply](std::string answer) {
    if (answer.starts_with(R"({"error")")) context.telemetry.audit.write(line + ", and is answered " + answer);
    reply(std::move(answer));
  };
  context.telemetry.audit.write_before(
      line, context.clock.now, [=, &context, &roles, &membership_watcher](const Error& unwritten) {
        if (unwritten.code != Code::ok) return reply(outcome(unwritten));
        if (const Error revoked = check_sender(order, context.tenants.accounts); revoked.code != Code::ok)
          return audited_reply(outcome(revoked));
        obey(order, roles, membership_watcher, audited_reply);
      });
  context.clock.wake_at(context.clock.now);
}

std::string report(Roles* roles, const AddToReport& add_to_report, HealthCheck::Number check = 0) {
  json::object report = roles ? report_of(*roles, check) : empty_report();
  add_to_report(report);
  return json::serialize(report);
}

/// With no time to wait, the report is made at once, and the check serves the reports that follow.
void check_and_report(const json::object& request, Roles& roles, const AddToReport& add_to_report, Reply reply) {
  constexpr std::uint64_t kLongestWaitMs = 3'600'000;
  const Duration timeout = 1ms * std::min(number(request, "check_ms"), kLongestWaitMs);
  const bool is_same = request.contains("same_check") && request.at("same_check") == true;
  const HealthCheck::Number check = is_same ? roles.health_check.latest() : roles.health_check.request();
  if (timeout == Duration::zero()) return reply(report(&roles, add_to_report));
  roles.health_check.await(check, timeout, [&roles, add_to_report, check, reply = std::move(reply)] {
    reply(report(&roles, add_to_report, check));
  });
}

void answer_question(const Caller& caller, std::string_view question, directory::Guard& directory,
                     MembershipWatcher& membership_watcher, Roles* roles, const AddToReport& add_to_report,
                     Reply reply) {
  json::error_code malformed;
  const json::value parsed = json::parse(question, malformed);
  if (!parsed.is_object()) return reply(outcome({Code::invalid_request, "expected a JSON object"}));
  const json::object& request = parsed.get_object();
  const std::string op = text(request, "op");

  if (Error error = check_right(caller, request); error.code != Code::ok) {
    // Any tenant can cause this line, so it quotes nothing that was sent.
    const bool precedes_an_order = request.contains("before_order") || op == "placement" || op == "rebuild";
    if (Context& context = roles->services.context; is_order(request) || precedes_an_order)
      context.telemetry.audit.write_unless_recent(caller.describe() + " tries to give an order, and may not administer",
                                                  context.clock.now);
    return reply(outcome(error));
  }
  // A tenant can delete only what is its own, which is no order.
  if (op == "delete_publisher" && !caller.may_administer())
    return delete_publisher(caller, request, *roles, std::move(reply));
  if (roles && is_order(request)) return audit_and_obey(caller, request, *roles, membership_watcher, std::move(reply));

  if (op == "report") {
    const bool wants_tenants = roles && request.contains("tenants");
    const AddToReport add_all = [roles, wants_tenants, add_to_report](json::object& report) {
      if (wants_tenants) report["tenants"] = tenant_figures(roles->edge, roles->services.context.tenants.accounts);
      if (add_to_report) add_to_report(report);
    };
    if (roles && request.contains("check_ms")) return check_and_report(request, *roles, add_all, std::move(reply));
    return reply(report(roles, add_all));
  }
  const auto unavailable = [&directory](std::string usual_reason) {
    return outcome({Code::unavailable, directory.trouble().empty() ? usual_reason : directory.trouble()});
  };
  if (!roles) return reply(unavailable("this broker has not reached etcd yet"));
  if (op == "rebuild") return reply(rebuild(request, *roles));
  if (op == "backup") return back_up(request, *roles, std::move(reply));
  if (op == "tenant") return tenants(request, *roles, std::move(reply));
  if (op == "brokers")
    return reply(json::serialize(list_brokers(roles->services.context.cluster.membership, caller.is_outside)));
  if (op == "sessions" || op == "session") return reply(sessions(caller, request, *roles));
  if (op == "publishers") return reply(publishers(caller, request, *roles));
  if (op == "publisher") return reply(publisher(caller, request, *roles));
  if (op == "explain") {
    const Result<json::object> hop = explain(caller, request, *roles);
    // The answer quotes filters, which may hold any bytes, and may have been cut in the middle of a character.
    return reply(hop ? as_utf8(json::serialize(*hop)) : outcome(hop.error()));
  }
  if (op == "placement") return placement(request, *roles, std::move(reply));
  if (op != "membership") return reply(outcome({Code::invalid_request, "unknown op: " + op}));
  if (request.contains("cached") && request.at("cached") == true)
    return reply(json::serialize(describe(roles->services.context.cluster, caller.is_outside)));
  if (!directory.trouble().empty()) return reply(unavailable({}));
  membership_watcher.refresh(
      [roles, unavailable, is_outside = caller.is_outside, reply = std::move(reply)](bool reached) {
        if (!reached) return reply(unavailable("etcd did not answer"));
        json::object membership = describe(roles->services.context.cluster, is_outside);
        membership["moment"] = moment_of(*roles).to_json();
        reply(json::serialize(membership));
      });
}

}  // namespace

void answer_operator(const Caller& caller, std::string_view question, directory::Guard& directory,
                     MembershipWatcher& membership_watcher, Roles* roles, const AddToReport& add_to_report,
                     Reply reply) {
  const auto answer = [&] {
    answer_question(caller, question, directory, membership_watcher, roles, add_to_report, std::move(reply));
  };
  if (caller.may_administer()) return answer();
  Context& context = roles->services.context;
  RateLimiter &own = caller.account->questions, &shared = context.tenants.accounts.questions;
  if (question.size() > kLongestFromATenant) return reply(outcome({Code::forbidden, "the question is too long"}));
  // Busy tenants must not blind a monitor.
  if (own.allowed_at() > context.clock.now || (!caller.may_monitor() && shared.allowed_at() > context.clock.now))
    return reply(outcome({Code::unavailable, "too many questions are being asked"}));
  Stopwatch stopwatch(context.work_clock);
  answer();
  const Duration took = stopwatch.lap() * 1ns;
  own.charge(std::max(RateLimiter::price_of(1, kQuestionsPerSecond), took * 100 / kPercentOfTimeForEach),
             context.clock.now);
  shared.charge(took * 100 / kPercentOfTimeForAll, context.clock.now);
}

}  // namespace weir
