#include "protocol/web_policy.h"

#include <algorithm>

namespace weir {
namespace {

std::string in_lower_case(Bytes text) {
  std::string lower(text);
  for (char& letter : lower)
    if (letter >= 'A' && letter <= 'Z') letter = static_cast<char>(letter - 'A' + 'a');
  return lower;
}

/// Takes HOST, HOST:PORT or [IPV6]:PORT.
std::string host_in(Bytes authority) {
  if (authority.starts_with('[')) return in_lower_case(authority.substr(1, authority.find(']') - 1));
  return in_lower_case(authority.substr(0, authority.find(':')));
}

/// No name can look like this, since a top-level domain is never a number.
bool is_address(Bytes host) {
  return host.find(':') != Bytes::npos || host.find_first_not_of("0123456789.") == Bytes::npos;
}

bool is_loopback(Bytes host) {
  return host == "localhost" || host == "::1" || (host.starts_with("127.") && is_address(host));
}

}  // namespace

bool WebPolicy::admits(Bytes host, Bytes origin) const {
  const std::string asked = host_in(host), own = in_lower_case(own_host_);
  if (!is_address(asked) && !is_loopback(asked) && asked != own && asked != in_lower_case(advertised_host_))
    return false;
  if (origin.empty()) return true;
  const std::size_t scheme_end = origin.find("://");
  if (scheme_end == Bytes::npos) return false;  // Any page can make its origin "null".
  const std::string page = host_in(origin.substr(scheme_end + 3));
  return is_loopback(page) || page == own || page == asked;
}

}  // namespace weir
