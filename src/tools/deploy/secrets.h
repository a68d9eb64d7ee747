#pragma once

#include <functional>

#include "tools/deploy/inventory.h"

namespace weir::deploy {

/// The part of a plan's folder that makes a cluster secure, and that goes to no machine:
///
///     tls/ca.pem                     the authority's certificate, for clients
///     private/ca.key                 needed only to plan again
///     private/operator.credential
class Secrets {
 public:
  explicit Secrets(std::filesystem::path plan_folder) : folder_(std::move(plan_folder)) {}

  std::filesystem::path authority() const { return folder_ / "tls" / "ca.pem"; }
  std::filesystem::path operator_credential() const { return folder_ / "private" / "operator.credential"; }

  /// Gives the files for the process that has this name and address.
  using FilesOf = std::function<tls::Files(const std::string& name, const os::Address& address)>;

  /// Issues a new certificate for every process, and keeps any existing authority and operator's credential. Returns
  /// the credential's hash.
  Result<std::string> write(const Inventory& inventory, const FilesOf& files_of) const;

 private:
  std::filesystem::path folder_;
};

}  // namespace weir::deploy
