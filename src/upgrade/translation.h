#pragma once

#include "upgrade/format_9/replay.h"

namespace grove::upgrade {

// Writes the structures of format 9 in the present layouts. Every earlier log is brought to format 9 first,
// so this is the only code that follows a change of the servers' checkpoint. It is a class so that the frozen
// ones can name it as their friend.
class Translation {
 public:
  static constexpr std::uint64_t written_format = 10;

  // The log shows that 0.9.0 applied the edits after `version_at_log_start`. By default it shows none.
  static Bytes checkpoint(const format_9::Replay& state, std::uint32_t version_at_log_start = UINT32_MAX);
  static void write(ByteWriter& out, const format_9::LostLog& lost);

 private:
  static void write(ByteWriter& out, const format_9::Ledger& ledger);
};

}  // namespace grove::upgrade
