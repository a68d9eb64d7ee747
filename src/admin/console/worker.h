#pragma once

#include <boost/json/serialize.hpp>
#include <condition_variable>
#include <deque>
#include <thread>

#include "admin/console/call.h"
#include "base/time.h"
#include "runtime/http/server.h"
#include "runtime/os/process.h"
#include "runtime/os/try_thread.h"

namespace weir::console {

/// Owns a service that may block, and runs it on a thread that starts with the first request. The service has
///
///     Result<boost::json::value> answer(const Call&);
///     Duration maintain();  // Called between requests. Returns how long it can be left alone.
template <class Service>
class Worker {
 public:
  void post(Call call, http::Server::Respond respond) {
    const auto start = [this] { thread_ = std::jthread([this](std::stop_token stop) { run(stop); }); };
    if (!thread_.joinable() && !os::try_to_start_thread(start)) return respond(no_thread());
    const std::lock_guard lock(mutex_);
    if (jobs_.size() == kMaxWaiting) return respond(response_to(Error{Code::unavailable, "the console is busy"}));
    jobs_.push_back({std::move(call), std::move(respond)});
    has_jobs_.notify_one();
  }

 private:
  static constexpr std::size_t kMaxWaiting = 32;

  struct Job {
    Call call;
    http::Server::Respond respond;
  };

  static http::Server::Response response_to(const Result<boost::json::value>& outcome) {
    if (outcome) return {200, boost::json::serialize(*outcome), "application/json"};
    const auto& [code, message] = outcome.error();
    const boost::json::object error{{"code", name_of(code)}, {"message", message}};
    return {code == Code::unavailable ? 503 : 400, boost::json::serialize(error), "application/json"};
  }

  static http::Server::Response no_thread() {
    return response_to(Error{Code::unavailable, "the broker cannot start another thread"});
  }

  std::deque<Job> take_jobs(std::stop_token stop, Duration max_wait) {
    std::unique_lock lock(mutex_);
    has_jobs_.wait_for(lock, stop, max_wait, [&] { return !jobs_.empty(); });
    return std::exchange(jobs_, {});
  }

  void run(std::stop_token stop) {
    os::name_this_thread("weir-console");
    Service service;
    while (!stop.stop_requested()) {
      for (const auto& [call, respond] : take_jobs(stop, service.maintain())) {
        // A service may make a client, which has a thread of its own.
        http::Server::Response response = no_thread();
        const Call& asked = call;
        (void)os::try_to_start_thread([&] { response = response_to(service.answer(asked)); });
        respond(std::move(response));
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

}  // namespace weir::console
