#include "upgrade/old_spool/deliveries.h"

#include <algorithm>
#include <utility>

namespace grove::old {

Reading Deliveries::Run::at(std::uint64_t index) const {
  Reading reading = second && index % 2 == 1 ? *second : first;
  reading.round += second ? index / 2 : index;
  return reading;
}

Deliveries Deliveries::read(ByteReader& in, unsigned format, std::size_t sensor_count) {
  Deliveries all{in.number(), in.number()};
  // They were kept in two parts, and this is where the second began.
  in.number();
  in.number();
  for (int part = 0; part < 2; ++part) {
    for (std::size_t left = in.count(); left > 0; --left) {
      decode(in, all.runs.emplace_back());
      require_format(all.runs.back().first.position < sensor_count, "a delivery has no sensor");
    }
    for (std::size_t left = in.count(); left > 0; --left) {
      RoundSet& rounds = all.waves[{in.number<std::uint32_t>(sensor_count - 1), decoded<Round>(in)}];
      rounds.add_all(decoded<RoundSet>(in));
    }
  }
  all.present.first_row = 0;
  if (format > 5) decode_all(in, all.present, all.formers);
  return all;
}

void Deliveries::add(std::uint64_t number, const Reading& supplement) {
  number += present.first_number;
  if (!runs.empty() && runs.back().number + runs.back().count == number) {
    Run& run = runs.back();
    if (run.count == 1 && run.first.round == supplement.round && run.first.position == supplement.position)
      run.second = supplement;
    if (run.at(run.count) == supplement) {
      ++run.count;
      return;
    }
  }
  runs.push_back({.number = number, .first = supplement});
}

void Deliveries::pass_on(std::uint64_t incarnation, std::uint64_t supplements, std::span<const SensorId> from,
                         std::span<const SensorId> to) {
  formers.push_back({incarnation, present.first_row, present.first_number});
  for (const SensorId id : from) formers.back().sensors.append(id);
  present = {.first_number = present.first_number + supplements};

  const auto stays = [&](SensorId id) { return std::ranges::binary_search(to, id); };
  const auto moved = [&](std::uint32_t position) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(to, from[position]) - to.begin());
  };
  std::erase_if(runs, [&](const Run& run) { return !stays(from[run.first.position]); });
  for (Run& run : runs) {
    run.first.position = moved(run.first.position);
    if (run.second) run.second->position = run.first.position;
  }
  for (auto& [wave, rounds] : std::exchange(waves, {})) {
    if (stays(from[wave.first])) waves[{moved(wave.first), wave.second}] = std::move(rounds);
  }
  for (Stint& former : formers) {
    std::exchange(former.sensors, {}).for_each([&](SensorId id) {
      if (stays(id)) former.sensors.append(id);
    });
  }
}

}  // namespace grove::old
