#include "gateway/inputs/intake.h"

#include "io/net/event_loop.h"
#include "io/net/time_server.h"

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds room_poll{20};
// At a stop, for a write that is under way.
constexpr Micros last_write_patience = 3 * second;

}  // namespace

Instant Intake::now() { return {EventLoop::now(), EventLoop::unix_time(), is_clock_synchronized()}; }

bool Intake::has_room(std::optional<std::uint64_t> term) {
  const std::scoped_lock lock(mutex_);
  return !is_stopped_ && open_term_ == host_.admission().term && host_.has_room(now(), term);
}

Refusals Intake::take(const Batch& batch, Micros unix_time, const Errand::MakeNotes& make_notes,
                      std::optional<std::uint64_t> term, const std::stop_token& stop,
                      const Errand::Screen& screen) {
  Errand errand(host_, batch, unix_time, make_notes, term, screen);
  advance_until(Errand::Need::nothing, errand, stop);
  return errand.refusals();
}

void Intake::offer(const Batch& batch, std::uint64_t term, const Errand::MakeNotes& make_notes,
                   const std::stop_token& stop, const Errand::Screen& screen) {
  Errand errand(host_, batch, EventLoop::unix_time(), make_notes, term, screen);
  advance_until(Errand::Need::write, errand, stop);
}

void Intake::advance_until(Errand::Need enough, Errand& errand, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Micros stopped_at = never;
  bool is_gathered = false;
  for (Errand::Need need{}; (need = errand.advance(now())) < enough;) {
    if (need == Errand::Need::write && !std::exchange(is_gathered, true)) {
      if (std::exchange(gathered_write_, errand.writes_needed()) != errand.writes_needed())
        gathered_count_ = 0;
      ++gathered_count_;
    }
    if (is_stopped_ || stop.stop_requested()) {
      stopped_at = std::min(stopped_at, EventLoop::now());
      if (need == Errand::Need::turn || EventLoop::now() - stopped_at > last_write_patience)
        throw NotServing();
    }
    (need == Errand::Need::write ? written_[errand.writes_needed() % written_.size()] : changed_)
        .wait_for(lock, room_poll);
  }
}

void Intake::doubt() {
  with_host([](Host& host) { host.membership.doubt(EventLoop::now()); });
}

void Intake::open(std::uint64_t term) {
  const std::scoped_lock lock(mutex_);
  open_term_ = term;
}

void Intake::stop_taking() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
}

void Intake::flush() {
  std::unique_lock lock(mutex_);
  const std::uint64_t term = host_.admission().term;
  host_.admission().spool.flush();
  host_.request_write();
  const std::uint64_t needed = host_.admission().spool.writes_needed();
  changed_.wait_for(lock, std::chrono::microseconds(last_write_patience), [&] {
    return !host_.leads() || !host_.role().can_write || host_.admission().term != term ||
           host_.admission().spool.writes_ended() >= needed;
  });
}

}  // namespace grove::gateway
