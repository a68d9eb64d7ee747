#include "runtime/etcd/messages.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <charconv>
#include <map>

#include "runtime/etcd/compression.h"
#include "runtime/http/base64.h"

namespace weir::etcd {
namespace {

namespace json = boost::json;
using http::from_base64;
using http::to_base64;

// The gateway leaves out whatever is zero, false or empty, so a missing field reads as that.

const json::value& field(const json::value& object, std::string_view name) {
  static const json::value kMissing;
  const json::value* found = object.is_object() ? object.get_object().if_contains(name) : nullptr;
  return found ? *found : kMissing;
}

const json::array& list(const json::value& value) {
  static const json::array kEmpty;
  return value.is_array() ? value.get_array() : kEmpty;
}

std::string_view text(const json::value& value) {
  return value.is_string() ? std::string_view(value.get_string()) : "";
}
bool is_true(const json::value& value) { return value.is_bool() && value.get_bool(); }
std::uint64_t number(const json::value& value) { return std::strtoull(std::string(text(value)).c_str(), nullptr, 10); }

json::value parse(std::string_view response) {
  json::error_code failure;
  return json::parse(response, failure);
}

Store::Revision revision_of(const json::value& response) {
  return number(field(field(response, "header"), "revision"));
}

Store::Value value_of(const json::value& pair) {
  return {decompressed(from_base64(text(field(pair, "value")))), number(field(pair, "mod_revision"))};
}

void add(Changes& changes, const json::value& pair) {
  changes.values.emplace_back(from_base64(text(field(pair, "key"))), value_of(pair));
  changes.through = std::max(changes.through, changes.values.back().second.revision);
}

std::string keys_under(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();  // Keys are text, so the last byte is below 0xff.
  return fmt::format(R"("key":"{}","range_end":"{}")", to_base64(prefix), to_base64(end));
}

std::string get_request(std::string_view key) {
  return fmt::format(R"({{"request_range":{{"key":"{}"}}}})", to_base64(key));
}

std::string put_request(std::string_view key, std::string_view stored) {
  return fmt::format(R"({{"request_put":{{"key":"{}","value":"{}"}}}})", to_base64(key), to_base64(stored));
}

std::string request_for(const Operation& operation) {
  const std::string key = fmt::format(R"("key":"{}")", to_base64(operation.key));
  std::string get = get_request(operation.key);
  if (!operation.is_swap) return get;
  const std::string write = operation.bytes.empty()
                                ? fmt::format(R"({{"request_delete_range":{{{}}}}})", key)
                                : put_request(operation.key, operation.compressed.value_or(operation.bytes));
  return fmt::format(
      R"({{"request_txn":{{"compare":[{{{},"target":"MOD","mod_revision":"{}"}}],"success":[{}],"failure":[{}]}}}})",
      key, operation.expected, write, get);
}

std::optional<Store::Answer> answer_to_get(const json::value& response) {
  const json::value& range = field(response, "response_range");
  if (!range.is_object()) return std::nullopt;
  const json::array& pairs = list(field(range, "kvs"));
  return Store::Answer{.reached = true, .value = pairs.empty() ? Store::Value{} : value_of(pairs.front())};
}

std::optional<Store::Answer> answer_to_swap(const json::value& response, const Operation& swap,
                                            Store::Revision revision) {
  const json::value& nested = field(response, "response_txn");
  if (is_true(field(nested, "succeeded"))) {
    return Store::Answer{.reached = true, .swapped = true, .value = {swap.bytes, swap.bytes.empty() ? 0 : revision}};
  }
  const json::array& responses = list(field(nested, "responses"));
  return responses.empty() ? std::nullopt : answer_to_get(responses.front());
}

std::string key_of_writer(const std::string& prefix, std::uint64_t id) {
  return fmt::format("{}writers/{}", prefix, id);
}

std::string is_at_revision(std::string_view key, Store::Revision revision) {
  return fmt::format(R"({{"key":"{}","target":"MOD","mod_revision":"{}"}})", to_base64(key), revision);
}

/// Comparisons that hold if etcd has every write that the operations require.
std::vector<std::string> requirements(const std::string& prefix, const std::vector<Operation>& operations) {
  std::map<std::uint64_t, Store::Revision> by_writer;
  for (const Operation& operation : operations) {
    for (const auto& [revision, writer] : operation.required)
      if (revision != 0) by_writer[writer] = std::max(by_writer[writer], revision);
  }
  std::vector<std::string> comparisons;
  for (const auto& [writer, revision] : by_writer) {
    comparisons.push_back(fmt::format(R"({{"key":"{}","target":"MOD","result":"GREATER","mod_revision":"{}"}})",
                                      to_base64(key_of_writer(prefix, writer)), revision - 1));
  }
  return comparisons;
}

}  // namespace

std::string transaction_request(const Writer& writer, const std::vector<Operation>& operations) {
  std::vector<std::string> requests;
  for (const Operation& operation : operations) requests.push_back(request_for(operation));
  const std::string last_writer = writer.prefix + "last-writer";
  std::vector<std::string> comparisons = requirements(writer.prefix, operations);
  std::string if_refused;
  if (std::ranges::any_of(operations, &Operation::is_swap)) {
    const std::string own_key = key_of_writer(writer.prefix, writer.id);
    comparisons.push_back(is_at_revision(own_key, writer.last_write));
    const std::string resent_key = fmt::format("{}resent/{}", writer.prefix, writer.id);
    comparisons.push_back(is_at_revision(resent_key, 0));
    if_refused = get_request(own_key) + "," + get_request(resent_key);
    if (writer.successor) requests.push_back(put_request(resent_key, ""));
    const std::uint64_t id = writer.successor ? writer.successor : writer.id;
    requests.push_back(put_request(key_of_writer(writer.prefix, id), ""));
    requests.push_back(put_request(last_writer, std::to_string(id)));
  }
  requests.push_back(get_request(last_writer));
  return fmt::format(R"({{"compare":[{}],"success":[{}],"failure":[{}]}})", fmt::join(comparisons, ","),
                     fmt::join(requests, ","), if_refused);
}

std::string final_refusal_in(int status, std::string_view response) {
  constexpr int kInvalid = 400, kUnauthenticated = 401, kForbidden = 403, kExhausted = 429;
  if (status != kInvalid && status != kUnauthenticated && status != kForbidden && status != kExhausted) return {};
  std::string reason(text(field(parse(response), "message")));
  return reason.ends_with("too many requests") ? "" : reason;
}

std::string failing_swap_request(const std::string& key) {
  // An empty etcd is at revision 1, so no key was ever written at that revision.
  constexpr Store::Revision kImpossibleRevision = 1;
  return fmt::format(R"({{"success":[{}]}})", request_for({key, true, kImpossibleRevision, "never written"}));
}

std::optional<Outcome> read_transaction(std::string_view response, const Writer& writer,
                                        const std::vector<Operation>& operations) {
  const json::value whole = parse(response);
  const Store::Revision revision = revision_of(whole);
  if (revision == 0) return std::nullopt;
  Outcome outcome{.raft_term = number(field(field(whole, "header"), "raft_term"))};
  const json::array& responses = list(field(whole, "responses"));
  if (!is_true(field(whole, "succeeded"))) {
    const auto own_key = responses.empty() ? std::nullopt : answer_to_get(responses.front());
    const auto resent_key = responses.size() < 2 ? std::nullopt : answer_to_get(responses[1]);
    outcome.is_writer_stale =
        (own_key && own_key->value.revision != writer.last_write) || (resent_key && resent_key->value.revision != 0);
    outcome.answers.assign(operations.size(), {.reached = true, .lacks_required = true});
    return outcome;
  }

  const auto last_writer = responses.size() > operations.size() ? answer_to_get(responses.back()) : std::nullopt;
  if (!last_writer) return std::nullopt;
  for (const Operation& operation : operations) {
    const json::value& part = responses[outcome.answers.size()];
    auto answer = operation.is_swap ? answer_to_swap(part, operation, revision) : answer_to_get(part);
    if (!answer) return std::nullopt;
    answer->newest = {last_writer->value.revision, std::strtoull(last_writer->value.bytes.c_str(), nullptr, 10)};
    outcome.answers.push_back(std::move(*answer));
  }
  return outcome;
}

bool has_leader(std::string_view response) { return number(field(parse(response), "leader")) != 0; }

Store::Revision applied_revision(std::string_view response) { return revision_of(parse(response)); }

std::string alarm_in(std::string_view response) {
  constexpr std::string_view kLabel = "alarm:";  // As in "memberID:123 alarm:NOSPACE ".
  const json::value whole = parse(response);
  for (const json::value& error : list(field(whole, "errors"))) {
    const std::size_t label = text(error).find(kLabel);
    if (label == std::string_view::npos) continue;
    const std::string_view rest = text(error).substr(label + kLabel.size());
    return std::string(rest.substr(0, rest.find(' ')));
  }
  return {};
}

std::uint64_t bytes_in_use(std::string_view response) { return number(field(parse(response), "dbSizeInUse")); }

double quota_in(std::string_view page) {
  constexpr std::string_view kLabel = "\netcd_server_quota_backend_bytes ";
  const std::size_t label = page.find(kLabel);
  double bytes = 0;
  if (label != page.npos) std::from_chars(page.data() + label + kLabel.size(), page.data() + page.size(), bytes);
  return bytes;
}

std::string range_request(const std::string& prefix) { return fmt::format("{{{}}}", keys_under(prefix)); }

std::string ranges_request(const std::vector<std::string>& prefixes, Store::Revision changed_after) {
  std::vector<std::string> requests;
  for (const std::string& prefix : prefixes)
    requests.push_back(
        fmt::format(R"({{"request_range":{{{},"min_mod_revision":"{}"}}}})", keys_under(prefix), changed_after + 1));
  return fmt::format(R"({{"success":[{}]}})", fmt::join(requests, ","));
}

std::optional<Changes> read_ranges(std::string_view response) {
  const json::value whole = parse(response);
  Changes changes{.through = revision_of(whole)};
  if (changes.through == 0) return std::nullopt;
  for (const json::value& part : list(field(whole, "responses")))
    for (const json::value& pair : list(field(field(part, "response_range"), "kvs"))) add(changes, pair);
  return changes;
}

std::string page_request(const std::string& after, const std::string& end) {
  constexpr int kKeysInPage = 2000;
  return fmt::format(R"({{"key":"{}","range_end":"{}","limit":{}}})", to_base64(after + '\0'), to_base64(end),
                     kKeysInPage);
}

Store::Page read_page(std::string_view response) {
  const json::value whole = parse(response);
  if (revision_of(whole) == 0) return {};
  Changes changes;
  for (const json::value& pair : list(field(whole, "kvs"))) add(changes, pair);
  return {.reached = true, .has_more = is_true(field(whole, "more")), .values = std::move(changes.values)};
}

std::string watch_request(const std::vector<std::string>& prefixes, Store::Revision after) {
  std::string requests;
  for (const std::string& prefix : prefixes)
    requests += fmt::format(R"({{"create_request":{{{},"start_revision":"{}","filters":["NODELETE"]}}}})",
                            keys_under(prefix), after + 1);
  return requests;
}

std::optional<Changes> read_watch_line(std::string_view line) {
  const json::value whole = parse(line);
  const json::value& result = field(whole, "result");
  if (!result.is_object() || is_true(field(result, "canceled"))) return std::nullopt;
  // The header's revision may be ahead of what this watch has been sent, so only the events count.
  Changes changes{.confirms_watch = is_true(field(result, "created"))};
  for (const json::value& event : list(field(result, "events"))) add(changes, field(event, "kv"));
  return changes;
}

}  // namespace weir::etcd
