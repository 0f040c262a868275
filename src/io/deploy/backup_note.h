#pragma once

#include "base/units.h"
#include "io/deploy/settings.h"

namespace grove {

// When a replica's newest backup began. `grove backup` notes that in the replica's folder, and the collector
// tells the gateways, whose journals then keep what the backup lacks. A restore itself checks what they have
// kept, so no failure is an error here.
class BackupNote {
 public:
  // An older backup is passed over, or a single one would have journals fill their disks for good.
  static constexpr Micros longest_age = 8 * 24 * (3600 * second);

  explicit BackupNote(const ReplicaSettings& replica);

  // The Unix time, or 0 if there is no backup.
  Micros read() const;
  void write(Micros began_unix) const;

  // How far back journals must reach for a backup that began then, or 0 if they need not.
  static Micros age_of(Micros began_unix, Micros unix_time);

 private:
  std::filesystem::path file_;
};

}  // namespace grove
