#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "io/storage/segment_scan.h"

namespace grove::storage {

struct Place {
  LogIndex segment = 0;  // Named by its first index.
  Mark mark;
};

// The files that hold the log's entries. Any thread may walk, mend and drop. The calls that change the
// tail must not overlap each other, and the first of them must be cut_at or restart_at.
class Segments {
 public:
  explicit Segments(const std::filesystem::path& data_dir);

  const NumberedFiles& files() const { return files_; }
  // 0 if there is none.
  LogIndex oldest() const;
  LogIndex newest() const;

  // Visits the entries from `first` to `end - 1` while `visit` returns true, and returns where it stopped.
  // That is before `first` if damage reaches from there to it, and index 0 if it has been dropped.
  Place walk(LogIndex first, LogIndex end, const std::function<bool(const Record&)>& visit) const;
  // The last sound record, however much is damaged between it and this place.
  LogPosition last_sound_from(Place place) const;
  // Writes entries from `place` on, as far as its segment goes. Returns the index after the last.
  LogIndex mend(Place place, std::span<const StoredEntry> entries);
  // Stands in for files that have gone missing, so that they can be mended.
  void cover(LogIndex index);
  // Deletes the segments that hold nothing after this index, except the tail.
  void drop_through(LogIndex index);

  // Durable on return. If it throws, it can be tried again.
  void append(std::span<const StoredEntry> entries, const std::function<void()>& once_synced);
  void start_new_segment();
  // Deletes the entry at this place and all that follows.
  void cut_at(Place place);
  // Deletes everything.
  void restart_at(LogIndex first_index);
  // Only restart_at() may follow.
  void delete_all();

 private:
  using SharedMarks = std::shared_ptr<const Marks>;

  struct Located {
    LogIndex segment = 0;
    LogIndex end = 0;
    SharedMarks marks;
  };

  Located locate(LogIndex index) const;
  void publish_tail(Place end, Marks marks);
  void drop_if_abandoned(LogIndex empty_segment);
  void delete_segment(LogIndex segment);

  NumberedFiles files_;
  NumberedFiles mark_files_;

  mutable std::mutex mutex_;
  mutable std::map<LogIndex, SharedMarks> segments_;  // Marks are null until they are needed.
  mutable std::size_t marks_loaded_ = 0;

  std::optional<File> tail_file_;
  Place tail_end_;
  Bytes buffer_;
};

}  // namespace grove::storage
