#include "admin/console/trials.h"

#include <fmt/format.h>

#include <random>

#include "admin/status/fields.h"
#include "core/tenant/credential.h"
#include "jsonl/write.h"

namespace weir::console {
namespace {

namespace json = boost::json;

constexpr std::size_t kMaxTrials = 8, kEventsSampled = 3, kMaxLines = 64;
constexpr std::size_t kValuesShown = 10, kMostSnapshotBytes = 64 << 10;
constexpr Duration kAbandonedAfter = 15s, kEraseTimeout = 500ms, kPoll = 20ms;
constexpr SubscriptionId kTheSubscription = 1;

std::string random_word() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace

class Trials::Trial {
 public:
  Trial(Loop& loop, const ClientOptions& cluster)
      : credential_(cluster.credential),
        client_(loop, cluster),
        session_(client_.session({.on_event = std::bind_front(&Trial::on_event, this),
                                  .on_answer = std::bind_front(&Trial::on_answer, this),
                                  .on_ended = [this](const Ending& ending) { ended_ = ending.error; },
                                  .on_waiting = std::bind_front(&Trial::on_waiting, this),
                                  .on_snapshot = std::bind_front(&Trial::on_last_value, this),
                                  .snapshot_bytes = kMostSnapshotBytes})) {}
  ~Trial() { session_.erase(kEraseTimeout); }

  /// The session's name as an operator would give it, with the tenant in front.
  std::string name() const {
    return credential_.empty() ? session_.name() : fmt::format("{}/{}", tenant_of(credential_), session_.name());
  }
  bool belongs_to(const Call& call) const { return call.cluster.credential == credential_; }
  bool is_abandoned() const { return Instant::clock::now() - read_at_ > kAbandonedAfter; }

  /// Only one change is in flight, because its answer decides whether the next is a subscribe or a modify. A newer
  /// filter replaces one that is waiting.
  void set_filter(std::string filter) {
    wanted_ = std::move(filter);
    if (!asked_) send_change();
  }

  Result<json::value> read() {
    if (ended_.code != Code::ok) return ended_;
    const Instant now = Instant::clock::now();
    const double seconds = (now - read_at_) / 1.0s;
    read_at_ = now;
    sampled_ = 0;
    return json::value{
        {"lines", std::exchange(lines_, {})}, {"events", std::exchange(events_, 0)}, {"seconds", seconds}};
  }

 private:
  void send_change() {
    asked_ = std::exchange(wanted_, std::nullopt);
    asked_at_ = Instant::clock::now();
    if (is_subscribed_)
      session_.modify(kTheSubscription, *asked_, 0, {.snapshot = true});
    else
      session_.subscribe(kTheSubscription, *asked_, 0, {.snapshot = true});
  }

  void on_answer(const ChangeAnswer& answer) {
    is_subscribed_ |= answer.code == Code::ok;
    if (lines_.size() == kMaxLines) lines_.erase(lines_.begin());
    lines_.push_back({{"type", answer.code == Code::ok ? jsonl::name_of(answer.op) : "refusal"},
                      {"filter", *asked_},
                      {"message", answer.message},
                      {"took_ms", (Instant::clock::now() - asked_at_) / 1us / 1e3}});
    sampled_ = values_ = 0;
    asked_.reset();
    if (wanted_) send_change();
  }

  void on_waiting(std::string_view reason) {
    if (asked_ && lines_.size() < kMaxLines) lines_.push_back({{"type", "waiting"}, {"message", reason}});
  }

  void on_event(const Delivery& delivery) {
    ++events_;
    if (++sampled_ <= kEventsSampled) show("event", delivery);
  }

  void on_last_value(const Delivery& row) {
    if (++values_ <= kValuesShown) show("last_value", row);
  }

  void show(std::string_view type, const Delivery& delivery) {
    if (lines_.size() == kMaxLines) return;
    // Values are sent as text, since JavaScript would round a large integer.
    json::array attributes;
    const ArrayIndexes arrays = delivery.event.arrays();
    // A STOMP header may have two values, and the page needs both to ask how the event got here.
    for (auto at = delivery.event.begin_values(); at != delivery.event.end(); ++at) {
      const auto [name, value] = *at;
      std::string written_name, written_value;
      jsonl::write_name(written_name, name);
      jsonl::write_value(written_value, value, arrays.has(at.index()));
      attributes.push_back(json::array{written_name, written_value});
    }
    lines_.push_back({{"type", type},
                      {"publisher", delivery.publisher},
                      {"number", std::to_string(delivery.number)},
                      {"payload_bytes", delivery.event.payload().size()},
                      {"attributes", std::move(attributes)}});
  }

  const std::string credential_;
  std::optional<std::string> wanted_, asked_;
  bool is_subscribed_ = false;
  Instant asked_at_, read_at_ = Instant::clock::now();
  json::array lines_;
  std::uint64_t events_ = 0, sampled_ = 0, values_ = 0;
  Error ended_;
  Client client_;
  Session session_;
};

Result<json::value> Trials::open(const ClientOptions& cluster) {
  if (trials_.size() == kMaxTrials) return Error{Code::unavailable, "too many filters are being tried on this broker"};
  const auto& [key, trial] = *trials_.emplace(random_word(), std::make_shared<Trial>(loop_, cluster)).first;
  return json::value{{"key", key}, {"session", trial->name()}};
}

Result<json::value> Trials::answer(const Call& call) {
  if (call.path == "/api/trial/open") return open(call.cluster);
  const auto found = trials_.find(admin::text(call.body, "key"));
  if (found == trials_.end() || !found->second->belongs_to(call)) return Error{Code::closed, "that trial has ended"};
  if (call.path == "/api/trial/read") return found->second->read();
  if (call.path == "/api/trial/filter")
    found->second->set_filter(admin::text(call.body, "filter"));
  else if (call.path == "/api/trial/close")
    trials_.erase(found);
  else
    return Error{Code::invalid_request, "a trial can open, filter, read and close"};
  return json::value(json::object());
}

Duration Trials::maintain() {
  std::erase_if(trials_, [](const auto& trial) { return trial.second->is_abandoned(); });
  loop_.poll(kPoll);
  return trials_.empty() ? 1h : 0s;
}

}  // namespace weir::console
