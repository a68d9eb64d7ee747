#include "tools/deploy/etcd_file.h"

#include <fmt/core.h>

#include "tools/deploy/broker_file.h"

namespace weir::deploy {
namespace {

launcher::Member read_etcd_place(Table& table) {
  for (const char* key : {"name", "host", "port"}) table.require(key);
  const auto port = static_cast<std::uint16_t>(table.integer("port", 1, 65'534, 0));
  return {read_name(table, "name"), {table.text("host"), port}};
}

std::string lines_of(const launcher::Member& member) {
  return fmt::format("name = {}\nhost = {}\nport = {}\n", quote(member.name), quote(member.client.host),
                     member.client.port);
}

}  // namespace

Result<launcher::Config> read_etcd_file(const std::filesystem::path& file) {
  const std::filesystem::path folder = file.parent_path();
  Table table = Table::load(file);
  launcher::Config config{.self = read_etcd_place(table)};
  config.listen_host = table.text("listen", config.self.client.host);
  table.require("data");
  config.data = folder / table.text("data");
  config.cluster = read_name(table, "cluster", config.cluster);
  config.program = table.text("program", config.program);
  config.moves = table.integer("moves", 0, kMostEtcdMoves, 0);
  config.insecure = table.boolean("insecure");
  config.plain_peers = table.boolean("plain_peers");
  config.options = table.texts("options");
  for (Table& other : table.tables("other")) {
    config.others.push_back(read_etcd_place(other));
    other.refuse_unknown_keys();
  }
  Table security = table.table("security");
  if (table.has("security")) {
    for (const char* key : {"ca", "certificate", "key"}) security.require(key);
    config.security = {folder / security.text("ca"), folder / security.text("certificate"),
                       folder / security.text("key")};
    security.refuse_unknown_keys();
  }
  table.refuse_unknown_keys();
  if (table.error()) return *table.error();
  return config;
}

std::string to_toml(const launcher::Config& config) {
  std::string text = lines_of(config.self);
  text += fmt::format("listen = {}\ndata = {}\ncluster = {}\nprogram = {}\n", quote(config.listen_host),
                      quote(config.data.string()), quote(config.cluster), quote(config.program));
  if (config.moves != 0) text += fmt::format("moves = {}\n", config.moves);
  if (config.insecure) text += "insecure = true\n";
  if (config.plain_peers) text += "plain_peers = true\n";
  if (!config.options.empty()) text += fmt::format("options = {}\n", quote_all(config.options));
  for (const launcher::Member& other : config.others) text += "\n[[other]]\n" + lines_of(other);
  if (const auto& files = config.security) {
    text += fmt::format("\n[security]\nca = {}\ncertificate = {}\nkey = {}\n", quote(files->authority.string()),
                        quote(files->certificate.string()), quote(files->key.string()));
  }
  return text;
}

}  // namespace weir::deploy
