#include "record.h"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <stdexcept>

namespace audit {

std::vector<Sensor> read_sensors(const std::filesystem::path& record) {
  std::ifstream file(record / "sensors.tsv");
  std::vector<Sensor> sensors;
  for (Sensor sensor;
       std::getline(file >> sensor.segment >> sensor.series >> sensor.steps >> std::ws, sensor.name);) {
    if (sensor.steps > max_steps) {
      throw std::runtime_error("the audit takes metrics of at most 2^20 steps, unlike " + sensor.name);
    }
    sensors.push_back(sensor);
  }
  if (sensors.empty()) {
    throw std::runtime_error("no sensors in " + record.string());
  }
  return sensors;
}

std::vector<Life> read_lives(const std::filesystem::path& record) {
  std::ifstream file(record / "lives.tsv");
  std::vector<Life> lives;
  for (Life life; file >> life.id >> life.segment >> life.salt >> life.first >> life.end >>
                  life.attached_at >> life.crashed;) {
    lives.push_back(life);
  }
  std::ranges::sort(lives, {}, &Life::id);
  return lives;
}

std::vector<Run> read_runs(const std::filesystem::path& record) {
  const auto path = record / "runs.bin";
  std::vector<Run> runs(std::filesystem::file_size(path) / sizeof(Run));
  std::ifstream(path, std::ios::binary)
      .read(reinterpret_cast<char*>(runs.data()), static_cast<std::streamsize>(runs.size() * sizeof(Run)));
  return runs;
}

std::string line_of(const Life& life) {
  std::ostringstream line;
  line << life.id << '\t' << life.segment << '\t' << life.salt << '\t' << life.first << '\t' << life.end
       << '\t' << life.attached_at << '\t' << life.crashed << '\n';
  return line.str();
}

}  // namespace audit
