#include "results/block_upkeep.h"

#include "base/cancellation.h"

namespace grove {
namespace {

// After each piece of 256 KiB, for at most 16 MiB a second.
constexpr std::chrono::milliseconds scrub_pause{16};

Round first_of_its_hour(Round round, const RoundClock& clock) {
  const auto into_hour =
      static_cast<Micros>((Uint128{round} * clock.period + clock.origin_unix) % store::hour);
  return round - std::min<Round>(round, into_hour / clock.period);
}

}  // namespace

BlockUpkeep::BlockUpkeep(store::Store& store, Micros period, std::function<void()> on_change,
                         std::function<std::vector<Round>()> seams)
    : store_(store),
      on_change_(std::move(on_change)),
      seams_(std::move(seams)),
      flushing_("write results", period, std::bind_front(&BlockUpkeep::flush_and_expire, this)),
      merging_("merge results", period, std::bind_front(&BlockUpkeep::merge, this)),
      scrubbing_("check results", store::day, std::bind_front(&BlockUpkeep::scrub, this)) {
  scrubbing_.wake();
}

void BlockUpkeep::set_expiry(const Expiry& expiry) {
  const std::lock_guard lock(mutex_);
  expiry_ = expiry;
}

void BlockUpkeep::catch_up() {
  flush_and_expire({});
  merge({});
}

// Retention goes first, since a flush may need its room.
void BlockUpkeep::flush_and_expire(const std::stop_token& stop) {
  do {
    expire();
    on_change_();
  } while (!stop.stop_requested() && store_.flush());
}

void BlockUpkeep::expire() {
  std::unique_lock lock(mutex_);
  const Expiry expiry = expiry_;
  lock.unlock();
  const store::Snapshot snapshot = store_.snapshot();
  const store::Manifest& manifest = snapshot.manifest();
  const Round rounds = manifest.present_before(expiry.rounds, expiry.now);
  const Round minutes = std::min(rounds, manifest.present_before(expiry.minutes, expiry.now));
  const Round hours = std::min(minutes, manifest.present_before(expiry.hours, expiry.now));
  const auto age = [&](Micros time) { return time <= 0 ? never : expiry.now - time; };
  store_.expire({rounds, minutes, first_of_its_hour(hours, manifest.clock)},
                {age(expiry.rounds), age(expiry.minutes), age(expiry.hours)},
                rounds > manifest.horizon.rounds ? seams_() : std::vector<Round>());
}

void BlockUpkeep::merge(const std::stop_token& stop) {
  while (store_.compact([&] { throw_if_cancelled(stop); })) on_change_();
}

void BlockUpkeep::scrub(const std::stop_token& stop) {
  store_.scrub([&] {
    throw_if_cancelled(stop);
    std::this_thread::sleep_for(scrub_pause);
  });
}

std::string BlockUpkeep::trouble() const {
  const std::string first = flushing_.trouble();
  return first.empty() ? merging_.trouble() : first;
}

}  // namespace grove
