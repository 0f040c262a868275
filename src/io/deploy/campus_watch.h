#pragma once

#include <sys/stat.h>

#include <optional>
#include <stdexcept>
#include <tuple>

#include "io/deploy/deployment.h"

namespace grove {

// Tells a running sender of the edits that reach its directory. Those in place leave its lease as it is.
class CampusWatch {
 public:
  // Make it before reading the campus, so that no edit falls in between.
  explicit CampusWatch(Deployment deployment) : deployment_(std::move(deployment)), known_(stamp()) {}

  // The campus, if its file has changed. One that cannot be read is tried again at the next call.
  std::optional<Campus> edited() try {
    const Stamp present = stamp();
    if (present == known_) return std::nullopt;
    Campus campus = deployment_.campus();
    known_ = present;
    return campus;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }

 private:
  using Stamp = std::tuple<ino_t, off_t, time_t, std::int64_t>;

  Stamp stamp() const {
    struct stat status{};
    if (::stat(deployment_.numbered_campus_file().c_str(), &status) != 0) return {};
    return {status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
  }

  Deployment deployment_;
  Stamp known_;
};

// Whether values have the same steps in both, so that only their error codes may differ.
inline bool has_same_steps(const Metric& one, const Metric& other) {
  return std::tie(one.name, one.unit, one.min, one.resolution, one.steps) ==
         std::tie(other.name, other.unit, other.min, other.resolution, other.steps);
}

// An edit only adds ids, but a restore may give them to other sensors.
bool keeps_ids_of(const Campus& edited, const Campus& earlier);

// By id of `first`: the sensor's id in `edited`, if its values have the same steps there, or else the same
// id.
std::vector<SensorId> successors_in(const Campus& edited, const Campus& first);

}  // namespace grove
