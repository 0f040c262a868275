#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "gateway/host/scribe.h"
#include "gateway/journal_files/journal_files.h"
#include "io/storage/file.h"

namespace grove::gateway {

// A host's folder: docs/dev/formats.md. Failures throw UserError.
class SpoolFolder final : public HostDisk {
 public:
  // Makes the folder if need be, and locks it. It refuses a copy of another, unless that `was_moved`.
  SpoolFolder(const std::filesystem::path& folder, bool was_moved, const journal::HostName& new_name);

  const std::filesystem::path& path() const { return folder_; }
  const HostRecord& record() const { return record_; }
  // Where the host last listened for the others, or "".
  const std::string& address() const { return address_; }
  void save_address(const std::string& address);
  // The segments whose readings its journal may have. Nothing if an earlier release has begun that.
  const std::optional<std::set<std::string>>& gained_segments() const { return gained_segments_; }
  void save_gained_segments(const std::set<std::string>& names);

  void save(const HostRecord& record) override;
  journal::JournalDisk& copy() override;
  bool skip_damage(const std::function<bool(const journal::Copy&)>& suffices) override;
  bool has_room_for(const UndeliveredReadings& readings, const Campus& campus) override;
  bool has_room_for_journal() override;
  bool has_kept() override;
  LogIndex listed_through() override;
  void save_listed_through(LogIndex index) override;
  bool is_crowded() override;
  // Any thread may call it.
  void keep(const UndeliveredReadings& readings, const Campus& campus) override;

 private:
  void read_record(const std::filesystem::path& path);
  void write_record();
  void put_copy_aside();

  std::filesystem::path folder_;
  storage::File lock_;
  std::mutex undelivered_mutex_;
  HostRecord record_;
  std::string address_;
  Trailing<std::set<std::string>> gained_segments_{std::in_place};
  bool lacked_room_ = false;
  bool lacked_room_for_journal_ = false;
  std::optional<journal::JournalFiles> copy_;
};

}  // namespace grove::gateway
