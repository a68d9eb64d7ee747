// Subscribes to hot readings, publishes a few of all kinds, and prints those that come back.
// Run `weir up --dir /tmp/weir` first.

#include <weir/client.h>

#include <iostream>

namespace {

bool failed(const weir::Error& error) {
  if (error.code != weir::Code::ok) std::cerr << weir::name_of(error.code) << ": " << error.message << '\n';
  return error.code != weir::Code::ok;
}

void print(const weir::Delivery& delivery) {
  std::cout << delivery.publisher << ':' << delivery.number << ' ' << delivery.event.payload() << '\n';
}

}  // namespace

int main(int argc, char** argv) {
  constexpr std::chrono::seconds kTimeout(10);
  weir::Client client({.servers = {argc > 1 ? argv[1] : "127.1.0.1:7400"}});

  weir::Session alarms = client.session({.on_event = print});  // With a .name it would outlive this process.
  alarms.subscribe(1, "room = 'lab' AND celsius > 30");
  if (failed(alarms.flush(kTimeout))) return 1;

  weir::Publisher sensor = client.publisher({.name = "thermometer"});
  for (const double celsius : {21.5, 34.0, 28.0, 41.5}) {
    sensor.publish(weir::Event().set("room", "lab").set("celsius", celsius).set_payload(std::to_string(celsius)));
  }
  if (failed(sensor.close(kTimeout))) return 1;

  // Those events are saved, so the two hot ones arrive before the answer to this.
  alarms.unsubscribe(1);
  return failed(alarms.close(kTimeout));
}
