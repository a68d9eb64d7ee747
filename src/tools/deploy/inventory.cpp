#include "tools/deploy/inventory.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <span>

#include "tools/deploy/broker_file.h"
#include "tools/deploy/etcd_file.h"

namespace weir::deploy {
namespace {

constexpr std::uint16_t kBrokerPorts = raw(server::Service::peer) + 1, kEtcdPorts = 2;
constexpr std::uint16_t kPortsBetweenBrokers = 10;
constexpr std::size_t kEtcdMembers = 3;
constexpr std::array<std::string_view, 3> kSecurityNames{"tls", "loopback", "none"};

/// "rack{08..10}" is rack08, rack09 and rack10. Anything else is itself.
std::vector<std::string> expand(const std::string& pattern, unsigned highest = 9999) {
  const std::size_t open = pattern.find('{');
  unsigned first = 0, last = 0;
  int first_end = 0, end = 0;
  if (open != pattern.npos) std::sscanf(pattern.c_str() + open, "{%5u%n..%5u}%n", &first, &first_end, &last, &end);
  if (end == 0 || first > last || last > highest) return {pattern};
  std::vector<std::string> hosts;
  for (unsigned n = first; n <= last; ++n) {
    hosts.push_back(fmt::format("{}{:0{}}{}", pattern.substr(0, open), n, first_end - 1, pattern.substr(open + end)));
  }
  return hosts;
}

/// A plan has a folder named after each machine.
bool is_fit_for_a_folder(const std::string& name) { return name.find('/') == name.npos && !name.starts_with('.'); }

/// Each entry is HOST or HOST:PORT, and may hold a range. A port left out is zero.
std::vector<os::Address> read_hosts(Table& site, const std::string& key) {
  std::vector<os::Address> addresses;
  for (const std::string& pattern : site.texts(key)) {
    for (const std::string& text : expand(pattern)) {
      auto address = os::Address::parse(text);
      if (!address) address = os::Address::parse(text + ":0");
      if (const auto endpoint = address ? os::Endpoint::numeric(*address) : std::nullopt;
          endpoint && (endpoint->address().host == "0.0.0.0" || endpoint->address().host == "::")) {
        site.complain(
            key, fmt::format("has '{}', which is no one machine; give the address at which others reach it", pattern));
      } else if (address && address->port <= kHighestBasePort && text.find_first_of("{}") == text.npos &&
                 is_fit_for_a_folder(address->host)) {
        addresses.push_back(*address);
      } else {
        site.complain(key, fmt::format("has '{}' for HOST, HOST:PORT or a range such as host{{1..9}}", pattern));
      }
    }
  }
  return addresses;
}

/// The key holds one address for all the brokers, or a list with one for each, which may have a range of ports.
void read_advertise(Table& table, std::span<server::BrokerSpec> brokers) {
  if (!table.has("advertise")) return;
  if (table.has_text("advertise")) {
    const std::optional<os::Address> shared = read_advertised(table, table.text("advertise"));
    for (server::BrokerSpec& broker : brokers)
      if (!broker.advertised) broker.advertised = shared;
    return;
  }
  std::vector<std::string> texts;
  for (const std::string& pattern : table.texts("advertise"))
    std::ranges::move(expand(pattern, /*highest=*/UINT16_MAX), std::back_inserter(texts));
  if (texts.size() != brokers.size())
    return table.complain("advertise", fmt::format("lists {} addresses for {} brokers; give one for each, or one "
                                                   "without brackets for them all",
                                                   texts.size(), brokers.size()));
  for (std::size_t index = 0; index < texts.size(); ++index)
    if (!brokers[index].advertised) brokers[index].advertised = read_advertised(table, texts[index]);
}

void read_certificate_options(Table& file, Inventory& inventory) {
  for (const char* key : {"extra_names", "client_tls"})
    if (file.has(key) && inventory.security != Inventory::Security::tls)
      file.complain(key, "is only for a secure cluster");
  inventory.extra_names = file.texts("extra_names");
  for (const std::string& name : inventory.extra_names)
    if (!is_host(name))
      file.complain("extra_names", fmt::format("has '{}' for a host's name or IP address, with no port", name));
  if (!file.has("client_tls")) return;
  Table table = file.table("client_tls");
  for (const char* key : {"certificate", "key"}) {
    table.require(key);
    if (!table.text(key).starts_with('/')) table.complain(key, "must be the absolute path at which each host has it");
  }
  inventory.client_tls = tls::Files{{}, table.text("certificate"), table.text("key")};
  table.refuse_unknown_keys();
  for (const server::BrokerSpec& broker : inventory.brokers)
    if (const std::optional<Error> error = broker.check_advertised_for_client_tls())
      file.complain("client_tls", "cannot be used: " + error->message);
}

void read_site(Table& site, std::uint16_t port, Inventory& inventory) {
  site.require("name");
  site.require("brokers");
  const std::string name = read_name(site, "name");
  if (std::ranges::count(inventory.sites, name)) site.complain("name", "is given to two sites");
  if (name == "etcd") site.complain("name", "cannot be etcd, whose members are named after it");
  const std::uint32_t number = inventory.sites.size();
  inventory.sites.push_back(name);
  const std::size_t earlier_brokers = inventory.brokers.size();
  for (os::Address address : read_hosts(site, "brokers")) {
    const std::string machine = inventory.machine_of(address);
    const auto on_that_host = [&](const server::BrokerSpec& broker) { return broker.machine == machine; };
    if (!address.port)
      address.port = port + kPortsBetweenBrokers * std::ranges::count_if(inventory.brokers, on_that_host);
    inventory.add_broker(std::move(address));
  }
  read_advertise(site, std::span(inventory.brokers).subspan(earlier_brokers));
  for (os::Address address : read_hosts(site, "etcd")) {
    if (!address.port) address.port = port + kBrokerPorts;
    inventory.etcd.push_back({number, std::move(address)});
  }
  site.refuse_unknown_keys();
}

/// Puts etcd on three brokers' machines, in as many sites as there are. With fewer machines it uses one member, since
/// two would tolerate no loss either.
void place_etcd(Inventory& inventory, std::uint16_t port) {
  for (std::size_t turn = 0; turn < kEtcdMembers * inventory.sites.size(); ++turn) {
    const auto broker = std::ranges::find_if(inventory.brokers, [&](const server::BrokerSpec& candidate) {
      const auto beside = [&](const Inventory::EtcdMember& member) {
        return inventory.machine_of(member.client) == candidate.machine;
      };
      return candidate.site == turn % inventory.sites.size() && std::ranges::none_of(inventory.etcd, beside);
    });
    if (broker == inventory.brokers.end()) continue;
    inventory.etcd.push_back({broker->site, {broker->address.host, static_cast<std::uint16_t>(port + kBrokerPorts)}});
  }
  inventory.etcd.resize(inventory.etcd.size() >= kEtcdMembers ? kEtcdMembers : 1);
  std::ranges::stable_sort(inventory.etcd, {}, &Inventory::EtcdMember::site);
}

void read_machine(Table& machine, Inventory& inventory) {
  machine.require("name");
  machine.require("addresses");
  const std::string name = machine.text("name");
  if (!is_fit_for_a_folder(name)) machine.complain("name", "cannot have a '/' or start with a '.'");
  for (const os::Address& address : read_hosts(machine, "addresses")) {
    if (address.port) machine.complain("addresses", "take no ports");
    if (!inventory.machines.emplace(address.host, name).second)
      machine.complain("addresses", fmt::format("has '{}', which is given to two machines", address.host));
  }
  machine.refuse_unknown_keys();
}

void check_ports(const Inventory& inventory, Table& file) {
  std::set<std::string> taken;
  const auto take = [&](os::Address address, int count) {
    for (; count > 0; --count, ++address.port) {
      if (!taken.insert(address.text()).second) file.complain("site", "gives " + address.text() + " to two processes");
    }
  };
  for (const auto& broker : inventory.brokers) take(broker.address, kBrokerPorts);
  for (const auto& member : inventory.etcd) take(member.client, kEtcdPorts);
}

}  // namespace

Inventory::Security read_security(Table& file) {
  const auto found = std::ranges::find(kSecurityNames, file.text("security", "tls"));
  if (found != kSecurityNames.end()) return Inventory::Security(found - kSecurityNames.begin());
  file.complain("security", "must be tls, loopback or none");
  return Inventory::Security::tls;
}

std::string_view name_of(Inventory::Security security) { return kSecurityNames[raw(security)]; }

std::string Inventory::machine_of(const os::Address& address) const {
  const auto named = machines.find(address.host);
  return named == machines.end() ? address.host : named->second;
}

void Inventory::add_broker(os::Address address) {
  const std::uint32_t site = sites.size() - 1;
  const auto number = std::ranges::count(brokers, site, &server::BrokerSpec::site) + 1;
  brokers.push_back({fmt::format("{}{}{}", sites[site], sites[site].size() == 1 ? "" : "-", number), site, address,
                     machine_of(address)});
}

Result<Inventory> read_inventory(Table file, std::uint16_t port) {
  Inventory inventory;
  inventory.cluster = read_name(file, "cluster", inventory.cluster);
  inventory.security = read_security(file);
  inventory.etcd_tls = file.boolean("etcd_tls") || inventory.security == Inventory::Security::tls;
  inventory.etcd_plain_peers = file.boolean("etcd_plain_peers");
  if (inventory.etcd_plain_peers && inventory.security == Inventory::Security::tls)
    file.complain("etcd_plain_peers", "is only for a cluster without security");
  inventory.data = file.text("data", inventory.data);
  inventory.etcd_program = file.text("etcd_program", inventory.etcd_program);
  inventory.etcd_moves = file.integer("etcd_moves", 0, kMostEtcdMoves, 0);
  const std::uint16_t port_in_file = file.integer("port", 1, kHighestBasePort, server::kDefaultPort);
  const std::uint16_t port_by_flag = file.integer("port_by_flag", 0, kHighestBasePort, 0);
  inventory.port_by_flag = port != 0 ? port : port_by_flag;
  if (port == 0) port = port_in_file;
  for (Table& machine : file.tables("machine")) read_machine(machine, inventory);
  for (Table& site : file.tables("site")) read_site(site, port, inventory);
  if (inventory.brokers.size() < 2) {
    file.complain("site", "must list at least two brokers in all, since nothing is acknowledged until two hold it");
    return *file.error();
  }
  read_advertise(file, inventory.brokers);
  read_certificate_options(file, inventory);
  if (inventory.etcd.empty()) place_etcd(inventory, port);
  check_ports(inventory, file);
  inventory.shape = read_shape(file, inventory.brokers.size(), inventory.sites.size());
  inventory.settings = read_overrides(file);
  for (const std::string& name : file.texts("set_by_flag"))
    if (inventory.settings.contains(name)) inventory.set_by_flag.insert(name);
  file.refuse_unknown_keys();
  if (file.error()) return *file.error();
  return inventory;
}

std::optional<Error> apply(const Flags& flags, const std::optional<Inventory>& earlier, Inventory& inventory) {
  std::set<std::string> given;
  for (const std::string& assignment : flags.settings) given.insert(assignment.substr(0, assignment.find('=')));
  inventory.etcd_tls = true;
  inventory.etcd_plain_peers = earlier && (earlier->etcd_plain_peers || !earlier->etcd_tls);
  if (earlier) {
    const Inventory defaults;
    if (inventory.data == defaults.data) inventory.data = earlier->data;
    if (inventory.etcd_program == defaults.etcd_program) inventory.etcd_program = earlier->etcd_program;
    inventory.etcd_moves = std::max(inventory.etcd_moves, earlier->etcd_moves + (earlier->etcd != inventory.etcd));
    for (const std::string& name : earlier->set_by_flag) {
      const std::string& was = earlier->settings.at(name);
      const auto [setting, is_kept] = inventory.settings.try_emplace(name, was);
      if (is_kept) inventory.set_by_flag.insert(name);
      if (setting->second == was || given.contains(name)) continue;
      return Error{Code::invalid_config,
                   fmt::format("{0} is {1} in the inventory, but the earlier plan was given --set {0}={2}; give --set "
                               "again with the value that you want",
                               name, setting->second, was)};
    }
  }
  if (!flags.data.empty()) inventory.data = flags.data;
  if (!flags.etcd_program.empty()) inventory.etcd_program = flags.etcd_program;
  inventory.set_by_flag.merge(given);
  return add_overrides(inventory.settings, flags.settings);
}

std::string client_tls_table(const Inventory& inventory) {
  if (!inventory.client_tls) return {};
  return fmt::format("\n[client_tls]\ncertificate = {}\nkey = {}\n", quote(inventory.client_tls->certificate.string()),
                     quote(inventory.client_tls->key.string()));
}

std::string to_toml(const Inventory& inventory) {
  std::string text = fmt::format("cluster = {}\ndata = {}\netcd_program = {}\n", quote(inventory.cluster),
                                 quote(inventory.data.string()), quote(inventory.etcd_program));
  text += fmt::format("security = {}\n", quote(kSecurityNames[raw(inventory.security)]));
  if (inventory.security != Inventory::Security::tls) text += fmt::format("etcd_tls = {}\n", inventory.etcd_tls);
  if (inventory.etcd_plain_peers) text += "etcd_plain_peers = true\n";
  if (inventory.etcd_moves != 0) text += fmt::format("etcd_moves = {}\n", inventory.etcd_moves);
  if (inventory.port_by_flag != 0) text += fmt::format("port_by_flag = {}\n", inventory.port_by_flag);
  if (!inventory.extra_names.empty()) text += fmt::format("extra_names = {}\n", quote_all(inventory.extra_names));
  if (!inventory.set_by_flag.empty())
    text += fmt::format("set_by_flag = {}\n", quote_all({inventory.set_by_flag.begin(), inventory.set_by_flag.end()}));
  for (std::uint32_t site = 0; site < inventory.sites.size(); ++site) {
    std::vector<std::string> brokers, advertised, etcd;
    for (const auto& broker : inventory.brokers) {
      if (broker.site == site) brokers.push_back(broker.address.text());
      if (broker.site == site && broker.advertised) advertised.push_back(broker.advertised->text());
    }
    for (const auto& member : inventory.etcd) {
      if (member.site == site) etcd.push_back(member.client.text());
    }
    text += fmt::format("\n[[site]]\nname = {}\nbrokers = {}\n", quote(inventory.sites[site]), quote_all(brokers));
    if (!advertised.empty()) text += fmt::format("advertise = {}\n", quote_all(advertised));
    if (!etcd.empty()) text += fmt::format("etcd = {}\n", quote_all(etcd));
  }
  std::map<std::string, std::vector<std::string>> addresses;
  for (const auto& [host, machine] : inventory.machines)
    addresses[machine].push_back(host.find(':') == host.npos ? host : '[' + host + ']');
  for (const auto& [machine, hosts] : addresses)
    text += fmt::format("\n[[machine]]\nname = {}\naddresses = {}\n", quote(machine), quote_all(hosts));
  return text + client_tls_table(inventory) + to_toml(inventory.shape) + to_toml(inventory.settings);
}

Inventory local_inventory(std::uint32_t brokers, std::uint32_t sites, std::uint16_t port) {
  constexpr std::uint32_t kEtcdHost = 200, kBrokerHosts = kEtcdHost - 1;
  sites = std::min(sites, brokers);
  Inventory inventory{.security = Inventory::Security::loopback, .shape = Shape::suggested(brokers, sites)};
  for (std::uint32_t site = 0; site < sites; ++site) {
    inventory.sites.emplace_back(1, 'a' + site);
    for (std::uint32_t n = 0; n * sites + site < brokers; ++n) {
      inventory.add_broker({fmt::format("127.{}.{}.{}", site + 1, n / kBrokerHosts, n % kBrokerHosts + 1), port});
    }
    if (site < (sites >= kEtcdMembers ? kEtcdMembers : 1)) {
      const os::Address client{fmt::format("127.{}.0.{}", site + 1, kEtcdHost), std::uint16_t(port + kBrokerPorts)};
      inventory.etcd.push_back({site, client});
    }
  }
  return inventory;
}

}  // namespace weir::deploy
