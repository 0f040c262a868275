#pragma once

#include "protocol/ledger/replaced_logs.h"
#include "sim_gateway/reader.h"

namespace grove::sim {

// `grove backup` and `grove restore`, on the replicas' disks.
class Backups {
 public:
  // Keeps the references.
  Backups(Scene& scene, Reader& reader) : scene_(scene), reader_(reader) {}

  void take();
  bool has_any() const { return !backups_.empty(); }
  // Stops all replicas and gives them one of the backups. They start again after the outage.
  void restore(Micros outage);

 private:
  struct Backup {
    testing::MemoryStorage disk;
    Reader::Results results;
  };
  // What the last restore has left in a replica's data directory, beside the note itself.
  struct Traces {
    std::optional<HistoryId> note_is_for;
    LogPosition end_put_aside;
  };

  void read_log(ReplicaNode& replica, ReplacedLogs& logs);

  Scene& scene_;
  World& world_ = scene_.world;
  Reader& reader_;
  std::vector<Backup> backups_;
  std::map<const ReplicaNode*, Traces> traces_;
};

}  // namespace grove::sim
