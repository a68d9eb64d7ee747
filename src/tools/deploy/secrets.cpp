#include "tools/deploy/secrets.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "base/text.h"
#include "core/tenant/credential.h"
#include "core/tenant/tenant.h"
#include "runtime/os/files.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOwnerOnly = S_IRUSR | S_IWUSR;

Result<tls::Identity> read_identity(const fs::path& certificate_file, const fs::path& key_file) {
  const auto certificate = os::read_text_file(certificate_file), key = os::read_text_file(key_file);
  if (!certificate || !key) return certificate ? key.error() : certificate.error();
  return tls::Identity{*certificate, *key};
}

std::optional<Error> issue(const tls::Identity& issuer, const std::string& name, const std::vector<std::string>& hosts,
                           const tls::Files& files, os::NewFiles& to_write) {
  const auto identity = tls::issue(issuer, name, hosts);
  if (!identity) return identity.error();
  if (auto error = os::make_folder(files.key.parent_path())) return error;
  to_write[files.authority] = {issuer.certificate};
  to_write[files.certificate] = {identity->certificate};
  to_write[files.key] = {identity->key, kOwnerOnly};
  return std::nullopt;
}

std::vector<std::string> names_of(const Inventory& inventory, const server::BrokerSpec& broker) {
  std::vector<std::string> hosts{broker.address.host}, others = inventory.extra_names;
  if (broker.advertised) others.push_back(broker.advertised->host);
  for (const std::string& host : others)
    if (!std::ranges::count(hosts, host)) hosts.push_back(host);
  return hosts;
}

/// etcd checks that a peer calls from an address in its certificate. A machine may call from any address that it has,
/// and calls a loopback address from 127.0.0.1. Debian gives a machine's own name such an address.
std::vector<std::string> addresses_of_etcd(const Inventory& inventory, const os::Address& address) {
  std::vector<std::string> hosts{address.host};
  for (const auto& [host, machine] : inventory.machines)
    if (machine == inventory.machine_of(address) && host != address.host) hosts.push_back(host);
  hosts.push_back("127.0.0.1");
  return hosts;
}

}  // namespace

std::optional<Error> Secrets::make(const Inventory& inventory) const {
  if (auto error = os::make_folder(authority_key().parent_path())) return error;
  if (inventory.security == Inventory::Security::tls && os::is_absent(operator_credential()))
    if (auto error = os::replace_file(operator_credential(), new_credential(kOperator) + '\n', kOwnerOnly))
      return error;
  const tls::Identity made = tls::make_authority("Weir " + inventory.cluster);
  if (auto error = os::replace_file(authority_key(), made.key, kOwnerOnly)) return error;
  return os::replace_file(kept_authority(), made.certificate, kOwnerOnly);
}

Result<Secrets::Keys> Secrets::read_or_make(const Inventory& inventory, bool is_new_plan) const {
  if (is_new_plan && std::ranges::all_of(std::array{authority(), kept_authority(), authority_key()}, os::is_absent))
    if (auto error = make(inventory)) return *error;
  const auto refuse = [&](const Error& why) {
    return Error{Code::invalid_config,
                 fmt::format("{}; put that file back (any host's tls/ca.pem will do for ca.pem), or for a new cluster "
                             "use a new folder",
                             why.message)};
  };
  const auto issuer = read_identity(os::is_absent(kept_authority()) ? authority() : kept_authority(), authority_key());
  if (!issuer) return refuse(issuer.error());
  if (inventory.security != Inventory::Security::tls) return Keys{*issuer};
  const auto credential = os::read_text_file(operator_credential());
  if (!credential) return refuse(credential.error());
  if (tenant_of(first_word(*credential)) != kOperator)
    return refuse({Code::invalid_config, operator_credential().string() + " holds no credential of the operator"});
  return Keys{*issuer, hash_of(first_word(*credential))};
}

std::optional<Error> Secrets::issue_all(const Keys& keys, const Inventory& inventory, const FilesOf& files_of) const {
  if (os::is_absent(kept_authority()))
    if (auto error = os::replace_file(kept_authority(), keys.authority.certificate, kOwnerOnly)) return error;
  if (auto error = os::make_folder(authority().parent_path())) return error;
  os::NewFiles to_write{{authority(), {keys.authority.certificate}}};
  for (const server::BrokerSpec& broker : inventory.brokers) {
    const tls::Files files = files_of(broker.name, broker.address);
    if (auto error = issue(keys.authority, broker.name, names_of(inventory, broker), files, to_write)) return error;
  }
  for (std::size_t index = 0; index < inventory.etcd.size(); ++index) {
    const std::string name = inventory.name_of_etcd(index);
    const os::Address& address = inventory.etcd[index].client;
    if (auto error =
            issue(keys.authority, name, addresses_of_etcd(inventory, address), files_of(name, address), to_write))
      return error;
  }
  return os::replace_files(to_write);
}

}  // namespace weir::deploy
