#include "deploy/secrets.h"

#include <sys/stat.h>

#include "firm/credential.h"
#include "firm/firm.h"
#include "os/files.h"
#include "tls/certificates.h"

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

/// etcd checks that a peer calls from an address in its certificate, and on one machine all call from this one.
std::vector<std::string> addresses_of_etcd(const os::Address& address) {
  const auto endpoint = os::Endpoint::numeric(address);
  if (address.host == "localhost" || (endpoint && endpoint->is_loopback())) return {address.host, "127.0.0.1"};
  return {address.host};
}

}  // namespace

tls::Files Secrets::files_of(const std::string& name) const {
  return {authority(), folder_ / "tls" / (name + ".pem"), folder_ / "tls" / (name + ".key")};
}

Result<std::string> Secrets::write(const Inventory& inventory) const {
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

  std::map<std::string, std::vector<std::string>> hosts;
  for (const server::Place& broker : inventory.brokers) hosts[broker.name] = {broker.address.host};
  for (std::size_t index = 0; index < inventory.etcd.size(); ++index)
    hosts[inventory.name_of_etcd(index)] = addresses_of_etcd(inventory.etcd[index].client);
  for (const auto& [name, addresses] : hosts) {
    const auto identity = tls::issue(*issuer, name, addresses);
    if (!identity) return identity.error();
    if (auto error = save(*identity, files_of(name).certificate, files_of(name).key)) return *error;
  }

  const auto credential = os::read_file(operator_credential());
  if (!credential) return credential.error();
  return hash_of(credential->substr(0, credential->find('\n')));
}

}  // namespace weir::deploy
