#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

struct ssl_st;
struct ssl_session_st;

namespace weir::tls {

/// The latest session that each server has given to the clients of one Context. Resuming it saves checking the
/// certificate again, which is most of a client's work in a handshake. Any thread may use it.
class SessionCache {
 public:
  /// Makes the connection offer that server's session, if there is one.
  void offer(const std::string& server, ssl_st* connection);
  /// Keeps the connection's session if it can be resumed, and if the server showed its certificate for it. A session
  /// therefore cannot be renewed beyond its lifetime.
  void keep(const std::string& server, const ssl_st* connection);

 private:
  static constexpr std::size_t kMostServers = 4096;

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<ssl_session_st>> sessions_;
};

}  // namespace weir::tls
