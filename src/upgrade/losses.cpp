#include "upgrade/losses.h"

#include <fmt/format.h>

#include <ranges>

#include "base/errors.h"

namespace grove::upgrade {
namespace {

bool is_in_restore(const old::Ledger& ledger, std::uint64_t term) {
  const old::RollCall& roll_call = ledger.roll_call();
  const auto awaits_holder = [&](const old::Lease& lease) { return lease.awaits_holder(roll_call); };
  return history_of(term) > roll_call.history() || roll_call.is_open() || roll_call.holds_rounds() ||
         std::ranges::any_of(std::views::values(ledger.leases().active()), awaits_holder);
}

// A held sensor that has been given another metric, and whose rounds from before that are still open.
const Sensor* held_sensor_with_new_metric(const old::Ledger& ledger) {
  const Campus& campus = *ledger.campus();
  std::map<std::string_view, const Sensor*> formers;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    const Sensor* const former = std::exchange(formers[campus.lasting_name(id)], &sensor);
    if (former != nullptr && former->hold != 0 && former->retired() &&
        campus.series[former->series].metric != campus.series[sensor.series].metric &&
        ledger.effective_rounds().at(former->retired_in - 1) > ledger.final_below())
      return &sensor;
  }
  return nullptr;
}

[[noreturn]] void refuse_upgrade(std::string_view cause, std::string_view loss) {
  throw UserError(fmt::format(
      "nothing was converted, since {}. The earlier release stored too little about that, so an upgrade now "
      "may give up {}. To lose nothing, run the earlier release again until the rounds of the present are "
      "final, and upgrade then. To go on now, run `grove upgrade --accept-loss`",
      cause, loss));
}

}  // namespace

void require_settled_log(const old::Ledger& ledger, std::uint64_t term) {
  const Campus& campus = *ledger.campus();
  const bool has_gateway =
      std::ranges::any_of(std::views::values(ledger.leases().active()), &old::Lease::binds);
  const bool holds_values =
      std::ranges::any_of(campus.sensors, [](const Sensor& sensor) { return sensor.hold != 0; });
  if ((has_gateway || holds_values || !campus.gateways.empty()) && is_in_restore(ledger, term)) {
    refuse_upgrade("a restore or an override has not ended",
                   fmt::format("repeats of held values from round {} on, and the readings of segments that "
                               "got their gateway after the backup. Those readings and late held values "
                               "would be listed in undelivered.csv",
                               ledger.final_below()));
  }
  if (const Sensor* const sensor = has_gateway ? held_sensor_with_new_metric(ledger) : nullptr) {
    refuse_upgrade(
        fmt::format("the metric of \"{}\" has just been edited", sensor->name),
        fmt::format("the late held values of the rounds from {} to that edit", ledger.final_below()));
  }
}

}  // namespace grove::upgrade
