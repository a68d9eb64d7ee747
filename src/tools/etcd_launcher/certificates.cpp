#include "tools/etcd_launcher/certificates.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "runtime/os/files.h"
#include "tools/etcd_launcher/waiting.h"

namespace weir::launcher {
namespace {

/// The file never shrinks, so that one write replaces it and no reader finds it empty.
bool overwrite(const os::Descriptor& file, std::string text) {
  text.resize(std::max<off_t>(std::ssize(text), lseek(*file, 0, SEEK_END)), '\n');
  return pwrite(*file, text.data(), text.size(), 0) == std::ssize(text);
}

}  // namespace

Result<Certificates> Certificates::load(const std::optional<tls::Files>& files) {
  Certificates certificates;
  if (!files) return certificates;
  const auto as_client = tls::Context::load(tls::Context::Side::client, *files);
  if (!as_client) return as_client.error();
  const auto as_server = tls::Context::load(tls::Context::Side::mutual_server, *files);
  if (!as_server) return as_server.error();
  certificates.files_ = files;
  certificates.as_client_ = *as_client;
  certificates.as_server_ = *as_server;
  certificates.authority_copy_ = os::Descriptor(memfd_create("authority", 0));
  certificates.pair_copy_ = os::Descriptor(memfd_create("certificate", 0));
  if (auto error = certificates.renew()) return *error;
  return certificates;
}

std::optional<tls::Files> Certificates::for_etcd() const {
  if (!files_) return std::nullopt;
  const auto path_of = [](const os::Descriptor& copy) { return fmt::format("/proc/self/fd/{}", *copy); };
  return tls::Files{path_of(authority_copy_), path_of(pair_copy_), path_of(pair_copy_)};
}

void Certificates::keep_renewing(const std::stop_token& stop) {
  for (std::string told; files_ && !stop.stop_requested(); wait_a_moment()) {
    const std::string trouble = renew().value_or(Error{}).message;
    if (std::exchange(told, trouble) != trouble && !trouble.empty()) os::log("etcd_certificates_kept", trouble);
  }
}

Result<Certificates::Texts> Certificates::read() const {
  const auto authority = os::read_text_file(files_->authority), certificate = os::read_text_file(files_->certificate),
             key = os::read_text_file(files_->key);
  if (!authority) return authority.error();
  if (!certificate) return certificate.error();
  if (!key) return key.error();
  return Texts{*authority + '\n', *certificate + '\n' + *key + '\n'};
}

std::optional<Error> Certificates::renew() {
  const Result<Texts> texts = read();
  if (!texts) return texts.error();
  if (*texts == in_use_) return std::nullopt;
  if (auto error = as_client_.reload()) return error;
  if (auto error = as_server_.reload()) return error;
  // The contexts have checked the files, which says nothing of our texts if those have changed meanwhile.
  if (const Result<Texts> again = read(); !again || *again != *texts) return renew();
  if (!overwrite(authority_copy_, texts->authority) || !overwrite(pair_copy_, texts->certificate_and_key))
    return os::last_error("cannot copy the certificates for etcd");
  in_use_ = *texts;
  return std::nullopt;
}

}  // namespace weir::launcher
