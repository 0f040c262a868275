#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "io/deploy/deployment.h"

namespace grove::gateway {

// Cuts a gateway's slice from each version of the campus, and keeps it in the spool's folder. A segment stays
// in it once the gateway has served it, since the spool knows its readings only by their ids.
class StoredCampus {
 public:
  // `segments` are names and patterns. It writes nothing, so the folder need not be locked yet.
  StoredCampus(const std::filesystem::path& spool_folder, std::vector<std::string> segments);

  // The deployment's campus, or a newer one that an earlier run has fetched. It is not cut.
  Campus newest(const Deployment& deployment) const;
  Campus cut(const Campus& campus) const;
  // A spool of 0.7.0 has no slice, and may have any segment until it has been opened.
  bool knows_spool() const { return knows_spool_; }

  // Cuts the campus with which the spool was opened, and stores it.
  Campus start(const Campus& campus, std::span<const SensorId> ids_in_use);
  // Call these before the slice is used.
  void note_served(const Campus& slice);
  void note_fetched(const Campus& slice) const;
  bool was_fetched_since(std::filesystem::file_time_type time) const;

 private:
  std::filesystem::path served_file_;
  std::filesystem::path fetched_file_;
  std::vector<std::string> segments_;
  std::optional<Campus> served_;
  bool knows_spool_;
};

}  // namespace grove::gateway
