#include "clients/devices/bacnet/trunk.h"

namespace grove::bacnet {

Trunk::Trunk(Agenda& agenda, std::function<void(const Address&)> on_turn)
    : agenda_(agenda),
      on_turn_(std::move(on_turn)),
      alarm_(agenda, [this] { alarm_.set(std::min({give_turns(prompt_), give_turns(slow_)})); }) {}

void Trunk::queue(const Address& device, Standing standing) {
  auto& waiting = (standing == Standing::prompt ? prompt_ : slow_).waiting;
  const auto place = std::ranges::upper_bound(waiting, standing, {}, &std::pair<Address, Standing>::second);
  waiting.emplace(place, device, standing);
  alarm_.set(agenda_.now());
}

void Trunk::leave(const Address& device) {
  for (Lane* const lane : {&prompt_, &slow_}) {
    std::erase_if(lane->waiting, [&](const auto& each) { return each.first == device; });
    std::erase_if(lane->turns, [&](const Turn& turn) { return turn.device == device; });
  }
  alarm_.set(agenda_.now());
}

Micros Trunk::give_turns(Lane& lane) {
  while (!lane.turns.empty() && lane.turns.front().end <= agenda_.now()) lane.turns.pop_front();
  while (!lane.waiting.empty() && lane.turns.size() < lane.width) {
    lane.turns.push_back({std::move(lane.waiting.front().first), agenda_.now() + patience});
    lane.waiting.pop_front();
    on_turn_(lane.turns.back().device);
  }
  return lane.turns.empty() ? never : lane.turns.front().end;
}

}  // namespace grove::bacnet
