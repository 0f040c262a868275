#include "io/storage/content_format.h"

#include "io/storage/checkpoint_files.h"
#include "io/storage/segment_scan.h"

namespace grove::storage {

std::optional<std::uint64_t> content_format(const std::filesystem::path& data_dir) {
  if (exists(data_dir / "checkpoints")) {
    if (const auto checkpoint = CheckpointFiles(data_dir).oldest(0))
      return ByteReader(checkpoint->state).number();
  }
  std::optional<std::uint64_t> format;
  if (!exists(data_dir / "log")) return format;
  const NumberedFiles segments{data_dir / "log", ".log"};
  for (const LogIndex first : segments.list()) {
    scan_segment(segments.path(first), {first, 0}, std::numeric_limits<LogIndex>::max(),
                 [&](const Record& record, std::uint64_t) {
                   if (!record.content.empty()) format = ByteReader(record.content).number();
                   return !format;
                 });
    if (format) break;
  }
  return format;
}

}  // namespace grove::storage
