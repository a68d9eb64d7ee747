// Publishes as fast as the brokers allow, without threads: the application polls the event loop itself.

#include <weir/client.h>

#include <iostream>

int main(int argc, char** argv) {
  constexpr std::int64_t kEvents = 100'000;
  std::int64_t published = 0, answered = 0, saved = 0;
  bool ended = false;

  weir::Loop loop;
  weir::Client client(loop, {.servers = {argc > 1 ? argv[1] : "127.1.0.1:7400"}});
  weir::Publisher counter = client.publisher({
      .name = "counter",
      .window_events = 10'000,
      .on_answer =
          [&](const weir::PublishAnswer& answer) {
            ++answered;
            if (answer.code == weir::Code::ok) ++saved;
          },
      .on_ended =
          [&](const weir::Ending& ending) {
            std::cerr << ending.error.message << '\n';
            ended = true;
          },
  });

  weir::Event event;
  while (answered < kEvents && !ended) {
    while (published < kEvents && counter.try_publish(event.clear().set("n", published)) == weir::Queued::yes)
      ++published;
    loop.poll(std::chrono::milliseconds(100));
  }
  std::cout << saved << " events saved\n";
  return saved == kEvents ? 0 : 1;
}
