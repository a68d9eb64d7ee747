#include "tests/sim/nodes/machine.h"

#include <boost/json.hpp>

#include "core/log/settings.h"

namespace weir::sim {

BrokerProcess::BrokerProcess(SimNetwork& network, Host& host, Drive& drive, Etcd& etcd, BrokerOptions options,
                             SimWorkers::Conditions workers, bool has_address)
    : Process(network, host),
      peer_address_(options.self.peer_address),
      longest_wake_(workers.longest_delay),
      random_(world().random("threads").fork()),
      workers_(*this, workers) {
  if (has_address) {
    network.listen(options.self.peer_address, host, this);
    network.listen(options.self.client_address, host, this);
  }
  options.workers = &workers_;
  options.lock = this;
  options.read_boot_clock = [this] { return boot_clock(); };
  drive.mount([this](std::uint64_t token) {
    flushed_ = token;
    wake_for_input();
  });
  call_broker(
      [&] { broker_ = std::make_unique<Broker>(std::move(options), *this, drive, etcd.connect(*this), clock()); });
  wake();
}

void BrokerProcess::call_broker(const std::function<void()>& call) {
  try {
    if (!has_stopped_) call();
  } catch (const DiskError&) {
    has_stopped_ = true;
  }
}

Instant BrokerProcess::work(const std::function<void()>& task, bool was_woken) {
  if (has_stopped_ || workers_.count() == 1 || !broker_->is_serving()) return Process::work(task, was_woken);
  if (is_shard_stuck) {
    has_news_for_transit_ |= was_woken;
    take_transit_turn();
    return transit_due_;
  }
  if (has_one_thread || random_.percent(kPercentOfWholeTurns)) {
    const Instant due = Process::work(task, /*was_woken=*/true);
    transit_due_ = shard_due_ = due;
    is_shard_waking_ = false;
    return due;
  }
  has_news_for_transit_ |= was_woken;
  if (was_woken || has_input([this](ConnectionId id) { return shards_.contains(id); })) wake_shard();
  const auto is_shard_due = [&] { return task || has_tasks() || shard_due_ <= clock(); };
  // A starved process runs both its threads whenever it runs at all, so transit does not wait for the next time.
  if (is_starved() && !broker_->may_take_transit_turn(clock())) take_shard_turn({});
  if (!is_shard_due() || is_starved() || random_.percent(50)) take_transit_turn();
  if (is_shard_due()) {
    take_shard_turn(task);
    take_transit_turn();
  }
  return has_stopped_ ? kNever : std::min(transit_due_, shard_due_);
}

void BrokerProcess::wake_shard() {
  if (is_starved()) shard_due_ = {};
  if (!std::exchange(is_shard_waking_, true))
    shard_due_ = std::min(shard_due_, clock() + random_.between(Duration{}, longest_wake_));
}

void BrokerProcess::take_transit_turn() {
  if (has_stopped_) return;
  const Choice is_transits = [this](ConnectionId id) { return !shards_.contains(id); };
  if (!has_news_for_transit_ && !flushed_ && transit_due_ > clock() && !has_input(is_transits)) return;
  if (!broker_->may_take_transit_turn(clock())) {
    has_news_for_transit_ = true;
    transit_due_ = kNever;
    return wake_shard();
  }
  const Turn interrupted = turn_;
  begin_turn(Turn::transit, clock());
  if (!std::exchange(has_news_for_transit_, false)) note_only_input();
  read_sockets(is_transits);
  transit_due_ = end_turn();
  turn_ = interrupted;
  if (!has_stopped_ && broker_->take_news_for_shard()) wake_shard();
}

void BrokerProcess::take_shard_turn(const std::function<void()>& task) {
  shard_due_ = kNever;
  is_shard_waking_ = false;
  begin_turn(Turn::shard, clock());
  if (task) task();
  run_tasks();
  read_sockets([this](ConnectionId id) { return shards_.contains(id); });
  const Instant due = end_turn();
  shard_due_ = std::min(shard_due_, due);
  has_news_for_transit_ = true;
}

void BrokerProcess::unlock() {
  if (!random_.percent(50)) return;
  advance_clock(1us);
  has_news_for_transit_ = true;
  take_transit_turn();
}

bool BrokerProcess::leaves_unread(ConnectionId connection, Bytes frame) {
  if (turn_ != Turn::transit || !clients_.contains(connection) || has_stopped_) return false;
  if (!frame.empty() && broker_->is_for_transit(connection, frame)) return false;
  shards_.insert(connection);
  wake_shard();
  return true;
}

void BrokerProcess::begin_turn(Turn turn, Instant now) {
  turn_ = turn;
  if (!has_stopped_) broker_->begin_turn(turn, now, slowdown(), time_at_work());
}

Instant BrokerProcess::end_turn() {
  if (flushed_ && turn_ != Turn::shard) call_broker([this] { broker_->on_flushed(*std::exchange(flushed_, {})); });
  Instant due = kNever;
  call_broker([&] { due = broker_->end_turn(); });
  if (has_stopped_) on_disk_error();
  return due;
}

void BrokerProcess::on_closed(ConnectionId connection) {
  call_broker([&] { broker_->on_closed(connection); });
}

namespace {

/// The question whose reply has the conditions of that order. There is none for a request that changes nothing.
std::optional<boost::json::object> question_before(boost::json::object order) {
  if (order["op"] == "drain" || order["op"] == "clear_names_lost") return boost::json::object{{"op", "membership"}};
  if (order["op"] == "recover") return boost::json::object{{"op", "placement"}, {"log", order["log"]}};
  if (order["op"] == "tenant" && order["action"] != "list" && order["action"] != "refresh")
    return boost::json::object{{"op", "tenant"}, {"action", "refresh"}, {"name", order["name"]}};
  return std::nullopt;
}

}  // namespace

void BrokerProcess::ask(std::string request, std::function<void(std::string)> done) {
  const boost::json::object order = boost::json::parse(request).as_object();
  const std::optional<boost::json::object> question = question_before(order);
  if (!question || (order.contains("revision") && order.contains("moment")))
    return ask_verbatim(request, std::move(done));
  ask_verbatim(boost::json::serialize(*question), [this, order, done](std::string reply) {
    const boost::json::object seen = boost::json::parse(reply).as_object();
    if (seen.contains("error")) return done(std::move(reply));
    boost::json::object whole = order;
    for (const char* condition : {"revision", "moment"}) whole.emplace(condition, seen.at(condition));
    ask_verbatim(boost::json::serialize(whole), done);
  });
}

void BrokerProcess::ask_verbatim(std::string json, std::function<void(std::string)> reply) {
  post([this, json = std::move(json), reply = std::move(reply)] { call_broker([&] { broker_->ask(json, reply); }); });
  wake_without_lingering();  // Cluster::report() needs all its answers at nearly one time.
}

void BrokerProcess::on_accepted(ConnectionId connection, std::string_view address) {
  if (address != peer_address_) {
    clients_.insert(connection);
    shards_.insert(connection);
  }
  call_broker([&] { broker_->on_accepted(connection, address == peer_address_ ? Port::peer : Port::client); });
}

void BrokerProcess::on_frame(ConnectionId connection, Bytes frame) {
  if (on_client_frame && clients_.contains(connection)) on_client_frame(frame);
  call_broker([&] { broker_->on_frame(connection, frame); });
}

Machine::Machine(SimNetwork& network, Etcd& etcd, BrokerOptions options, Duration flush_time)
    : network_(network),
      etcd_(etcd),
      options_(std::move(options)),
      host_(network.add_host(options_.self.name, options_.self.site)),
      drive_(network.world(), flush_time, options_.settings[setting::disk_reserve_bytes],
             options_.settings[setting::segment_bytes]) {
  options_.runtime.folder_identity = network.world().random("folder_identity").next();
  options_.least_share_to_shed = 0;  // The readings are made up, and far above what tenants really hold.
  options_.read_time_of_day = [this] { return 1'800'000'000s + network_.world().now() + time_of_day_error; };
  options_.read_memory = [this] {
    for (const auto& notify : std::exchange(on_next_memory_reading, {})) notify();
    return memory_in_use;
  };
  network.listen(options_.self.peer_address, host_, nullptr);
  network.listen(options_.self.client_address, host_, nullptr);
}

void Machine::start() {
  if (up()) return;
  network_.world().note(name(), "STARTS");
  network_.set_power(host_, true);
  options_.seed = network_.world().random().next();
  if (options_.runtime.listener.empty()) options_.runtime.listener = std::to_string(options_.seed);
  options_.runtime.on_must_restart = [this, life = processes_.size() + 1] {
    network_.world().after(1ms, [this, life] {
      if (life != processes_.size() || !up()) return;
      crash();
      start();
    });
  };
  options_.runtime.on_replaced = [this, life = processes_.size() + 1](const std::string&) {
    network_.world().after(1ms, [this, life] {
      if (life == processes_.size()) crash();
    });
  };
  options_.runtime.on_left_behind = [exit = options_.runtime.on_replaced] { exit({}); };
  processes_.push_back(std::make_unique<BrokerProcess>(network_, host_, drive_, etcd_, options_, workers, has_address));
  // As the server does, it exits and tries again a little later.
  process().on_disk_error = [this, life = processes_.size()] {
    network_.world().after({}, [this, life] {
      if (life != processes_.size() || !up()) return;
      network_.world().count("broker.stopped_by_a_read_error");
      crash();
      network_.world().after(100ms, [this, life] {
        if (life == processes_.size() && !gone) start();
      });
    });
  };
  process().on_client_frame = [this](Bytes frame) {
    if (on_client_frame) on_client_frame(frame);
  };
}

void Machine::stop() {
  process().begin_stopping();
  network_.world().after(500ms, [this, life = processes_.size()] {
    if (life == processes_.size()) crash();
  });
}

void Machine::crash(Crash how) {
  if (!up()) return;
  network_.world().note(name(), "{}", how == Crash::killed ? "IS KILLED" : "LOSES POWER");
  network_.set_power(host_, how == Crash::killed);
  process().kill();
  drive_.unmount(how == Crash::power_cut);
  if (how == Crash::power_cut) options_.runtime.listener.clear();
}

}  // namespace weir::sim
