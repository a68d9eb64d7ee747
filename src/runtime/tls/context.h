#pragma once

#include <filesystem>
#include <memory>

#include "weir/error.h"

struct ssl_st;
struct ssl_ctx_st;

namespace weir::tls {

/// Paths of PEM files. One who only calls others may have no certificate and key.
struct Files {
  std::filesystem::path authority, certificate, key;
};

/// Whom to trust and whom to be. Cheap to copy, and usable from any thread. A default one stands for plain TCP.
class Context {
 public:
  enum class Side {
    client,         ///< Checks the server's certificate, and shows its own if it has one.
    server,         ///< Asks callers for no certificate.
    mutual_server,  ///< Talks only to callers with a certificate from the authority.
  };

  Context() = default;
  static Result<Context> load(Side side, const Files& files);

  explicit operator bool() const { return native_ != nullptr; }

  /// OpenSSL's state for one connection, which the caller must free. A caller names the `host` that it means to reach.
  ssl_st* begin(const std::string& host = {}) const;

 private:
  std::shared_ptr<ssl_ctx_st> native_;
  Side side_ = Side::client;
};

/// Why OpenSSL last failed on this thread. Forgets it too.
std::string take_complaint();

}  // namespace weir::tls
