#include "runtime/etcd/etcd_store.h"

#include "ports/name_keys.h"
#include "runtime/etcd/compression.h"

namespace weir::etcd {

EtcdStore::EtcdStore(Options options)
    : options_(std::move(options)),
      unused_writer_{options_.prefix, options_.writer},
      http_(options_.source, options_.tls, options_.may_be_plain),
      members_(http_, options_.members, options_.notice, [this] { on_moved(); }),
      transactions_(http_, members_, unused_writer_, std::bind_front(&EtcdStore::on_finished, this)),
      name_transactions_(http_, members_, unused_writer_, std::bind_front(&EtcdStore::on_finished, this)) {
  http_.run([this] { members_.keep_checking(); });
}

void EtcdStore::get(std::string key, Writes required, Done done) {
  submit({.key = options_.prefix + key, .required = std::move(required), .done = std::move(done)});
}

void EtcdStore::swap(std::string key, Revision expected, std::string bytes, Writes required, Done done) {
  submit({options_.prefix + key, true, expected, std::move(bytes), std::move(required), std::move(done)});
}

void EtcdStore::submit(Operation operation) {
  const std::string_view key = std::string_view(operation.key).substr(options_.prefix.size());
  Transactions& queue = is_name_key(key) ? name_transactions_ : transactions_;
  // The callback is only moved on the other threads. It is neither copied nor destroyed there.
  compressor_.post([this, &queue, operation = std::move(operation)]() mutable {
    operation.compressed = compressed(operation.bytes);
    http_.run([&queue, operation = std::move(operation)]() mutable { queue.add(std::move(operation)); });
  });
}

void EtcdStore::on_finished(std::vector<Operation> operations, std::vector<Answer> answers) {
  options_.post([operations = std::move(operations), answers = std::move(answers)] {
    for (std::size_t n = 0; n < operations.size(); ++n) operations[n].done(answers[n]);
  });
}

void EtcdStore::list(std::string after, std::string end, std::function<void(const Page&)> done) {
  auto report = [this, shared = std::make_shared<decltype(done)>(std::move(done))](int status, std::string_view body) {
    Page page = status == 200 ? read_page(body) : Page{};
    for (auto& [key, value] : page.values) key.erase(0, options_.prefix.size());
    options_.post([shared, page = std::move(page)] { (*shared)(page); });
  };
  http_.run([this, request = page_request(options_.prefix + after, options_.prefix + end), report = std::move(report)] {
    http_.send({members_[members_.current()], "/v3/kv/range", request, 10s}, report);
  });
}

void EtcdStore::watch(std::string prefix, std::function<void(const std::string& key, const Value&)> changed) {
  auto report = [this, shared = std::make_shared<decltype(changed)>(std::move(changed))](Changes changes) {
    for (auto& [key, value] : changes.values) key.erase(0, options_.prefix.size());
    options_.post([shared, changes = std::move(changes)] {
      for (const auto& [key, value] : changes.values) (*shared)(key, value);
    });
  };
  http_.run([this, prefix = options_.prefix + prefix, report = std::move(report)] { watch_.add(prefix, report); });
}

void EtcdStore::unwatch(std::string prefix) {
  http_.run([this, prefix = options_.prefix + prefix] { watch_.remove(prefix); });
}

void EtcdStore::inspect(Inspection::Done done) {
  auto report = [this, shared = std::make_shared<Inspection::Done>(std::move(done))](auto members) {
    options_.post([shared, members = std::move(members)] { (*shared)(members); });
  };
  http_.run([this, report = std::move(report)] {
    std::make_shared<Inspection>(http_, members_, options_.prefix + "health-check", report)->start();
  });
}

void EtcdStore::on_moved() {
  transactions_.forget_last_responder();
  name_transactions_.forget_last_responder();
  watch_.start();
}

}  // namespace weir::etcd
