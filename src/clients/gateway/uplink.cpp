#include "clients/gateway/uplink.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "clients/gateway/input_context.h"

namespace grove::gateway {
namespace {

std::vector<std::string> names_of(const std::vector<GatewaySensor>& sensors) {
  std::vector<std::string> names(sensors.size());
  std::ranges::transform(sensors, names.begin(), &GatewaySensor::name);
  return names;
}

}  // namespace

Uplink::Uplink(Client& client, Intake& intake)
    : intake_(intake), feed_(client, names_of(intake.lease().sensors), feed_options()) {
  submit(intake_.unanswered());
}

FeedOptions Uplink::feed_options() {
  const Lease lease = intake_.lease();
  return {
      .on_verdict = [this](
                        Round round, std::size_t sensor,
                        Verdict verdict) { answers_.push_back({round, static_cast<Slot>(sensor), verdict}); },
      .first_round = intake_.answered_below(),
      .token = lease.token,
      .token_was_granted = lease.granted,
      // Credit bounds what is submitted, and `overloaded` would be untrue of a reading sent before a restart.
      .max_buffer_bytes = std::numeric_limits<std::size_t>::max() / 2};
}

void Uplink::advance(Micros unix_time) {
  if (!granted_ && feed_.attached()) {
    const Micros origin = to_unix_time(*feed_.start_of(0));
    intake_.note_granted({origin, to_unix_time(*feed_.start_of(1)) - origin}, unix_time);
    granted_ = true;
    spdlog::info("the collector granted {} sensors", feed_.size());
  }
  if (std::string problem = feed_.connection_problem(); problem != last_problem_) {
    if (!problem.empty()) spdlog::warn("{}", problem);
    last_problem_ = std::move(problem);
  }
  if (granted_ && !feed_.stopped()) {
    submit(intake_.seal(unix_time, [this](Round round) { return feed_.has_credit(round); }));
  }
  intake_.answer(answers_);
  answers_.clear();
}

void Uplink::submit(const Intake::SealedRounds& sealed) {
  std::vector<std::uint64_t> row;
  for (const auto& [round, readings] : sealed.rounds) {
    row.assign(feed_.size(), Feed::skip);
    for (const HeldReading& reading : readings) row[reading.sensor] = reading.steps;
    feed_.submit(round, row);
  }
  // Even a skip to the same round wakes the client, which would then never sleep.
  if (std::exchange(submitted_below_, sealed.end) != sealed.end) feed_.skip_to(sealed.end);
}

}  // namespace grove::gateway
