#include "io/deploy/daily_backup.h"

#include <fmt/format.h>

#include <fstream>

#include "io/deploy/files.h"
#include "io/process/upgrade.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

// A day, the timer's spread of three hours, and time to copy.
constexpr std::chrono::hours longest_gap{30};
constexpr std::size_t max_failure_bytes = 1000;

}  // namespace

DailyBackup::DailyBackup(const ReplicaSettings& replica)
    : number_(replica.number),
      setting_(replica.first_campus.parent_path() / "backup-folder"),
      outcome_(setting_.parent_path() / "last-backup"),
      data_dir_(replica.data_dir) {}

bool DailyBackup::goes_to(const fs::path& backup) const {
  if (!exists(setting_)) return false;
  const fs::path own = fs::path(read_text_file(setting_)) / fmt::format("replica-{}/", number_);
  return own.lexically_normal() == (absolute(backup) / "").lexically_normal();
}

void DailyBackup::note_outcome(std::string_view failure) const {
  // The time makes each note a change.
  replace_file(outcome_, fmt::format("{:.{}}\n{}\n", failure, max_failure_bytes, std::time(nullptr)),
               Sync::yes);
  // The command may run as root.
  permissions(outcome_, fs::perms::others_read, fs::perm_options::add);
}

void DailyBackup::request_after_conversion() const {
  // A missing file has the earliest time.
  std::error_code ignored;
  if (last_write_time(data_dir_ / converted_mark_name, ignored) > last_write_time(outcome_, ignored))
    std::ofstream(data_dir_ / "backup-due") << '\n';
}

std::string DailyBackup::trouble() const try {
  if (!exists(setting_)) return "is not set up: install its machine's bundle";
  const bool has_run = exists(outcome_);
  if (const std::string failure = has_run ? read_first_line(outcome_) : ""; !failure.empty())
    return "has failed: " + failure;
  const auto age = fs::file_time_type::clock::now() - last_write_time(has_run ? outcome_ : setting_);
  if (age <= longest_gap) return "";
  return fmt::format("has not been made for {} h: see `systemctl status grove-backup@{}` on its machine",
                     age / std::chrono::hours(1), number_);
} catch (const std::runtime_error& error) {
  return fmt::format("cannot be checked: {}", error.what());
}

}  // namespace grove
