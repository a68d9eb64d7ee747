#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "weir/error.h"

struct ssl_st;
struct ssl_ctx_st;

namespace weir::tls {

class SessionCache;

/// Paths of PEM files. A client may leave the certificate and the key empty.
struct Files {
  std::filesystem::path authority, certificate, key;
};

/// A server shows this in place of its own certificate to a client that asks for any name in it but `own_host`.
struct SecondCertificate {
  std::filesystem::path certificate, key;
  std::string own_host;
  std::string needed_name;  ///< Unless it is empty, a certificate that lacks it is refused.
};

/// The trusted authority and our own certificate, for one side of TLS. It is cheap to copy, and any thread may use it.
/// A default-constructed one means plain TCP.
class Context {
 public:
  enum class Side {
    client,         ///< Checks the server's certificate, and shows its own if it has one.
    server,         ///< Does not ask clients for a certificate.
    mutual_server,  ///< Accepts only clients with a certificate from the authority.
  };

  Context() = default;
  static Result<Context> load(Side side, const Files& files, std::optional<SecondCertificate> second = {});

  explicit operator bool() const { return loaded_ != nullptr; }

  /// Reads the files again, for the later connections of this and all its copies. If that fails, nothing changes.
  [[nodiscard]] std::optional<Error> reload() const;

  /// How long is left until the first of our own chain's certificates and the authority that signed it expires. It may
  /// be negative.
  std::chrono::seconds validity_left() const;

  /// Creates OpenSSL's state for one connection, which the caller must free. A client names the `host` that it expects.
  ssl_st* begin(const std::string& host = {}) const;

  /// Only a client has one.
  const std::shared_ptr<SessionCache>& sessions() const { return sessions_; }

 private:
  struct Loaded;
  std::shared_ptr<Loaded> loaded_;
  std::shared_ptr<SessionCache> sessions_;
};

/// How long is left until the certificate that the other side showed expires. It may be negative.
std::optional<std::chrono::seconds> peer_validity_left(const ssl_st* connection);

/// Returns why OpenSSL failed on this thread, and clears its error queue.
std::string take_error();

}  // namespace weir::tls
