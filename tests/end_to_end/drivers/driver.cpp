// The steps of client_rules.py, through weir/client.h.

#include <weir/client.h>

#include <iostream>
#include <latch>

namespace {

void report(const weir::Error& outcome) {
  if (outcome.code != weir::Code::ok) std::cout << weir::name_of(outcome.code) << '\n';
}

void take(const std::string& name, std::int64_t count, const std::function<void(weir::EventView)>& handle) {
  weir::Client client({.servers = {std::getenv("WEIR_SERVER")}, .on_checkpoint = [](weir::Checkpoint) {}});
  std::latch taken(count);
  const auto on_event = [&](const weir::Delivery& delivery) {
    if (count-- <= 0) return;
    handle(delivery.event);
    client.confirm(client.checkpoint());
    taken.count_down();
  };
  weir::Session session = client.session({.name = name, .on_event = on_event});
  taken.wait();
  report(session.stop());
}

void greet() {
  weir::Loop loop;
  weir::Publisher publisher = weir::Client(loop, {.servers = {std::getenv("WEIR_SERVER")}})
                                  .publisher({.advertisement = "state LIKE '%feed%'", .is_standby = true});
  publisher.publish(weir::Event().set("state", "the feed handler is here for a moment"));
  report(publisher.close());
}

}  // namespace

int main(int, char** words) {
  const std::string step = words[1], name = words[2];
  const std::int64_t number = std::stoll(words[3]);
  weir::Client client({.servers = {std::getenv("WEIR_SERVER")}});
  if (step == "raise") {
    report(client.publisher({.name = name, .sequence = "n", .resume_after = number}).close());
  } else if (step == "resume") {
    report(client.session({.name = name, .mode = weir::OpenMode::resume}).flush());
  } else if (step == "take") {
    take(name, number, [](weir::EventView event) { std::cout << std::get<std::int64_t>(*event.find("n")) << '\n'; });
  } else if (step == "relay") {
    weir::Publisher publisher = client.publisher({.name = name});
    take(name, number, [&](weir::EventView event) {
      weir::Event copy;
      for (const auto [attribute, value] : event) copy.set(attribute, value);
      publisher.publish(copy.set_payload(event.payload()));
    });
    report(publisher.close());
  } else if (step == "abandon") {
    weir::Session session = client.session({.name = name});
    session.subscriptions([](const auto&) {});
    std::cin.get();
    session.abandon();
    std::cin.get();
  } else {
    std::atexit(greet);
    greet();
  }
}
