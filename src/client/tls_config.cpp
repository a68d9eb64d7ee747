#include "client/tls_config.h"

#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "base/text.h"
#include "client/forks.h"

namespace weir::client {
namespace {

std::string environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

/// Only the environment may name a file, because an option could hold whatever a gateway's own client sent.
Result<std::string> credential_in_environment() {
  std::string credential = environment_variable("WEIR_CREDENTIAL");
  if (!credential.starts_with('@')) return credential;
  const std::string file = credential.substr(1);
  credential = first_word((std::ostringstream() << std::ifstream(file).rdbuf()).str());
  if (credential.empty()) return Error{Code::invalid_config, "cannot read a credential from " + file};
  if (printable(credential) != credential)
    return Error{Code::invalid_config, file + " is not UTF-8 text: save it as that"};
  return credential;
}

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

}  // namespace

Result<tls::Context> configure_tls(ClientOptions& options) {
  if (options.ca.empty()) options.ca = environment_variable("WEIR_CA");
  if (options.credential.empty()) {
    auto credential = credential_in_environment();
    if (!credential) return credential.error();
    options.credential = std::move(*credential);
  }
  if (!options.ca.empty()) return context_for(options.ca);
  if (options.credential.empty()) return tls::Context();
  return Error{Code::invalid_config, "a credential is sent only over TLS: name the cluster's authority too (WEIR_CA)"};
}

}  // namespace weir::client
