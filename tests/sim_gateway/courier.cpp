#include "sim_gateway/courier.h"

#include <fmt/core.h>

#include "sim_gateway/tally.h"

namespace grove::sim {

Courier::Courier(GatewayMachine& machine, SpoolDisk::FormerCopy& former, std::shared_ptr<const Campus> campus)
    : machine_(machine),
      former_(former),
      followed_(std::move(campus)),
      host_({.lacks_inputs = true}, {"", former.journal}, followed_, 0, surroundings(), machine.now()) {
  host_.around.note("starts");
  journal_.lend_to(host_, machine.now());
  links_.follow_host();
}

bool Courier::can_deliver(SpoolDisk::FormerCopy& former) {
  const journal::Copy copy(former.disk);
  return copy.last().index > 0 && gateway::FormerJournal(copy).has_ended();
}

gateway::Surroundings Courier::surroundings() {
  return {.random = [this] { return machine_.scene.random.bits() / 4 | 1; },
          .note =
              [this](const std::string& text) {
                machine_.log(fmt::format("the courier of journal {}: {}", former_.journal % 1000, text));
              },
          .verdict_lines = [](std::string_view /*lines*/) {},
          .request_campus = [] {},
          .wake_scribe = [] {},
          .wake_uplink = [this](SegmentId segment) { links_.wake(segment); }};
}

bool Courier::poll(const std::shared_ptr<const Campus>& campus) {
  try {
    if (std::exchange(followed_, campus) != campus) host_.follow(campus, machine_.now());
  } catch (const UserError& error) {
    host_.around.note(error.what());
  }
  links_.follow_host();
  machine_.disk.keep(journal_.tend(host_), *host_.campus());
  if (!gateway::has_redelivered(host_)) return true;
  former_.compared_with = *host_.admission().seats.history();
  host_.around.note("has delivered all");
  tally(Sight::courier);
  links_.hang_up(true);
  return false;
}

}  // namespace grove::sim
