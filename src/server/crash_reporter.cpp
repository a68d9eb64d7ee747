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
constexpr std::size_t kSignalStackBytes = 256 << 10;

std::atomic<CrashReporter*> the_reporter;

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

CrashReporter::CrashReporter(Options options) : options_(std::move(options)), signal_stack_(kSignalStackBytes) {
  WEIR_CHECK(the_reporter.exchange(this) == nullptr);
  for (const std::string& target : options_.likely_targets) {
    const auto address = os::Address::parse(target);
    if (address && !resolver_.known(*address)) resolver_.resolve(*address, [](auto) {});
  }
  sem_init(&wake_, 0, 0);
  sender_ = std::thread([this] { send_reports(); });

  const stack_t stack{.ss_sp = signal_stack_.data(), .ss_size = signal_stack_.size()};
  sigaltstack(&stack, &signal_stack_before_);
  struct sigaction fatal {};
  fatal.sa_sigaction = on_fatal_signal;
  fatal.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaddset(&fatal.sa_mask, kTickSignal);
  for (std::size_t index = 0; index < kFatalSignals.size(); ++index)
    sigaction(kFatalSignals[index], &fatal, &actions_before_[index]);
  new_handler_before_ = std::set_new_handler(on_out_of_memory);

  // The timer counts this thread's processor time, so an idle broker is never woken by it.
  struct sigaction tick {};
  tick.sa_handler = on_tick;
  tick.sa_flags = SA_RESTART;
  sigaction(kTickSignal, &tick, nullptr);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kTickSignal;
  event._sigev_un._tid = broker_thread_;
  if (timer_t timer; timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) == 0) {
    timer_ = timer;
    const timespec period = timespec_of(kTick);
    const itimerspec schedule{period, period};
    timer_settime(timer, 0, &schedule, nullptr);
  } else {
    os::log("hangs_unwatched", os::last_error("creating a timer").message);
  }
}

CrashReporter::~CrashReporter() {
  if (timer_) timer_delete(*timer_);
  std::signal(kTickSignal, SIG_IGN);
  std::set_new_handler(new_handler_before_);
  for (std::size_t index = 0; index < kFatalSignals.size(); ++index)
    sigaction(kFatalSignals[index], &actions_before_[index], nullptr);
  sigaltstack(&signal_stack_before_, nullptr);
  is_stopping_ = true;
  sem_post(&wake_);
  sender_.join();
  sem_destroy(&wake_);
  the_reporter = nullptr;
}

void CrashReporter::on_fatal_signal(int number, siginfo_t* info, void*) {
  CrashReporter& self = *the_reporter;
  const bool is_a_fault = info->si_code > 0;
  const bool is_our_own = is_a_fault || (info->si_code == SI_TKILL && info->si_pid == getpid());
  // A filter that happens to be running when memory runs out is not blamed, unless it has also hung.
  const bool is_blameless =
      self.is_out_of_memory_ && (self.ticks_without_progress_.load() * kTick < self.options_.hang ||
                                 self.progress_at_tick_ != self.options_.progress());
  if (is_our_own && gettid() == self.broker_thread_ && !is_blameless) {
    self.post(self.crash_);
    const Instant deadline = Instant::clock::now() + kSendTimeout;
    while (self.crash_.is_pending && Instant::clock::now() < deadline) poll(nullptr, 0, 1);
  }
  // Restore the previous handler and let the process die. A fault recurs when this returns, but any other signal must
  // be raised again.
  sigaction(number, &self.actions_before_[std::ranges::find(kFatalSignals, number) - kFatalSignals.begin()], nullptr);
  if (!is_a_fault) raise(number);
}

void CrashReporter::on_tick(int) {
  CrashReporter& self = *the_reporter;
  const int error = errno;
  const std::uint64_t progress = self.options_.progress();
  if (progress != self.progress_at_tick_) {
    self.progress_at_tick_ = progress;
    self.ticks_without_progress_ = 0;
  } else {
    ++self.ticks_without_progress_;
  }
  if (self.ticks_without_progress_ > 0) self.post(self.hang_);
  errno = error;
}

void CrashReporter::on_out_of_memory() {
  the_reporter.load()->is_out_of_memory_ = true;
  throw std::bad_alloc();
}

void CrashReporter::post(PendingReport& pending) {
  const std::optional<Suspect> suspect = options_.suspect();
  if (!suspect || pending.is_pending) return;
  const Bytes name = suspect->report.session, address = suspect->failover_target_address;
  if (name.size() + address.size() > pending.text.size()) return;
  char* const middle = std::ranges::copy(name, pending.text.data()).out;
  std::ranges::copy(address, middle);
  pending.report = suspect->report;
  pending.report.session = Bytes(pending.text.data(), name.size());
  pending.address = Bytes(middle, address.size());
  pending.progress = options_.progress();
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
  }
}

/// The broker is left running, since only time can tell a hang from a filter that is very slow.
void CrashReporter::watch_hang() {
  constexpr Duration kBetweenStallReports = 250ms;
  bool has_reported = false;
  Instant next_report = Instant::clock::now() + options_.stall;
  for (; options_.progress() == hang_.progress && !crash_.is_pending; std::this_thread::sleep_for(5ms)) {
    if (Instant::clock::now() < next_report) continue;
    const bool has_hung = ticks_without_progress_.load() * kTick >= options_.hang;
    send(hang_, has_hung ? CrashReport::Kind::hung : CrashReport::Kind::stalled);
    if (has_hung) os::log("hung_in_session", hang_.report.session);
    has_reported = true;
    next_report = has_hung ? kNever : Instant::clock::now() + kBetweenStallReports;
  }
  if (has_reported && options_.progress() != hang_.progress) send(hang_, CrashReport::Kind::recovered);
  hang_.is_pending = false;
}

/// An earlier answer may be very old, so it is used only if no new one comes at once.
std::optional<os::Endpoint> CrashReporter::look_up(const os::Address& address, Instant deadline) {
  constexpr Duration kAtOnce = 50ms;
  if (const auto endpoint = os::Endpoint::numeric(address)) return endpoint;
  const auto answered = std::make_shared<std::promise<void>>();
  const std::future<void> answer = answered->get_future();
  resolver_.resolve(address, [answered](auto) { answered->set_value(); });
  answer.wait_until(resolver_.known(address) ? Instant::clock::now() + kAtOnce : deadline);
  return resolver_.known(address);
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
