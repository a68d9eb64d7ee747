#include "client/tls_config.h"

#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "base/text.h"
#include "client/forks.h"

namespace weir::client {
namespace {

/// A variable that was filled from a file may have kept its line end.
std::string environment_variable(const char* name) {
  const char* const set = std::getenv(name);
  const std::string_view value = set ? set : "";
  const std::string_view plain = plain_line(value.substr(0, value.find_last_not_of("\r\n") + 1));
  return std::string(plain.empty() ? value : plain);
}

/// `origin` names the text in a message, which must not show the text itself.
Result<std::string> credential_in(std::string_view text, const std::string& origin) {
  std::string credential = first_word(text);
  if (credential.empty()) return Error{Code::invalid_config, "cannot read a credential from " + origin};
  if (printable(credential) != credential)
    return Error{Code::invalid_config, origin + " is not UTF-8 text: save it as that"};
  return credential;
}

/// Only the environment may name a file, because an option could hold whatever a gateway's own client sent.
Result<std::string> credential_for(const ClientOptions& options) {
  if (!options.credential.empty()) return credential_in(options.credential, "the credential's option");
  const std::string value = environment_variable("WEIR_CREDENTIAL");
  if (value.empty()) return value;
  if (!value.starts_with('@')) return credential_in(value, "WEIR_CREDENTIAL or --credential");
  const std::string file = value.substr(1);
  return credential_in((std::ostringstream() << std::ifstream(file).rdbuf()).str(), file);
}

}  // namespace

Result<tls::Context> context_for(const std::string& authority) {
  static std::mutex mutex;
  // It is never destroyed, since an exit handler may make a client.
  static auto& contexts = *new std::map<std::pair<std::string, std::filesystem::file_time_type>, tls::Context>;
  std::error_code reported_below;
  const std::pair version(authority, std::filesystem::last_write_time(authority, reported_below));
  const ForkGuard guard;
  const std::lock_guard lock(mutex);
  if (const auto found = contexts.find(version); found != contexts.end()) return found->second;
  auto context = tls::Context::load(tls::Context::Side::client, {authority});
  if (context) contexts.emplace(version, *context);
  return context;
}

Result<tls::Context> configure_tls(ClientOptions& options) {
  if (options.ca.empty()) options.ca = environment_variable("WEIR_CA");
  auto credential = credential_for(options);
  if (!credential) return credential.error();
  options.credential = std::move(*credential);
  if (!options.ca.empty()) {
    // It is read again later, when the program may be in another folder.
    std::error_code failure;
    if (const auto path = std::filesystem::absolute(options.ca, failure); !failure) options.ca = path;
    return context_for(options.ca);
  }
  if (options.credential.empty()) return tls::Context();
  return Error{Code::invalid_config, "a credential is sent only over TLS: name the cluster's authority too (WEIR_CA)"};
}

}  // namespace weir::client
