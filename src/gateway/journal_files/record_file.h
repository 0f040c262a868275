#pragma once

#include <functional>

#include "gateway/journal/journal_disk.h"
#include "io/storage/file.h"

namespace grove::journal {

// One file of consecutive records. Failures throw UserError.
class RecordFile {
 public:
  // Finds the records up to the first that is damaged, or that `takes` turns down. Makes a missing file.
  RecordFile(std::filesystem::path path, LogIndex first,
             const std::function<bool(const Position&)>& takes = {});

  LogIndex end() const { return first_ + offsets_.size() - 1; }
  bool holds(LogIndex index) const { return index >= first_ && index < end(); }
  std::uint64_t size_bytes() const { return offsets_.back(); }
  // Other bytes follow its records.
  bool has_debris() const { return file_.size() > size_bytes(); }
  Record read(LogIndex index) const;

  // False, with nothing changed, if the disk has no room for it.
  bool append(const Record& record);
  void sync() { file_.sync(); }
  // These two are durable when they return.
  void drop_from(LogIndex index);
  void write_again();

 private:
  std::filesystem::path path_;
  storage::File file_;
  LogIndex first_;
  std::vector<std::uint32_t> offsets_;  // Of each record, and of their end.
};

}  // namespace grove::journal
