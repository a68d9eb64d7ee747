#include "server/crash_reporter.h"

#include <poll.h>

#include <algorithm>
#include <future>

#include "base/check.h"
#include "protocol/frame.h"
#include "runtime/os/process.h"
#include "runtime/tls/stream.h"

namespace weir::server {
namespace {

constexpr int kTickSignal = SIGVTALRM;
/// The interval, in processor time, at which progress is checked.
constexpr Duration kTick = 10ms;
constexpr Duration kSendTimeout = 5s;

std::atomic<CrashReporter*> the_reporter;
/// How many threads are in on_tick(). The reporter's destructor waits for them.
std::atomic<int> ticks_being_handled;

timespec timespec_of(Duration time) { return {time / 1s, time % 1s / 1ns}; }

/// Returns false if the time runs out first.
bool wait_for(const os::Descriptor& socket, short events, Instant deadline) {
  pollfd awaited{*socket, events, 0};
  const timespec left = timespec_of(std::max<Duration>(deadline - Instant::clock::now(), 0s));
  return ppoll(&awaited, 1, &left, nullptr) > 0;
}

/// Sends the frame, and waits for the other side to hang up.
void send_and_await_close(const os::Descriptor& socket, tls::Stream* tls, Buffer& frame, Instant deadline) {
  if (!wait_for(socket, POLLOUT, deadline)) return;
  if (!tls) {
    if (::send(*socket, frame.data(), frame.size(), MSG_NOSIGNAL) > 0) wait_for(socket, POLLIN, deadline);
    return;
  }
  constexpr std::size_t kMostRead = 16 << 10;
  Buffer ignored;
  while (tls->send(*socket, frame) >= 0 && wait_for(socket, POLLIN, deadline))
    if (tls->receive(*socket, ignored, kMostRead) <= 0) return;
}

}  // namespace

CrashReporter::CrashReporter(Options options) : options_(std::move(options)), watched_(options_.threads.size()) {
  WEIR_CHECK(the_reporter.exchange(this) == nullptr);
  for (const std::string& target : options_.likely_targets) {
    const auto address = os::Address::parse(target);
    if (address && resolver_.known(address->host).empty()) resolver_.resolve(address->host, [](auto) {});
  }
  sem_init(&wake_, 0, 0);
  sender_ = std::thread([this] { send_reports(); });

  struct sigaction fatal {};
  fatal.sa_sigaction = on_fatal_signal;
  fatal.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaddset(&fatal.sa_mask, kTickSignal);
  for (std::size_t index = 0; index < kFatalSignals.size(); ++index)
    sigaction(kFatalSignals[index], &fatal, &actions_before_[index]);
  new_handler_before_ = std::set_new_handler(on_out_of_memory);

  struct sigaction tick {};
  tick.sa_handler = on_tick;
  tick.sa_flags = SA_RESTART;
  sigaction(kTickSignal, &tick, nullptr);
  for (std::size_t thread = 0; thread < watched_.size(); ++thread) start_ticks(thread);
}

/// The timer counts the thread's processor time, so an idle thread is never woken by it.
void CrashReporter::start_ticks(std::size_t thread) {
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kTickSignal;
  event._sigev_un._tid = options_.threads[thread].number;
  if (timer_t timer; timer_create(options_.threads[thread].clock, &event, &timer) == 0) {
    watched_[thread].timer = timer;
    const timespec period = timespec_of(kTick);
    const itimerspec schedule{period, period};
    timer_settime(timer, 0, &schedule, nullptr);
  } else {
    os::log("hangs_unwatched", os::last_error("creating a timer").message);
  }
}

CrashReporter::~CrashReporter() {
  for (const Watched& watched : watched_)
    if (watched.timer) timer_delete(*watched.timer);
  std::signal(kTickSignal, SIG_IGN);
  std::set_new_handler(new_handler_before_);
  for (std::size_t index = 0; index < kFatalSignals.size(); ++index)
    sigaction(kFatalSignals[index], &actions_before_[index], nullptr);
  the_reporter = nullptr;
  while (ticks_being_handled > 0) std::this_thread::yield();
  is_stopping_ = true;
  sem_post(&wake_);
  sender_.join();
  sem_destroy(&wake_);
}

std::optional<std::size_t> CrashReporter::this_thread() const {
  const auto found = std::ranges::find(options_.threads, gettid(), &os::ThreadId::number);
  return found == options_.threads.end() ? std::nullopt : std::optional<std::size_t>(found - options_.threads.begin());
}

bool CrashReporter::has_hung(std::size_t thread) const {
  return watched_[thread].ticks_without_progress.load() * kTick >= options_.hang;
}

void CrashReporter::on_fatal_signal(int number, siginfo_t* info, void*) {
  CrashReporter& self = *the_reporter;
  const bool is_a_fault = info->si_code > 0;
  const bool is_our_own = is_a_fault || (info->si_code == SI_TKILL && info->si_pid == getpid());
  if (const auto thread = self.this_thread(); thread && is_our_own) {
    // A filter that happens to be running when memory runs out is not blamed, unless it has also hung.
    const bool is_still_hung =
        self.has_hung(*thread) && self.watched_[*thread].progress_at_tick == self.options_.progress(*thread);
    if (!self.is_out_of_memory_ || is_still_hung) self.post(self.crash_, *thread);
  }
  // The report may be that of another thread, which has met the same filter.
  const Instant deadline = Instant::clock::now() + kSendTimeout;
  while (self.crash_.is_taken && Instant::clock::now() < deadline) poll(nullptr, 0, 1);
  // Restore the previous handler and let the process die. A fault recurs when this returns, but any other signal must
  // be raised again.
  sigaction(number, &self.actions_before_[std::ranges::find(kFatalSignals, number) - kFatalSignals.begin()], nullptr);
  if (!is_a_fault) raise(number);
}

void CrashReporter::on_tick(int) {
  const int error = errno;
  ++ticks_being_handled;
  CrashReporter* const self = the_reporter;
  if (const auto thread = self ? self->this_thread() : std::nullopt) {
    Watched& watched = self->watched_[*thread];
    const std::uint64_t progress = self->options_.progress(*thread);
    if (std::exchange(watched.progress_at_tick, progress) != progress) {
      watched.ticks_without_progress = 0;
    } else {
      ++watched.ticks_without_progress;
      self->post(self->hang_, *thread);
    }
  }
  --ticks_being_handled;
  errno = error;
}

void CrashReporter::on_out_of_memory() {
  the_reporter.load()->is_out_of_memory_ = true;
  throw std::bad_alloc();
}

void CrashReporter::post(PendingReport& pending, std::size_t thread) {
  const std::optional<Suspect> suspect = options_.suspect(thread);
  if (!suspect) return;
  const Bytes name = suspect->report.session, address = suspect->failover_target_address;
  if (name.size() + address.size() > pending.text.size() || pending.is_taken.exchange(true)) return;
  char* const middle = std::ranges::copy(name, pending.text.data()).out;
  std::ranges::copy(address, middle);
  pending.report = suspect->report;
  pending.report.session = Bytes(pending.text.data(), name.size());
  pending.address = Bytes(middle, address.size());
  pending.thread = thread;
  pending.progress = options_.progress(thread);
  pending.is_pending = true;
  sem_post(&wake_);
}

void CrashReporter::send_reports() {
  os::name_this_thread("weir-crashes");
  while (!is_stopping_) {
    sem_wait(&wake_);
    if (hang_.is_pending) watch_hang();
    if (!crash_.is_pending) continue;
    send(crash_, CrashReport::Kind::crashed);
    os::log_now("crashed_in_session", crash_.report.session);
    crash_.is_pending = false;
    crash_.is_taken = false;
  }
}

/// The broker is left running, since only time can tell a hang from a filter that is very slow.
void CrashReporter::watch_hang() {
  constexpr Duration kBetweenStallReports = 250ms;
  bool has_reported = false;
  Instant next_report = Instant::clock::now() + options_.stall;
  for (; options_.progress(hang_.thread) == hang_.progress && !crash_.is_pending; std::this_thread::sleep_for(5ms)) {
    if (Instant::clock::now() < next_report) continue;
    const bool is_hung = has_hung(hang_.thread);
    send(hang_, is_hung ? CrashReport::Kind::hung : CrashReport::Kind::stalled);
    if (is_hung) os::log("hung_in_session", hang_.report.session);
    has_reported = true;
    next_report = is_hung ? kNever : Instant::clock::now() + kBetweenStallReports;
  }
  if (has_reported && options_.progress(hang_.thread) != hang_.progress) send(hang_, CrashReport::Kind::recovered);
  hang_.is_pending = false;
  hang_.is_taken = false;
}

/// An earlier answer may be very old, so it is used only if no new one comes at once.
std::optional<os::Endpoint> CrashReporter::look_up(const os::Address& address, Instant deadline) {
  constexpr Duration kAtOnce = 50ms;
  if (const auto endpoint = os::Endpoint::numeric(address)) return endpoint;
  const auto answered = std::make_shared<std::promise<void>>();
  const std::future<void> answer = answered->get_future();
  resolver_.resolve(address.host, [answered](auto) { answered->set_value(); });
  answer.wait_until(resolver_.known(address.host).empty() ? deadline : Instant::clock::now() + kAtOnce);
  return os::Endpoint::numeric({resolver_.known(address.host), address.port});
}

void CrashReporter::send(const PendingReport& pending, CrashReport::Kind kind) {
  const Instant deadline = Instant::clock::now() + kSendTimeout;
  CrashReport report = pending.report;
  report.kind = kind;
  Buffer frame;
  wire::write(frame, report);
  const auto address = os::Address::parse(pending.address);
  const auto target = address ? look_up(*address, deadline) : std::nullopt;
  const os::Descriptor socket = target ? os::socket_toward(*target, options_.source) : os::Descriptor();
  if (socket && (::connect(*socket, target->get(), target->length) == 0 || errno == EINPROGRESS)) {
    const auto tls = options_.tls ? std::make_unique<tls::Stream>(options_.tls, address->host) : nullptr;
    send_and_await_close(socket, tls.get(), frame, deadline);
  }
}

}  // namespace weir::server
