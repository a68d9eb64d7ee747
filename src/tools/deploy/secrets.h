#pragma once

#include <functional>

#include "runtime/tls/certificates.h"
#include "tools/deploy/inventory.h"

namespace weir::deploy {

/// The part of a plan's folder that holds its authority, and that goes to no machine:
///
///     tls/ca.pem                     the authority's certificate, for clients
///     private/ca.pem, ca.key         the same, and its key, which are needed only to plan again
///     private/operator.credential    in a secure cluster
///
/// No file in private/ is ever replaced, since none can be made again.
class Secrets {
 public:
  explicit Secrets(std::filesystem::path plan_folder) : folder_(std::move(plan_folder)) {}

  std::filesystem::path authority() const { return folder_ / "tls" / "ca.pem"; }
  std::filesystem::path operator_credential() const { return folder_ / "private" / "operator.credential"; }

  /// Gives the files for the process that has this name and address.
  using FilesOf = std::function<tls::Files(const std::string& name, const os::Address& address)>;

  struct Keys {
    tls::Identity authority;
    std::string operator_hash;
  };

  /// Reads the secrets. It makes them only for a new plan whose folder has no trace of an authority. If any are
  /// missing otherwise, it says which, and changes nothing.
  Result<Keys> read_or_make(const Inventory& inventory, bool is_new_plan) const;
  /// Issues a new certificate for every process.
  [[nodiscard]] std::optional<Error> issue_all(const Keys& keys, const Inventory& inventory,
                                               const FilesOf& files_of) const;

 private:
  std::filesystem::path authority_key() const { return folder_ / "private" / "ca.key"; }
  std::filesystem::path kept_authority() const { return folder_ / "private" / "ca.pem"; }
  std::optional<Error> make(const Inventory& inventory) const;

  std::filesystem::path folder_;
};

}  // namespace weir::deploy
