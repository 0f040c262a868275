#pragma once

#include <functional>
#include <vector>

#include "io/storage/file.h"
#include "io/storage/format.h"

// Reading within one segment.
namespace grove::storage {

// Where an entry starts, or would start.
struct Mark {
  LogIndex index = 0;
  std::uint64_t offset = 0;
};

// A sparse index of a segment.
class Marks {
 public:
  explicit Marks(LogIndex first_index) : marks_{{first_index, 0}} {}

  // Null if the file is damaged or missing.
  static std::optional<Marks> load(const std::filesystem::path& file, LogIndex first_index);
  void save(const std::filesystem::path& file) const;

  // Offer every entry, in order. It keeps a few.
  void offer(Mark mark);
  void cut_at(LogIndex index);
  Mark at_or_before(LogIndex index) const;

 private:
  std::vector<Mark> marks_;
};

// Returns false to stop before this record.
using RecordVisitor = std::function<bool(const Record& record, std::uint64_t offset)>;

// Visits the records from `start` to `end - 1`, and returns where it stopped: early if the visitor said so,
// or if the file ends or is damaged or unreadable there.
Mark scan_segment(const std::filesystem::path& path, Mark start, LogIndex end, const RecordVisitor& visit);

// The first sound record after one that is damaged.
std::optional<Mark> next_sound_record(const std::filesystem::path& path, Mark damaged);

}  // namespace grove::storage
