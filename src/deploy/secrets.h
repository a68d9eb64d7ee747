#pragma once

#include "deploy/inventory.h"

namespace weir::deploy {

/// The part of a plan's folder that makes a cluster secure:
///
///     tls/ca.pem                     the authority's certificate, for clients too
///     tls/NAME.pem, tls/NAME.key     for one broker or etcd member
///     private/ca.key                 needed only to plan again
///     private/operator.credential
class Secrets {
 public:
  explicit Secrets(std::filesystem::path plan_folder) : folder_(std::move(plan_folder)) {}

  std::filesystem::path authority() const { return folder_ / "tls" / "ca.pem"; }
  std::filesystem::path operator_credential() const { return folder_ / "private" / "operator.credential"; }
  tls::Files files_of(const std::string& name) const;

  /// Issues fresh certificates to all, keeping any authority and credential that are there. Gives the credential's
  /// hash.
  Result<std::string> write(const Inventory& inventory) const;

 private:
  std::filesystem::path folder_;
};

}  // namespace weir::deploy
