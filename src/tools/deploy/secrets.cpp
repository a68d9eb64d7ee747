#include "tools/deploy/secrets.h"

#include <sys/stat.h>

#include "core/tenant/credential.h"
#include "core/tenant/tenant.h"
#include "runtime/os/files.h"
#include "runtime/tls/certificates.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;

constexpr mode_t kOwnerOnly = S_IRUSR | S_IWUSR;

bool is_there(const fs::path& file) { return access(file.c_str(), F_OK) == 0; }

std::optional<Error> save(const tls::Identity& identity, const fs::path& certificate, const fs::path& key) {
  if (auto error = os::replace_file(key, identity.key, kOwnerOnly)) return error;
  return os::replace_file(certificate, identity.certificate);
}

Result<tls::Identity> read_identity(const fs::path& certificate_file, const fs::path& key_file) {
  const auto certificate = os::read_file(certificate_file), key = os::read_file(key_file);
  if (!certificate || !key) return certificate ? key.error() : certificate.error();
  return tls::Identity{*certificate, *key};
}

std::optional<Error> issue(const tls::Identity& issuer, const std::string& name, const std::vector<std::string>& hosts,
                           const tls::Files& files) {
  const auto identity = tls::issue(issuer, name, hosts);
  if (!identity) return identity.error();
  if (auto error = os::make_folder(files.key.parent_path())) return error;
  if (auto error = os::replace_file(files.authority, issuer.certificate)) return error;
  return save(*identity, files.certificate, files.key);
}

/// etcd checks that a peer calls from an address in its certificate. A machine may call from any address that it has,
/// and within one machine all call from 127.0.0.1.
std::vector<std::string> addresses_of_etcd(const Inventory& inventory, const os::Address& address) {
  std::vector<std::string> hosts{address.host};
  for (const auto& [host, machine] : inventory.machines)
    if (machine == inventory.machine_of(address) && host != address.host) hosts.push_back(host);
  const auto endpoint = os::Endpoint::numeric(address);
  if (address.host == "localhost" || (endpoint && endpoint->is_loopback())) hosts.push_back("127.0.0.1");
  return hosts;
}

}  // namespace

Result<std::string> Secrets::write(const Inventory& inventory, const FilesOf& files_of) const {
  const fs::path authority_key = folder_ / "private" / "ca.key";
  for (const fs::path& file : {authority(), authority_key})
    if (auto error = os::make_folder(file.parent_path())) return *error;
  if (!is_there(authority())) {
    if (auto error = os::replace_file(operator_credential(), new_credential(kOperator) + '\n', kOwnerOnly))
      return *error;
    if (auto error = save(tls::make_authority("Weir " + inventory.cluster), authority(), authority_key)) return *error;
  }
  const auto issuer = read_identity(authority(), authority_key);
  if (!issuer) return issuer.error();

  for (const server::BrokerSpec& broker : inventory.brokers) {
    const tls::Files files = files_of(broker.name, broker.address);
    if (auto error = issue(*issuer, broker.name, {broker.address.host}, files)) return *error;
  }
  for (std::size_t index = 0; index < inventory.etcd.size(); ++index) {
    const std::string name = inventory.name_of_etcd(index);
    const os::Address& address = inventory.etcd[index].client;
    if (auto error = issue(*issuer, name, addresses_of_etcd(inventory, address), files_of(name, address)))
      return *error;
  }

  const auto credential = os::read_file(operator_credential());
  if (!credential) return credential.error();
  return hash_of(credential->substr(0, credential->find('\n')));
}

}  // namespace weir::deploy
