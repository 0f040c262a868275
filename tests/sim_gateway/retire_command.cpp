#include "sim_gateway/retire_command.h"

#include <fmt/core.h>

#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

constexpr Micros commit_patience = second;

}  // namespace

RetireCommand::RetireCommand(Scene& scene, ReplicaNode& leader, SensorSet sensors)
    : scene_(scene),
      leader_(leader),
      sensors_(std::move(sensors)),
      check_{leases_binding(sensors_, leader.collector().ledger()), false, scene.world.network.now()} {}

RetireCommand::RetireCommand(Scene& scene, ReplicaNode& leader, JournalId journal)
    : scene_(scene),
      leader_(leader),
      sensors_(
          leader.collector().ledger().seats().sensors_of(journal, leader.collector().ledger().seat_view())),
      check_{{}, false, scene.world.network.now(), journal} {}

bool RetireCommand::advance() try {
  const Micros now = scene_.world.network.now();
  if (!leader_.leads() || leader_.disk.term() != term_) return end("has lost its replica");
  const std::vector<SignOfLife> signs = leader_.collector().signs_of_life(sensors_, {check_.named, now});
  if (proposed_at_ ? left_.objection(check_, signs) : check_.objection(signs))
    return end("refuses, since a gateway is in reach");
  if (proposed_at_) return now - *proposed_at_ < commit_patience;
  if (!check_.has_listened(signs, now)) return true;

  const Retirement& left = left_ = narrow_down(sensors_, check_, signs);
  leader_.call([&](Collector& collector) { propose(left, collector, withdrawal_.get_token()); });
  scene_.world.log("grove retire", fmt::format("retires {} sensors, spares {} segments and keeps {} copies",
                                               left.sensors.size(), left.spared.size(), left.kept.size()));
  tally(Sight::kept_copy, left.kept.size());
  proposed_at_ = now;
  return true;
} catch (const UserError& error) {
  return end(error.what());
}

bool RetireCommand::end(std::string_view outcome) const {
  scene_.world.log("grove retire", outcome);
  return false;
}

}  // namespace grove::sim
