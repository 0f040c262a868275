#include "lab/load/readings.h"

#include <array>
#include <cmath>
#include <cstring>
#include <numbers>

#include "lab/load/draws.h"
#include "model/moments/source_sensor.h"

// ThreadSanitizer is not ready yet when the loader picks a clone.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define GROVE_FOR_EACH_PROCESSOR [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define GROVE_FOR_EACH_PROCESSOR
#endif

namespace grove::load {
namespace {

using check::random_at;
constexpr std::size_t block_size = Readings::block_size;

// Room values. Levels and swings are shares of the range.
constexpr double least_level = 0.36;
constexpr double most_level = 0.40;
constexpr double swing_share = 0.01;
constexpr std::uint32_t swing_rounds = 24'000;
constexpr std::int64_t noise_steps = 7;

constexpr std::uint64_t always = std::uint64_t{1} << 63;

const std::array<float, swing_rounds>& sines() {
  static const auto table = [] {
    std::array<float, swing_rounds> values{};
    for (std::size_t round = 0; round < swing_rounds; ++round) {
      values[round] = static_cast<float>(std::sin(2 * std::numbers::pi * round / swing_rounds));
    }
    return values;
  }();
  return table;
}

template <class Number>
using Vector [[gnu::vector_size(block_size * sizeof(Number)), gnu::may_alias]] = Number;
using Unsigneds = Vector<std::uint64_t>;
using Signeds = Vector<std::int64_t>;
using Doubles = Vector<double>;

struct RunDraw {
  std::uint64_t value_key;
  std::uint64_t skip_key;
  bool draws_skips;
  std::int64_t swing;
  std::int64_t steps;
};

// Writes whole blocks. The sums are modulo 2^64.
[[gnu::always_inline]] inline check::Sums draw_run(const Readings::Block* block, std::size_t sensors,
                                                   const RunDraw& draw, std::uint64_t* out) {
  Unsigneds counts{};
  Unsigneds sums{};
  Unsigneds squares{};
  for (std::size_t done = 0; done < sensors; done += block_size, ++block) {
    const auto& position = reinterpret_cast<const Unsigneds&>(block->position);
    Unsigneds bits = position + draw.value_key;
    check::scramble_in_place(bits);
    const Doubles fraction = __builtin_convertvector(Signeds(bits >> 11), Doubles) * 0x1p-53;
    Signeds value =
        reinterpret_cast<const Signeds&>(block->base) + draw.swing +
        __builtin_convertvector(fraction * reinterpret_cast<const Doubles&>(block->spread), Signeds);
    value = value < 0 ? 0 : value;
    value = value > draw.steps ? draw.steps : value;

    Unsigneds chance{};
    if (draw.draws_skips) {
      chance = position + draw.skip_key;
      check::scramble_in_place(chance);
    }
    const auto skips = Unsigneds(chance >> 1 < reinterpret_cast<const Unsigneds&>(block->skip_below));
    static_assert(no_reading == ~std::uint64_t{0});
    const Unsigneds readings = Unsigneds(value) | skips;
    std::memcpy(out + done, &readings, sizeof readings);
    const Unsigneds counted = readings & ~skips;
    counts += skips + 1;
    sums += counted;
    squares += counted * counted;
  }
  std::uint64_t count = 0;
  std::uint64_t sum = 0;
  std::uint64_t sum_squares = 0;
  for (std::size_t index = 0; index < block_size; ++index) {
    count += counts[index];
    sum += sums[index];
    sum_squares += squares[index];
  }
  return {count, sum, sum_squares};
}

}  // namespace

Readings::Readings(std::span<const LoadSensor> sensors, const LoadOptions& options, unsigned life)
    : sensors_(sensors),
      value_key_(key_of(options.seed, Draw::first_life, life)),
      skip_key_(key_of(options.seed, Draw::skip)),
      draws_skips_(options.skip_share > 0),
      values_(sensors.size() + block_size) {
  for (std::uint32_t first = 0, end = 0; first < sensors.size(); first = end) {
    while (end < sensors.size() && sensors[end].series == sensors[first].series) ++end;
    add_run(first, end, options);
  }
  if (!options.recording) return;
  for (const LoadSensor& sensor : sensors) {
    trace_starts_.push_back(random_at(value_key_, sensor.id) % sensor.trace.size());
  }
}

void Readings::add_run(std::uint32_t first, std::uint32_t end, const LoadOptions& options) {
  const auto steps = static_cast<double>(sensors_[first].steps);
  const std::uint64_t phase = random_at(key_of(options.seed, Draw::phase), sensors_[first].series);
  runs_.push_back({.first = first,
                   .end = end,
                   .first_block = static_cast<std::uint32_t>(blocks_.size()),
                   .swing_phase = static_cast<std::uint32_t>(phase % swing_rounds),
                   .series = sensors_[first].series,
                   .steps = static_cast<std::int64_t>(sensors_[first].steps),
                   .swing_steps = options.values == check::Values::room ? swing_share * steps : 0,
                   .sums_fit_64_bits = steps * steps * (end - first) < 0x1p63});
  for (std::uint32_t index = first; index < end; ++index) {
    const std::size_t slot = (index - first) % block_size;
    if (slot == 0) std::ranges::fill(blocks_.emplace_back().skip_below, always);
    Block& block = blocks_.back();
    const LoadSensor& sensor = sensors_[index];
    block.position[slot] = check::spaced(sensor.id);
    block.skip_below[slot] = sensor.dead ? always : static_cast<std::uint64_t>(options.skip_share * always);
    if (options.values == check::Values::room) {
      const double level = fraction_at(key_of(options.seed, Draw::level), sensor.id);
      block.base[slot] = std::llround(std::lerp(least_level, most_level, level) * steps) - noise_steps;
      block.spread[slot] = 2 * noise_steps + 1;
    } else if (options.values == check::Values::uniform) {
      block.spread[slot] = steps + 1;
    }
  }
}

void Readings::follow_traces(Round round) {
  std::size_t length = 0;
  std::size_t moved = 0;
  for (const Run& run : runs_) {
    for (std::size_t index = run.first; index < run.end; ++index) {
      const std::span trace = sensors_[index].trace;
      // The series of a file mostly have one length, which saves the division.
      if (trace.size() != length) moved = round % (length = trace.size());
      const std::size_t place = trace_starts_[index] + moved;
      const std::size_t slot = index - run.first;
      blocks_[run.first_block + slot / block_size].base[slot % block_size] =
          static_cast<std::int64_t>(trace[place < length ? place : place - length]);
    }
  }
}

GROVE_FOR_EACH_PROCESSOR check::Fingerprint Readings::draw_runs(Round round) {
  RunDraw draw{random_at(value_key_, round), random_at(skip_key_, round), draws_skips_};
  const auto& sine = sines();
  const auto round_phase = static_cast<std::uint32_t>(round % swing_rounds);
  check::Fingerprint fingerprint;
  for (const Run& run : runs_) {
    draw.steps = run.steps;
    const std::uint32_t phase = round_phase + run.swing_phase;
    const float height = sine[phase < swing_rounds ? phase : phase - swing_rounds];
    // Rounds to the nearest without a call: the sum is positive.
    const auto lift = static_cast<std::int64_t>(run.swing_steps) + 1;
    draw.swing = static_cast<std::int64_t>(run.swing_steps * height + 0.5 + lift) - lift;
    const check::Sums sums =
        draw_run(&blocks_[run.first_block], run.end - run.first, draw, &values_[run.first]);
    if (run.sums_fit_64_bits) [[likely]] {
      fingerprint.add(round, run.series, sums);
    } else {
      fingerprint.add(round, run.series, sums_of(run.first, run.end));
    }
  }
  return fingerprint;
}

check::Fingerprint Readings::make(Round round) {
  round_ = round;
  if (!trace_starts_.empty()) follow_traces(round);
  return draw_runs(round);
}

check::Sums Readings::sums_of(std::size_t first_sensor, std::size_t end_sensor) const {
  check::Sums sums;
  for (std::size_t index = first_sensor; index < end_sensor; ++index) {
    if (values_[index] != no_reading) sums.add(values_[index]);
  }
  return sums;
}

check::Fingerprint Readings::fingerprint_of(std::size_t first_sensor, std::size_t end_sensor) const {
  check::Fingerprint fingerprint;
  for (const Run& run : runs_) {
    fingerprint.add(
        round_, sensors_[run.first].series,
        sums_of(std::max<std::size_t>(run.first, first_sensor), std::min<std::size_t>(run.end, end_sensor)));
  }
  return fingerprint;
}

}  // namespace grove::load
