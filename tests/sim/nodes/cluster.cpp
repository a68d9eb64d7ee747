#include "tests/sim/nodes/cluster.h"

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/directory/keys.h"
#include "protocol/directory_value.h"

namespace weir::sim {

Cluster::Cluster(World& world, ClusterPlan plan)
    : world_(world), plan_(std::move(plan)), network_(world, plan_.network), etcd_(network_), founders_{plan_.shape} {
  for (std::uint32_t site = 0; site < plan_.brokers_in_site.size(); ++site)
    for (std::uint32_t i = 0; i < plan_.brokers_in_site[site]; ++i) founders_.members.push_back(next_member(site));
  for (const Member& member : founders_.members) add_machine(member);
  for (Machine& machine : machines_) machine.start();
  init();
}

Member Cluster::next_member(std::uint32_t site) {
  const std::string name = fmt::format("{}{}", static_cast<char>('a' + site), ++named_in_site_[site]);
  Member member{name, site, name + ":7403", name + ":7400", name + ":7402"};
  member.machine = host_for(site, named_in_site_[site]);
  return member;
}

/// The name of the host on which the site's broker of that number runs. Numbers start at 1.
std::string Cluster::host_for(std::uint32_t site, std::uint32_t number) const {
  const std::vector<std::uint32_t> sizes =
      site < plan_.brokers_on_host.size() ? plan_.brokers_on_host[site] : std::vector{1u};
  std::size_t host = 0;
  for (std::uint32_t placed = sizes[0]; placed < number; placed += sizes[host % sizes.size()]) ++host;
  return fmt::format("host-{}{}", static_cast<char>('a' + site), host + 1);
}

Machine& Cluster::add_machine(const Member& member) {
  BrokerOptions options{member, founders_, plan_.settings};
  options.operator_hash = plan_.operator_hash;
  options.notice = [this, index = machines_.size()](std::string_view what, std::string_view detail) {
    world_.note(machines_[index].name(), "{} {}", what, detail);
    world_.count(fmt::format("broker.{}", what));
    if (on_notice) on_notice(machines_[index], what);
  };
  Machine& machine = machines_.emplace_back(network_, etcd_, std::move(options), plan_.flush_time);
  machine.workers = plan_.workers;
  if (plan_.disk_bytes) machine.drive().set_capacity(*plan_.disk_bytes);
  return machine;
}

Machine& Cluster::join(std::uint32_t site) {
  Machine& machine = add_machine(next_member(site));
  machine.start();
  return machine;
}

Machine& Cluster::replace(Machine& old, bool keeps_address) {
  old.gone = old.is_replaced = true;
  old.has_address = !keeps_address;
  Member member = old.member();
  for (std::string* address : {&member.peer_address, &member.client_address, &member.http_address})
    if (!keeps_address) address->insert(0, "new-");
  Machine& machine = add_machine(member);
  machine.start();
  return machine;
}

void Cluster::set_copies(std::string_view copies) {
  plan_.settings[setting::copies] = copies;
  for (Machine& machine : machines_) machine.settings()[setting::copies] = copies;
}

std::vector<Machine*> Cluster::machines() {
  std::vector<Machine*> present;
  for (Machine& machine : machines_)
    if (!machine.gone) present.push_back(&machine);
  return present;
}

std::vector<std::string> Cluster::dead_for_good() const {
  std::vector<std::string> names;
  for (const Machine& machine : machines_)
    if (machine.gone && !machine.is_replaced) names.push_back(machine.name());
  return names;
}

std::vector<Machine*> Cluster::on_host_of(const Machine& machine) {
  std::vector<Machine*> together = machines();
  std::erase_if(together, [&](const Machine* other) { return other->member().machine != machine.member().machine; });
  return together;
}

Machine& Cluster::machine(std::string_view name) {
  const auto found =
      std::ranges::find_if(machines_, [name](const Machine& one) { return one.name() == name && !one.is_replaced; });
  WEIR_CHECK(found != machines_.end());
  return *found;
}

App& Cluster::start_app(Host& host, Machine& first) {
  std::vector<std::string> servers{first.member().client_address};
  for (const Member& member : founders_.members)
    if (member.name != first.name()) servers.push_back(machine(member.name).member().client_address);
  return apps_.emplace_back(network_, host, history_, std::move(servers));
}

std::string Cluster::why_witnesses_are_unsettled() {
  const auto stored = [this](const std::string& key) {
    return etcd_.keys().contains(key) ? etcd_.keys().at(key) : Store::Value{};
  };
  const auto root = decode_directory_value<directory::Root>(stored(directory::Root::kKey).bytes);
  if (!root || !root->is_complete) return "etcd names no witnesses";
  if (!root->witnesses.former.empty()) return "witnesses are being replaced";
  const Store::Value stored_membership = stored(directory::prefix_of(root->generation) + Membership::kKey);
  const Membership membership =
      decode_directory_value<Membership>(directory::value_from(root->generation, stored_membership).bytes).value();

  std::vector<BrokerId> present = directory::possible_witnesses(membership);
  std::erase_if(present, [&](BrokerId broker) { return machine(membership[broker].name).gone; });
  const auto is_present = [&](BrokerId broker) { return std::ranges::count(present, broker) > 0; };
  const directory::WitnessSet& current = root->witnesses.current;
  const directory::Tolerance possible =
      directory::tolerance_of(membership, directory::choose_witnesses(membership, present));
  if (!std::ranges::all_of(current.members(), is_present)) {
    const auto is_gone = [&](BrokerId broker) { return machine(membership[broker].name).gone; };
    const auto is_draining = [&](BrokerId broker) { return membership[broker].draining; };
    const auto is_spare = [this](const Member& one) { return one.draining && !one.retired && !machine(one.name).gone; };
    const bool is_stand_in_due = present.size() == 2 && std::ranges::any_of(membership.members, is_spare) &&
                                 std::ranges::none_of(directory::possible_witnesses(membership), is_draining);
    if (is_stand_in_due && std::ranges::any_of(current.members(), is_gone))
      return "no drained broker stands in for a witness that is gone";
    const bool are_last_two_of_three = !possible.checks_without_any_broker && current.can_check(is_present);
    return are_last_two_of_three ? "" : "a broker that is gone is still a witness";
  }
  return directory::tolerance_of(membership, current) < possible ? "the witnesses could be spread better" : "";
}

bool Cluster::has_in_directory(const std::string& key) const {
  const auto stored = etcd_.keys().find(directory::Root::kKey);
  if (stored == etcd_.keys().end()) return false;
  const auto root = decode_directory_value<directory::Root>(stored->second.bytes);
  return root && etcd_.keys().contains(directory::prefix_of(root->generation) + key);
}

std::string Cluster::ask(Machine& machine, std::string json) {
  const auto reply = std::make_shared<std::string>();
  machine.process().ask(json, [reply](std::string answer) { *reply = std::move(answer); });
  world_.run_until([&] { return !reply->empty() || !machine.up(); }, 5s);
  world_.note(machine.name(), "was asked {} and said {}", json, *reply);
  return *reply;
}

ClusterReport Cluster::report() {
  const auto reports = std::make_shared<std::map<std::string, std::string>>();
  for (Machine* machine : machines())
    if (machine->process().running())
      machine->process().ask(R"({"op":"report"})", [=](std::string report) { (*reports)[machine->name()] = report; });
  world_.run_for(100us);

  const std::size_t members = std::ranges::count(machines_, false, &Machine::is_replaced);
  ClusterReport report{.expected_logs = plan_.shape.streams + members * plan_.shape.groups_per_broker};
  for (Machine* machine : machines()) {
    report.host_of[machine->name()] =
        asks_for_two_sites(plan_.settings) ? fmt::format("site {}", machine->member().site) : machine->member().machine;
    const auto reply = reports->find(machine->name());
    if (reply == reports->end()) {
      report.unready.push_back(machine->name());
    } else {
      if (world_.tracing(Trace::frames)) world_.note(machine->name(), "reports {}", reply->second);
      report.add(machine->name(), reply->second);
    }
  }
  return report;
}

void Cluster::cut(const std::vector<Host*>& one, const std::vector<Host*>& other) {
  for (Host* a : one) {
    for (Host* b : other) {
      network_.cut(*a, *b);
      network_.cut(*b, *a);
    }
  }
}

void Cluster::heal(const std::vector<Host*>& one, const std::vector<Host*>& other) {
  for (Host* a : one) {
    for (Host* b : other) {
      network_.heal(*a, *b);
      network_.heal(*b, *a);
    }
  }
}

std::vector<Host*> Cluster::hosts_other_than(const Host& host) {
  std::vector<Host*> others;
  for (Host& other : network_.hosts())
    if (&other != &host) others.push_back(&other);
  return others;
}

}  // namespace weir::sim
