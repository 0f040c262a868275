#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "grove/verdict.h"

// What the sources write down, and the checker reads. Values are not stored: both sides compute them.
namespace audit {

using Round = std::uint64_t;

// Keeps the sums of squares of four million sensors within 64 bits.
constexpr std::uint32_t max_steps = 1U << 20;

// A line of sensors.tsv. A segment's sensors are consecutive.
struct Sensor {
  std::uint32_t segment = 0;
  std::uint32_t series = 0;
  std::uint32_t steps = 0;
  std::string name;
};

// A line of lives.tsv: one feed of one segment, from its start to its end or crash.
struct Life {
  std::uint32_t id = 0;
  std::uint32_t segment = 0;
  std::uint32_t salt = 0;  // Makes its values differ from those of the segment's other lives.
  Round first = 0;         // It offered every round from here
  Round end = 0;           // to before here.
  Round attached_at = 0;   // The round that was due when it got its sensors.
  bool crashed = false;
};

// An outcome is a grove::Verdict, or this.
constexpr std::uint64_t skipped = 255;
constexpr std::uint64_t outcome_of(grove::Verdict verdict) { return static_cast<std::uint64_t>(verdict); }

// An entry of runs.bin: consecutive rounds of one sensor that had the same outcome.
struct Run {
  std::uint32_t life = 0;
  std::uint32_t sensor = 0;
  Round first = 0;
  Round end = 0;
  std::uint64_t outcome = 0;
};

constexpr std::uint32_t scramble(std::uint32_t bits) {
  bits = (bits ^ (bits >> 15)) * 0x9E3779B1U;
  bits = (bits ^ (bits >> 13)) * 0x85EBCA77U;
  return bits ^ (bits >> 16);
}

constexpr std::uint32_t value_key(std::uint32_t sensor, std::uint32_t salt) {
  return scramble(scramble(salt + 1) + sensor);
}

// From 0 to `steps`, both included.
constexpr std::uint32_t value_at(std::uint32_t key, Round round, std::uint32_t steps) {
  const std::uint64_t bits = scramble(key + (static_cast<std::uint32_t>(round) * 0x2545F491U));
  return static_cast<std::uint32_t>((bits * (steps + 1)) >> 32);
}

std::vector<Sensor> read_sensors(const std::filesystem::path& record);
std::vector<Life> read_lives(const std::filesystem::path& record);
std::vector<Run> read_runs(const std::filesystem::path& record);
std::string line_of(const Life& life);

}  // namespace audit
