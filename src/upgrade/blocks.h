#pragma once

#include "store/snapshot.h"
#include "upgrade/log_survey.h"

namespace grove::upgrade {

class MissingMinutes : public UserError {
 public:
  explicit MissingMinutes(RoundRange rounds);
};

struct ForGaps {
  bool are_accepted = false;
  std::optional<store::Snapshot> peers_blocks;
};

// Fills an empty folder with the results that an old data directory has in its log and its archive.
// It also concludes the survey's ledger, which needs to know where those have readings.
void write_blocks(const std::filesystem::path& data_dir, const OldLog& log, LogSurvey& survey,
                  const std::filesystem::path& folder, const ForGaps& for_gaps);

}  // namespace grove::upgrade
