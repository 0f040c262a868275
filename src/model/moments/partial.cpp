#include "model/moments/partial.h"

#include "base/assert.h"

namespace grove {

bool has_reading(const Partial& partial) {
  const std::uint8_t* place = partial.records.data();
  for (const RecordShape shape : partial.cover->shapes) {
    for (std::uint32_t left = partial.round_count(); left > 0; --left, place += shape.bytes) {
      if (load_field<std::uint32_t>(place, shape.count_bits) != 0) return true;
    }
  }
  return false;
}

bool has_reading_before(const Partial& partial, Round end) {
  return partial.rounds.first < end &&
         has_reading(slice(partial, {partial.rounds.first, std::min(partial.rounds.end, end)}));
}

RoundSet rounds_with_readings(const Partial& partial) {
  std::vector<bool> is_filled(partial.round_count());
  std::size_t unfilled = is_filled.size();
  const std::uint8_t* place = partial.records.data();
  for (const RecordShape shape : partial.cover->shapes) {
    for (std::size_t offset = 0; offset < is_filled.size(); ++offset, place += shape.bytes) {
      if (is_filled[offset] || load_field<std::uint32_t>(place, shape.count_bits) == 0) continue;
      is_filled[offset] = true;
      if (--unfilled == 0) return RoundSet(partial.rounds);
    }
  }
  RoundSet rounds;
  for (Round round = partial.rounds.first; round < partial.rounds.end; ++round) {
    if (is_filled[round - partial.rounds.first]) rounds.add({round, round + 1});
  }
  return rounds;
}

std::uint64_t reading_count(const Partial& partial) {
  std::uint64_t count = 0;
  for_each_record(partial, [&](std::size_t, std::uint32_t, const Record& record) { count += record.count; });
  return count;
}

Partial slice(const Partial& partial, RoundRange rounds) {
  GROVE_ASSERT(!rounds.empty() && partial.rounds.first <= rounds.first && rounds.end <= partial.rounds.end);
  Partial part{.rounds = rounds,
               .cover = partial.cover,
               .silent = partial.silent,
               .names_all = partial.names_all,
               .shift = partial.shift};
  const auto first = static_cast<std::uint32_t>(rounds.first - partial.rounds.first);
  const std::uint32_t end = first + part.round_count();
  for (const Skip& skip : partial.skips) {
    if (skip.first < end && skip.end > first)
      part.skips.push_back(
          {skip.sensor, std::max(skip.first, first) - first, std::min(skip.end, end) - first});
  }
  part.size_records();
  for (const RecordShape shape : part.cover->shapes) {
    std::memcpy(&part.records[part.start_of(shape)],
                &partial.records[partial.start_of(shape) + std::size_t{first} * shape.bytes],
                std::size_t{part.round_count()} * shape.bytes);
  }
  for_each_extremes(partial, rounds, [&](std::size_t, std::uint32_t, const Extremes& extremes) {
    part.extremes.push_back(extremes);
  });
  for_each_bands(partial, rounds, [&](std::size_t, std::uint32_t, std::span<const std::uint32_t> counts) {
    part.band_counts.insert(part.band_counts.end(), counts.begin(), counts.end());
  });
  for (const Partial& wave : partial.waves) {
    if (const RoundRange carried = wave_rounds(rounds, wave.shift); !carried.empty())
      part.waves.push_back(slice(wave, carried));
  }
  return part;
}

}  // namespace grove
