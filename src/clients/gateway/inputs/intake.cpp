#include "clients/gateway/inputs/intake.h"

#include "io/net/event_loop.h"
#include "io/net/time_server.h"

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds room_poll{20};

}  // namespace

Intake::Intake(IntakeSettings settings, SpoolDisk& disk, std::shared_ptr<const Campus> campus,
               Callbacks callbacks)
    : disk_(disk),
      callbacks_(std::move(callbacks)),
      admission_(std::move(settings), disk, std::move(campus), callbacks_.verdict_lines, now()) {
  flush();
  writer_ = std::jthread([this](const std::stop_token& stop) { write_for_uplinks(stop); });
}

Instant Intake::now() { return {EventLoop::now(), EventLoop::unix_time(), is_clock_synchronized()}; }

bool Intake::has_room(std::optional<std::uint64_t> term) {
  const std::scoped_lock lock(mutex_);
  const Instant instant = now();
  admission_.ownership.note_running(instant);
  return !is_stopped_ && !failure_ &&
         admission_.has_room(instant, term ? Sender::broker : Sender::hears_refusals) &&
         (!term || term == admission_.ownership.term());
}

Refusals Intake::take(const Batch& batch, Micros unix_time, const Errand::MakeNotes& make_notes,
                      std::optional<std::uint64_t> term, const std::stop_token& stop) {
  Errand errand(admission_, batch, unix_time, make_notes, term);
  std::unique_lock lock(mutex_);
  for (Errand::Need need{}; (need = errand.advance(now())) != Errand::Need::nothing;) {
    if (need == Errand::Need::write) {
      await_writes(lock, errand.writes_needed());
    } else if (is_stopped_ || failure_ || stop.stop_requested()) {
      throw NotServing();
    } else {
      written_.wait_for(lock, room_poll);
    }
  }
  return errand.refusals();
}

void Intake::doubt() {
  const std::scoped_lock lock(mutex_);
  admission_.ownership.doubt(EventLoop::now());
}

void Intake::stop_taking() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
}

void Intake::flush() {
  std::unique_lock lock(mutex_);
  admission_.spool.flush();
  await_writes(lock, admission_.spool.writes_needed());
}

void Intake::await_writes(std::unique_lock<std::mutex>& lock, std::uint64_t count) {
  Spool& spool = admission_.spool;
  while (spool.writes_ended() < count) {
    // Memory now holds what the disk may not, so not even a duplicate can be acknowledged.
    if (failure_) std::rethrow_exception(failure_);
    if (is_writing_) {
      written_.wait(lock);
      continue;
    }
    is_writing_ = true;
    const SpoolWrite write = spool.begin_write();
    lock.unlock();
    try {
      disk_.write(write);
      lock.lock();
    } catch (...) {
      lock.lock();
      failure_ = std::current_exception();
    }
    failure_ ? callbacks_.on_failure(failure_) : callbacks_.on_written(spool.end_write());
    is_writing_ = false;
    written_.notify_all();
  }
}

void Intake::write_for_uplinks(const std::stop_token& stop) {
  const Spool& spool = admission_.spool;
  std::unique_lock lock(mutex_);
  while (write_wanted_.wait(lock, stop, [&] { return spool.writes_needed() > spool.writes_ended(); })) {
    const std::uint64_t count = spool.writes_needed();
    lock.unlock();
    std::this_thread::sleep_for(std::chrono::microseconds(Spool::write_delay));
    lock.lock();
    try {
      await_writes(lock, count);
    } catch (const std::exception&) {
      return;  // on_failure has been told.
    }
  }
}

}  // namespace grove::gateway
