#include "client/reactor.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

namespace weir::client {
namespace {

/// An actor that reads four bytes in each turn, and records "." for the end of the stream.
class SlowReader : public testing::Test, Reactor::Actor {
 protected:
  SlowReader() {
    ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends_);
    reactor_.watch(ends_[0], *this, 0, Reactor::kEdgeTriggeredRead);
  }
  ~SlowReader() override {
    ::close(ends_[0]);
    ::close(ends_[1]);
  }

  void say(std::string_view text) { ::send(ends_[1], text.data(), text.size(), 0); }
  void hang_up() { ::shutdown(ends_[1], SHUT_WR); }
  std::string heard() {
    for (int count = 0; count < 10; ++count) reactor_.poll(0s);
    return heard_;
  }

 private:
  Instant turn(Instant, int fd) override {
    char bytes[4];
    const ssize_t count = ::recv(fd, bytes, sizeof bytes, 0);
    if (count > 0) heard_.append(bytes, count);
    if (count == sizeof bytes) reactor_.report_again(fd);
    if (count == 0) {
      heard_ += '.';
      reactor_.watch(fd, *this, Reactor::kEdgeTriggeredRead, 0);
    }
    return kNever;
  }

  Reactor reactor_;
  int ends_[2];
  std::string heard_;
};

TEST_F(SlowReader, ASocketThatWasNotEmptiedIsReportedAgain) {
  say("0123456789");
  EXPECT_EQ(heard(), "0123456789");
}

TEST_F(SlowReader, AnEndThatCameWithTheLastBytesIsNotMissed) {
  say("bye");
  hang_up();
  EXPECT_EQ(heard(), "bye.");
}

}  // namespace
}  // namespace weir::client
