#include "io/deploy/backup_note.h"

#include <cstdlib>
#include <fstream>

#include "io/deploy/files.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

// For the replicas' clocks, and for a replica that was a moment behind its leader.
constexpr Micros margin = 60 * second;

}  // namespace

BackupNote::BackupNote(const ReplicaSettings& replica)
    : file_(replica.first_campus.parent_path() / "backed-up") {}

Micros BackupNote::read() const {
  Micros began_unix = 0;
  return std::ifstream(file_) >> began_unix ? std::max<Micros>(began_unix, 0) : 0;
}

void BackupNote::write(Micros began_unix) const try {
  replace_file(file_, std::to_string(began_unix) + '\n', Sync::yes);
  // The command may run as root.
  permissions(file_, fs::perms::others_read, fs::perm_options::add);
} catch (const std::runtime_error&) {
  return;  // The folder may be read-only, or its disk full.
}

Micros BackupNote::age_of(Micros began_unix, Micros unix_time) {
  const Micros age = std::abs(unix_time - began_unix);
  return age <= longest_age ? age + margin : 0;
}

}  // namespace grove
