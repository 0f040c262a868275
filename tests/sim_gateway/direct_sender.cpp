#include "sim_gateway/direct_sender.h"

#include <fmt/format.h>

#include "sim_gateway/site_plan.h"
#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

SourceConfig config_of(const Campus& campus, const std::vector<SensorId>& sensors, std::uint64_t token,
                       bool binds) {
  SourceConfig config = source_config(campus, sensors, token);
  if (binds) config.binding.emplace();
  return config;
}

}  // namespace

DirectSender::DirectSender(Scene& scene, const std::vector<SensorId>& sensors, bool binds)
    : scene_(scene),
      ids_(sensors),
      host_(scene.world.network.add_host(
          {Peer::Role::source, campus_->segments[campus_->sensors[sensors.front()].segment].name})),
      source_(config_of(*campus_, sensors, token_, binds), host_,
              std::bind_front(&DirectSender::on_verdicts, this)) {
  scene.world.log(fmt::format("sender {}", token_ % 1000),
                  fmt::format("{} #{}", binds ? "binds" : "takes", fmt::join(sensors, " #")));
  host_.start(source_);
  send_round();
}

void DirectSender::say_goodbye() {
  if (std::exchange(is_leaving_, true) || is_over()) return;
  scene_.world.log(fmt::format("sender {}", token_ % 1000), "says goodbye");
  source_.say_goodbye();
  host_.wake();
}

void DirectSender::quit() { host_.crash(true); }

void DirectSender::send_round() {
  if (is_leaving_ || is_over()) return;
  scene_.world.network.after(scene_.clock.period, [this] { send_round(); });
  std::vector<contract::Reading> row;
  std::vector<std::uint64_t> steps;
  for (const SensorId id : ids_) {
    row.push_back({number_of(campus_->sensors[id].name), scene_.now(), scene_.new_value()});
    const auto [least, step] = scale_of(campus_->metric_of(id));
    steps.push_back((row.back().value - least) / step);
  }
  for (const contract::Reading& reading : rows_[scene_.round()] = row) scene_.contract.send(reading);
  if (source_.submit(scene_.round(), steps)) {
    for (const contract::Reading& reading : row) scene_.contract.refuse(reading);
    rows_.erase(scene_.round());
  }
  host_.wake();
}

void DirectSender::on_verdicts(const VerdictRun& run) {
  for (auto row = rows_.lower_bound(run.rounds.first); row != rows_.lower_bound(run.rounds.end); ++row) {
    for (std::uint32_t position = run.first_sensor; position < run.end_sensor; ++position) {
      const contract::Reading& reading = row->second[position];
      if (run.verdict == Verdict::saved) {
        tally(Sight::direct_reading);
        scene_.contract.doubt_holds_from(reading);
        scene_.acknowledge(scene_.sensors.at(campus_->sensors[ids_[position]].name), reading, token_);
      } else {
        scene_.contract.refuse(reading);
      }
    }
  }
}

}  // namespace grove::sim
