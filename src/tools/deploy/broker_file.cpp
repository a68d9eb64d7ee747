#include "tools/deploy/broker_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/tenant/credential.h"
#include "protocol/directory_value.h"
#include "protocol/frame.h"

namespace weir::deploy {
namespace {

/// One frame may carry an offset, of up to 14 bytes, for every pair of a stream and a session group.
constexpr std::uint64_t kMaxStreamsTimesGroups = wire::kMaxPeerFrameBytes / 16;
/// It leaves a third of etcd's limit for brokers that join later.
constexpr std::size_t kMaxMembershipBytes = 1 << 20;

server::BrokerSpec read_place(Table& table) {
  server::BrokerSpec broker;
  table.require("name");
  broker.name = read_name(table, "name");
  broker.site = table.integer("site", 0, kMaxSites - 1, 0);
  if (table.has("site_name")) broker.site_name = read_name(table, "site_name");
  broker.address.host = table.text("host", broker.address.host);
  broker.address.port = table.integer("port", 1, kHighestBasePort, broker.address.port);
  broker.machine = table.text("machine");
  if (broker.address.host == "0.0.0.0" || broker.address.host == "::") {
    table.complain("host", "is where others reach the broker; to listen on every interface, set 'listen'");
  }
  return broker;
}

Result<Membership> read_founders(Table table) {
  Membership membership;
  std::set<std::string> names, addresses;
  std::set<std::uint32_t> sites;
  for (Table& broker : table.tables("brokers")) {
    const Member& member = membership.members.emplace_back(read_place(broker).member());
    if (!names.insert(member.name).second) broker.complain("name", "is given to two brokers");
    if (!addresses.insert(member.client_address).second) broker.complain("host", "and 'port' are given to two brokers");
    sites.insert(member.site);
    broker.refuse_unknown_keys();
  }
  if (membership.members.size() < 2) {
    table.complain("brokers", "must list at least two, since nothing is acknowledged until two hold it");
  } else if (encode_directory_value(membership).size() > kMaxMembershipBytes) {
    table.complain("brokers", "have more than 1 MiB of names and hosts, which etcd could not hold; use shorter ones");
  } else if (*sites.rbegin() + 1 != sites.size()) {
    table.complain("brokers", "must number their sites 0, 1, 2... without a gap");
  } else {
    membership.shape = read_shape(table, membership.members.size(), sites.size());
  }
  table.refuse_unknown_keys();
  if (table.error()) return *table.error();
  return membership;
}

Result<Membership> find_founders(Table& table, const std::filesystem::path& folder) {
  if (table.has_text("founders")) return read_founders(Table::load(folder / table.text("founders")));
  const Table inline_founders = table.table("founders");
  return table.has("founders") ? read_founders(inline_founders) : Membership();
}

std::vector<os::Address> read_etcd(Table& table) {
  std::vector<os::Address> members;
  table.require("etcd");
  for (std::string_view text : table.texts("etcd")) {
    if (text.starts_with("http://")) text.remove_prefix(7);
    const auto address = os::Address::parse(text);
    if (address)
      members.push_back(*address);
    else
      table.complain("etcd", fmt::format("has '{}' for HOST:PORT", text));
  }
  return members;
}

tls::Files read_tls_files(Table& table, const std::filesystem::path& folder) {
  for (const char* key : {"ca", "certificate", "key"}) table.require(key);
  return {folder / table.text("ca"), folder / table.text("certificate"), folder / table.text("key")};
}

server::Security read_security(Table table, const std::filesystem::path& folder) {
  server::Security security{read_tls_files(table, folder)};
  table.require("operator_hash");
  security.operator_hash = table.text("operator_hash");
  if (!is_hash(security.operator_hash)) table.complain("operator_hash", "must be a SHA-256, in hexadecimal");
  table.refuse_unknown_keys();
  return security;
}

}  // namespace

std::string read_name(Table& table, const std::string& key, std::string otherwise) {
  std::string name = table.text(key, std::move(otherwise));
  const auto allowed = [](unsigned char letter) { return std::isalnum(letter) || letter == '-' || letter == '_'; };
  if (name.size() > 64 || !std::ranges::all_of(name, allowed)) {
    table.complain(key, "must be at most 64 letters, digits, '-' and '_'");
  }
  return name;
}

bool is_host(std::string_view text) {
  const auto allowed = [](unsigned char letter) {
    return std::isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
  };
  if (text.empty() || text.size() > 253 || text.starts_with('.') || text == "0.0.0.0" || text == "::") return false;
  return std::ranges::all_of(text, allowed) || os::Endpoint::numeric({std::string(text), 0});
}

std::optional<os::Address> read_advertised(Table& table, const std::string& text) {
  auto address = os::Address::parse(text);
  if (address && address->port != 0 && is_host(address->host)) return address;
  table.complain("advertise", fmt::format("has '{}' for the HOST:PORT that clients outside dial", text));
  return std::nullopt;
}

Shape read_shape(Table& parent, std::uint32_t brokers, std::uint32_t sites) {
  Table table = parent.table("shape");
  Shape shape = Shape::suggested(brokers, sites);
  shape.streams = table.integer("streams", 1, kMaxStreams, shape.streams);
  shape.lanes = table.integer("lanes", 1, std::min(shape.streams, kMaxLanes), std::min(shape.lanes, shape.streams));
  shape.groups_per_broker = table.integer("groups_per_broker", 1, 64, shape.groups_per_broker);
  if (brokers > kMaxBrokers || sites > kMaxSites) {
    parent.complain("brokers", fmt::format("must be at most {} in all, in at most {} sites", kMaxBrokers, kMaxSites));
  } else if (std::uint64_t{shape.streams} * shape.groups_per_broker * brokers > kMaxStreamsTimesGroups) {
    table.complain("streams", fmt::format("times 'groups_per_broker' must be at most {} with {} brokers",
                                          kMaxStreamsTimesGroups / brokers, brokers));
  }
  table.refuse_unknown_keys();
  return shape;
}

std::string to_toml(const Shape& shape) {
  return fmt::format("\n[shape]\nstreams = {}\nlanes = {}\ngroups_per_broker = {}\n", shape.streams, shape.lanes,
                     shape.groups_per_broker);
}

Result<server::Config> read_broker_file(const std::filesystem::path& file,
                                        const std::vector<std::string>& assignments) {
  Table table = Table::load(file);
  server::Config config{.broker = read_place(table)};
  config.listen_host = table.text("listen", config.broker.address.host);
  if (table.has("advertise")) config.broker.advertised = read_advertised(table, table.text("advertise"));
  table.require("data");
  config.data = file.parent_path() / table.text("data");
  config.cluster = read_name(table, "cluster", config.cluster);
  config.etcd = read_etcd(table);
  config.insecure = table.boolean("insecure");
  if (table.has("security")) config.security = read_security(table.table("security"), file.parent_path());
  if (config.security) config.etcd_tls = config.security->files;
  if (table.has("client_tls")) {
    Table client_tls = table.table("client_tls");
    for (const char* key : {"certificate", "key"}) client_tls.require(key);
    const tls::Files files{
        {}, file.parent_path() / client_tls.text("certificate"), file.parent_path() / client_tls.text("key")};
    if (config.security)
      config.security->client_files = files;
    else
      table.complain("client_tls", "needs [security]");
    client_tls.refuse_unknown_keys();
  }
  if (table.has("etcd_tls")) {
    Table etcd_tls = table.table("etcd_tls");
    config.etcd_tls = read_tls_files(etcd_tls, file.parent_path());
    etcd_tls.refuse_unknown_keys();
  }
  Overrides overrides = read_overrides(table);
  auto founders = find_founders(table, file.parent_path());
  table.refuse_unknown_keys();
  if (table.error()) return *table.error();
  if (!founders) return founders.error();
  if (auto error = add_overrides(overrides, assignments)) return *error;
  config.founders = std::move(*founders);
  config.tuning = *tuning_with(overrides);
  return config;
}

}  // namespace weir::deploy
