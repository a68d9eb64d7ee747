#include "runtime/tls/session_cache.h"

#include <openssl/ssl.h>

namespace weir::tls {
namespace {

/// OpenSSL spoils the session of a connection that ends abruptly, so no connection shares one with the cache.
std::shared_ptr<SSL_SESSION> copy_of(const SSL_SESSION* session) {
  return {SSL_SESSION_dup(session), SSL_SESSION_free};
}

}  // namespace

// The cache is only a saving, so it never waits for its lock. A forked child may have inherited that locked.

void SessionCache::offer(const std::string& server, SSL* connection) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  const auto found = sessions_.find(server);
  if (found != sessions_.end()) SSL_set_session(connection, copy_of(found->second.get()).get());
}

void SessionCache::keep(const std::string& server, const SSL* connection) {
  const SSL_SESSION* session = SSL_get0_session(connection);
  if (!session || !SSL_SESSION_is_resumable(session) || SSL_session_reused(connection)) return;
  const std::shared_ptr<SSL_SESSION> copy = copy_of(session);
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !copy) return;
  if (sessions_.size() >= kMostServers) sessions_.clear();
  sessions_[server] = copy;
}

}  // namespace weir::tls
