#include "client/servers.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <charconv>

#include "base/text.h"
#include "protocol/client/connection.h"

namespace weir::client {
namespace {

/// Returns what is wrong, or null.
const char* fault_in(std::string_view server) {
  if (server.find("://") != server.npos) return "is a URL; leave out its scheme";
  if (server.find_first_of(" \t\r\n,;") != server.npos) return "seems to be several servers";
  const std::size_t colon = server.rfind(':');
  if (colon == server.npos || server.ends_with(']'))
    return "has no port; a broker's is 7400 unless its plan says otherwise";
  std::uint16_t port = 0;
  const auto [end, failure] = std::from_chars(server.begin() + colon + 1, server.end(), port);
  if (failure != std::errc() || end != server.end() || port == 0) return "has no port from 1 to 65535";
  const std::string_view host = server.substr(0, colon);
  if (host.empty()) return "has no host";
  if (host.ends_with(':')) return "has no port, or is an IPv6 address without its brackets";
  return host.find_first_of("/@") == host.npos ? nullptr : "has more than a host before its port";
}

}  // namespace

Error check_servers(const std::vector<std::string>& servers) {
  Error first;
  for (const std::string& written : servers) {
    const std::string server = boost::algorithm::trim_copy(written, std::locale::classic());
    if (server.empty()) continue;
    const char* const fault = fault_in(wire::part_to_dial(server));
    if (!fault) return {};
    if (first.code == Code::ok)
      first = {Code::invalid_config, fmt::format("a server is HOST:PORT, but '{}' {}", printable(server), fault)};
  }
  return first;
}

}  // namespace weir::client
