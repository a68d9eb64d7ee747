#include "tests/sim/nodes/app.h"

#include <cmath>

#include "base/check.h"

namespace weir::sim {

App::App(SimNetwork& network, Host& host, History& history, std::vector<std::string> servers)
    : Process(network, host), history_(history), addresses_told_(servers.begin(), servers.end()) {
  ClientOptions options{.servers = std::move(servers), .seed = world().random().next() | 1};
  options.on_checkpoint = [this](Checkpoint checkpoint) { on_checkpoint(checkpoint); };
  core_ = std::make_unique<client::Core>(std::move(options), *this);
}

void App::on_frame(ConnectionId connection, Bytes frame) {
  wire::dispatch<wire::Welcome>(frame, [this](const wire::Welcome& welcome) {
    for (const Bytes address : welcome.neighbours) addresses_told_.emplace(address);
  });
  wire::dispatch<wire::Redirect>(frame,
                                 [this](const wire::Redirect& redirect) { addresses_told_.emplace(redirect.address); });
  core_->on_frame(connection, frame);
}

Publisher& App::publisher(std::string name, std::optional<Predicate> advertisement, Sequencing sequencing,
                          PublisherOptions options) {
  return publishers_.emplace_back(*this, std::move(name), std::move(advertisement), sequencing, std::move(options));
}

void App::pause_reading(bool paused) {
  is_reading_ = !paused;
  if (alive()) {
    core_->pause_reading(paused);
    wake();
  }
}

void App::hold_deliveries(bool holds) {
  overflow_ = holds ? std::make_shared<bool>() : nullptr;
  if (alive()) {
    core_->hold_deliveries_during(overflow_);
    wake();
  }
}

void App::set_confirming(bool confirms) {
  confirms_ = confirms;
  if (confirms && withheld_) post([this, checkpoint = *std::exchange(withheld_, {})] { on_checkpoint(checkpoint); });
}

void App::on_checkpoint(Checkpoint checkpoint) {
  if (!confirms_) {
    withheld_ = std::max(withheld_.value_or(checkpoint), checkpoint);
    return;
  }
  const auto confirm = [this, checkpoint] {
    confirmed_ = std::max(confirmed_, checkpoint);
    core_->confirm(confirmed_);
  };
  if (confirm_delay_ == 0ns) return confirm();
  world().after(world().random().between(confirm_delay_ / 2, confirm_delay_), [this, confirm] { post(confirm); });
}

void App::on_killed() {
  world().note(host().name, "IS KILLED");
  const auto leave = [this](Actor& actor) {
    actor.incarnation_.left = std::min(actor.incarnation_.left, history_.now());
  };
  std::ranges::for_each(publishers_, leave);
  std::ranges::for_each(subscribers_, leave);
  core_.reset();
}

// ---- Actor ----

Actor::Actor(App& app, std::string name, Incarnation& incarnation)
    : app_(app), name_(std::move(name)), incarnation_(incarnation) {
  incarnation.started = app.history().now();
  app.world().note(name_, "@{} starts on {}", incarnation.started, app.host().name);
  app.wake();
}

void Actor::close() {
  WEIR_CHECK(active());
  app_.world().note(name_, "closes");
  incarnation_.asked_to_close = true;
  channel_->close();
  app_.wake();
}

void Actor::drop() {
  if (left()) return;
  app_.world().note(name_, "is dropped");
  incarnation_.left = app_.history().now();
  app_.core().release(*channel_);
  app_.wake();
}

Tag Actor::expect(Request& request, Then then) {
  WEIR_CHECK(active());
  request.sent = app_.history().now();
  thens_.push_back(std::move(then));
  app_.wake();
  return answered_ + thens_.size() - 1;
}

Then Actor::record_answer(Tag tag, Request& request, Code code) {
  if (tag != answered_ || left()) {
    app_.history().answers_out_of_turn.push_back(fmt::format("{} was given answer {}, not {}", name_, tag, answered_));
    return {};
  }
  ++answered_;
  request.answered = app_.history().now();
  request.code = code;
  Then then = std::move(thens_.front());
  thens_.pop_front();
  return then;
}

void Actor::on_status(const ConnectionStatus& status) {
  const LogicalTime now = app_.history().now();
  app_.world().note(name_, "@{} {} {} {}", now, status.connected ? "is served by" : "lost", status.broker,
                    status.reason);
  broker_ = status.connected ? status.broker : "";
  if (status.connected) resumed_ = status.resumed;
  if (status.connected) incarnation_.opened = std::min(incarnation_.opened, now);
}

void Actor::on_ended(const Ending& ending) {
  incarnation_.left = app_.history().now();
  incarnation_.ending = ending.error.code;
  app_.world().note(name_, "@{} ended: {} {}", incarnation_.left, name_of(ending.error.code), ending.error.message);
  app_.world().count(fmt::format("client.ended_{}", name_of(ending.error.code)));
}

// ---- Publisher ----

Publisher::Publisher(App& app, std::string name, std::optional<Predicate> advertisement, Sequencing sequencing,
                     PublisherOptions options)
    : Actor(app, name, app.history().publishers[name].emplace_back()),
      advertisement_(std::move(advertisement)),
      incarnation_index_(app.history().publishers[name].size() - 1),
      is_keyed_(!options.key.empty()),
      sequence_epoch_(options.sequence_epoch),
      key_ttl_(options.key_ttl) {
  options.advertisement = advertisement_ ? advertisement_->selector() : "";
  options.sequence = sequencing == Sequencing::none ? "" : "sequence";
  options.is_standby = sequencing == Sequencing::standby;
  listen(options);
  options.on_answer = [this](const PublishAnswer& answer) { on_answer(answer); };
  channel_ = &app.core().open_publisher(std::move(options));
}

std::optional<std::int64_t> Publisher::last_sequence() const {
  return static_cast<const client::PublisherChannel&>(*channel_).last_sequence().value();
}

const Publication& Publisher::publish(EventContent content, Then then) {
  auto& events = app_.history().events;
  Publication& event =
      events.emplace_back(Publication{{}, events.size(), name_, incarnation_index_, std::move(content)});
  if (advertisement_ && !advertisement_->accepts(event.content)) event.deserves = Code::outside_advertisement;
  if (std::isnan(event.content.level)) event.deserves = Code::invalid_event;
  event.is_keyed = is_keyed_;
  event.sequence_epoch = sequence_epoch_;
  event.expires = key_ttl_ > 0s;
  if (event.expires)
    app_.world().after(key_ttl_, [&event, &history = app_.history()] { event.old_enough = history.now(); });
  sent_.push_back(&event);
  const Tag tag = expect(event, std::move(then));
  app_.world().note(name_, "@{} publishes e{} {}", event.sent, event.serial, event.content.describe());
  auto& channel = static_cast<client::PublisherChannel&>(*channel_);
  WEIR_CHECK(channel.publish(event.content.encode(event.serial).bytes(), tag) == Queued::yes);
  return event;
}

void Publisher::on_answer(const PublishAnswer& answer) {
  Publication& event = *sent_.at(answer.tag);
  event.number = answer.number;
  const Then then = record_answer(answer.tag, event, answer.is_duplicate ? Code::duplicate : answer.code);
  app_.world().note(name_, "@{} e{} {} as {}", event.answered, event.serial, name_of(event.code), answer.number);
  if (answer.code == Code::disk_full) app_.world().count("client.refused_disk_full");
  if (then) then();
}

// ---- Subscriber ----

Subscriber::Subscriber(App& app, SessionLife& life, SessionOptions options)
    : Actor(app, life.name, life.incarnations.emplace_back()), life_(life), record_(life.incarnations.back()) {
  if (life.uses_keys) listen_for_keys(options);
  options.conflate = std::chrono::ceil<std::chrono::milliseconds>(life.conflate);
  listen(options);
  if (name_.starts_with(wire::kTemporaryMark)) options.name.clear();
  options.on_event = [this](const Delivery& delivery) { record_.receipts.push_back(receipt_of(delivery, "gets")); };
  options.on_answer = [this](const ChangeAnswer& answer) { on_answer(answer); };
  options.on_waiting = [this](std::string_view waiting_for) { waits.emplace_back(waiting_for); };
  options.on_ended = [this, record = options.on_ended](const Ending& ending) {
    record(ending);
    life_.over |= ending.error.code == life_.may_end_with;
  };
  channel_ = &app.core().open_session(std::move(options));
}

std::vector<std::uint64_t> Subscriber::received() const {
  std::vector<std::uint64_t> serials;
  for (const Receipt& receipt : record_.receipts) serials.push_back(receipt.serial);
  return serials;
}

const Change& Subscriber::subscribe(SubscriptionId id, Predicate filter, Then then) {
  return send({{}, ChangeOp::subscribe, id, std::move(filter)}, std::move(then));
}

const Change& Subscriber::modify(SubscriptionId id, Predicate filter, Then then) {
  return send({{}, ChangeOp::modify, id, std::move(filter)}, std::move(then));
}

const Change& Subscriber::unsubscribe(SubscriptionId id, Then then) {
  return send({{}, ChangeOp::unsubscribe, id}, std::move(then));
}

const Change& Subscriber::send(Change wanted, Then then) {
  Change& change = record_.changes.emplace_back(std::move(wanted));
  const Tag tag = expect(change, std::move(then));
  if (app_.world().tracing()) app_.world().note(name_, "asks {}", change.describe());
  const std::string selector = change.malformed ? "level >= AND" : change.filter.selector();
  WEIR_CHECK(channel().change(change.op, change.id, selector, tag, change.options) == Queued::yes);
  return change;
}

void Subscriber::erase() {
  WEIR_CHECK(active());
  app_.world().note(name_, "erases its session");
  incarnation_.asked_to_close = life_.over = true;
  channel().erase();
  app_.wake();
}

void Subscriber::listen_for_keys(SessionOptions& options) {
  options.on_snapshot = [this](const Delivery& row) {
    record_.snapshots.back().rows.push_back(receipt_of(row, "has a row"));
    app_.world().count("client.snapshot_rows");
  };
  options.on_snapshot_end = [this](SubscriptionId, const Error& error) {
    record_.snapshots.back().ending = error.code;
  };
  options.on_left = [this](const Delivery& left) {
    const Bytes topic =
        left.event.size() == 1 && left.event.payload().empty() ? left.event.find_text("topic").value_or("") : "";
    record_.leaves.push_back({app_.history().now(),
                              std::string(left.publisher),
                              left.number,
                              std::string(topic),
                              {left.subscriptions.begin(), left.subscriptions.end()}});
    app_.world().note(name_, "@{} is left by {} ({}:{}) for {}", app_.history().latest, topic, left.publisher,
                      left.number, fmt::join(left.subscriptions, " "));
    app_.world().count("client.leaves");
  };
}

Receipt Subscriber::receipt_of(const Delivery& delivery, std::string_view verb) {
  History& history = app_.history();
  const std::optional<Value> attribute = delivery.event.find("serial");
  const std::uint64_t serial = attribute && type_of(*attribute) == Type::integer ? get<std::int64_t>(*attribute) : -1;
  const bool intact =
      serial < history.events.size() && history.events[serial].content.encode(serial).bytes() == delivery.event.bytes();
  const LogicalTime now = history.now();
  app_.world().note(name_, "@{} {} e{} ({}:{}) for {}", now, verb, serial, delivery.publisher, delivery.number,
                    fmt::join(delivery.subscriptions, " "));
  return {now,
          std::string(delivery.publisher),
          delivery.number,
          serial,
          intact,
          {delivery.subscriptions.begin(), delivery.subscriptions.end()},
          delivery.time};
}

void Subscriber::on_answer(const ChangeAnswer& answer) {
  Change& change = record_.changes.at(answer.tag);
  const Then then = record_answer(answer.tag, change, answer.code);
  if (change.options.snapshot && answer.code == Code::ok) record_.snapshots.push_back({&change});
  if (app_.world().tracing()) app_.world().note(name_, "done {}", change.describe());
  if (then) then();
}

}  // namespace weir::sim
