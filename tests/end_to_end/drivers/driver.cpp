// The steps of client_rules.py, through weir/client.h.

#include <weir/client.h>

#include <iostream>
#include <latch>
#include <sstream>
#include <thread>

namespace {

void report(const weir::Error& outcome) {
  if (outcome.code != weir::Code::ok) std::cout << weir::name_of(outcome.code) << '\n';
}

void take(const std::string& name, std::int64_t count, const std::function<void(weir::EventView)>& handle,
          bool accepts = false) {
  weir::Client client({.servers = {std::getenv("WEIR_SERVER")}, .on_checkpoint = [](weir::Checkpoint) {}});
  std::latch taken(count);
  const auto on_event = [&](const weir::Delivery& delivery) {
    if (count-- <= 0) return;
    handle(delivery.event);
    client.confirm(client.checkpoint());
    taken.count_down();
  };
  weir::Session session =
      client.session({.name = name, .on_event = on_event, .accept_gap = accepts, .gap_filters = accepts});
  if (accepts) session.subscribe(7, "n < 0");
  taken.wait();
  report(session.stop());
}

std::string bytes_of(const std::string& word) {
  std::string bytes;
  for (std::size_t at = 1; at < word.size(); at += 2) bytes += char(std::stoi(word.substr(at, 2), nullptr, 16));
  return bytes;
}

weir::Event event_of(const std::string& line) {
  std::istringstream words(line);
  std::string name, word;
  words >> word;
  weir::Event event;
  event.set_payload(bytes_of(word));
  while (words >> name >> word) {
    const std::string bytes = bytes_of(word);
    std::int64_t bits = 0;
    bytes.copy(reinterpret_cast<char*>(&bits), sizeof bits);
    const weir::Value values[] = {bytes, bits, std::bit_cast<double>(bits), bits != 0};
    event.set(bytes_of(name), values[std::string_view("sidb").find(word[0])]);
  }
  return event;
}

void show_word(const weir::Value& value) {
  char number[8] = {};
  const auto* text = std::get_if<std::string_view>(&value);
  if (!text) std::visit([&](auto held) { std::memcpy(number, &held, std::min(sizeof held, sizeof number)); }, value);
  std::printf(" %c", "sidb"[value.index()]);
  for (const unsigned char byte : text ? *text : std::string_view(number, sizeof number)) std::printf("%02x", byte);
}

void show(weir::EventView event) {
  show_word(event.payload());
  for (const auto [name, value] : event) {
    show_word(name);
    show_word(value);
  }
  std::puts("");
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
  } else if (step == "take" || step == "accept") {
    take(
        name, number, [](weir::EventView event) { std::cout << std::get<std::int64_t>(*event.find("n")) << '\n'; },
        step == "accept");
  } else if (step == "send") {
    weir::Publisher publisher = client.publisher({});
    for (std::string line; std::getline(std::cin, line);) publisher.publish(event_of(line));
    report(publisher.close());
  } else if (step == "show") {
    take(name, number, show);
  } else if (step == "relay") {
    weir::Publisher publisher = client.publisher({.name = name});
    take(name, number, [&](weir::EventView event) {
      weir::Event copy;
      for (const auto [attribute, value] : event) copy.set(attribute, value);
      publisher.publish(copy.set_payload(event.payload()));
    });
    report(publisher.close());
  } else if (step == "enrich") {
    weir::Publisher publisher = client.publisher({.name = name});
    std::latch taken(number);
    const auto on_event = [&, payload = std::string(16'000, 'x')](const weir::Delivery& delivery) {
      publisher.publish(weir::Event().set("copy", *delivery.event.find("n")).set_payload(payload));
      taken.count_down();
    };
    weir::Session session = client.session({.name = name, .on_event = on_event});
    taken.wait();
    report(session.close());
    report(publisher.close());
  } else if (step == "exit") {
    static std::latch is_exiting(1);
    static std::jthread worker;
    std::atexit([] { is_exiting.count_down(); });
    worker = std::jthread([&] {
      weir::Session session = client.session({.name = name, .on_event = [](const weir::Delivery&) { std::exit(0); }});
      is_exiting.wait();
      report(session.close());
    });
    std::latch(1).wait();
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
