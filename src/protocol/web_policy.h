#pragma once

#include <string>

#include "base/buffer.h"

namespace weir {

/// Keeps foreign web pages away from a broker without security. Listening only on loopback does not do that, because a
/// browser lets any page send requests and open WebSockets there. The browser does say whose page it is (Origin), and
/// under which name it found the server (Host). A page's owner can make any name of theirs lead to our address.
class WebPolicy {
 public:
  /// Takes the names or addresses that the broker is configured with.
  explicit WebPolicy(const std::string& own_host) : WebPolicy(own_host, own_host) {}
  WebPolicy(std::string own_host, std::string advertised_host)
      : own_host_(std::move(own_host)), advertised_host_(std::move(advertised_host)) {}

  /// Takes the values of the two header fields. One that is absent is empty.
  bool admits(Bytes host, Bytes origin) const;

  static constexpr Bytes kRefusal =
      "A cluster without security serves only requests for its own address, from no web page or a local one.\n";

 private:
  std::string own_host_, advertised_host_;
};

}  // namespace weir
