#pragma once

#include <stop_token>

#include "runtime/os/descriptor.h"
#include "runtime/tls/context.h"

namespace weir::launcher {

/// A member's certificates, as the launcher and etcd use them. One thread at a time may renew them.
///
/// etcd reads its certificate and key for each connection, and fails on a byte order mark or on a pair that is half
/// renewed. So it reads only copies in memory, which it inherits, and which change only to a pair that has been
/// checked.
class Certificates {
 public:
  /// Without files, the contexts mean plain TCP.
  static Result<Certificates> load(const std::optional<tls::Files>& files);

  const tls::Context& as_client() const { return as_client_; }
  const tls::Context& as_server() const { return as_server_; }
  /// The paths of the copies, which hold in this process and in any program that it becomes or starts.
  std::optional<tls::Files> for_etcd() const;

  /// Takes up renewed files, until it is asked to stop.
  void keep_renewing(const std::stop_token& stop);

 private:
  struct Texts {
    std::string authority, certificate_and_key;
    friend bool operator==(const Texts&, const Texts&) = default;
  };

  Result<Texts> read() const;
  /// If the files are unusable, nothing changes.
  std::optional<Error> renew();

  std::optional<tls::Files> files_;
  tls::Context as_client_, as_server_;
  os::Descriptor authority_copy_, pair_copy_;
  Texts in_use_;
};

}  // namespace weir::launcher
