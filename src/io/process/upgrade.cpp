#include "io/process/upgrade.h"

#include <fcntl.h>

#include "base/errors.h"
#include "io/deploy/files.h"
#include "io/process/tool.h"
#include "io/storage/content_format.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

void convert(const fs::path& folder, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {program_path("grove-upgrade"), absolute(folder)});
  const pid_t converter = spawn(arguments, Descriptor(::open("/dev/null", O_RDONLY | O_CLOEXEC)),
                                Descriptor(::dup(STDERR_FILENO)));
  if (!wait_for_success(converter))
    throw UserError(folder.string() +
                    " is of an earlier release, and was not converted: `grove upgrade` says why");
}

}  // namespace

void upgrade_replica(const fs::path& data_dir, const ReplicaOptions& options) {
  const std::optional<std::uint64_t> format = storage::content_format(data_dir);
  const bool is_old = format ? *format <= last_converted_format
                             : options.accepts_gaps && exists(data_dir / with_gaps_folder_name);
  if (!is_old && !exists(data_dir / upgrade_folder_name) && !exists(data_dir / wants_minutes_name)) return;
  std::vector<std::string> arguments;
  if (options.has_peers) arguments.emplace_back("--has-peers");
  if (options.accepts_gaps) arguments.emplace_back("--accept-gaps");
  if (options.accepts_loss) arguments.emplace_back("--accept-loss");
  convert(data_dir, std::move(arguments));
}

// The second file shows a spool that has lost its first.
bool is_old_spool(const fs::path& folder) {
  const fs::path file = folder / "spool";
  if (!exists(file)) return exists(folder / "spool.synced") && !is_empty(folder / "spool.synced");
  return file_size(file) != converted_spool_mark.size() || read_text_file(file) != converted_spool_mark;
}

void upgrade_spool(const fs::path& folder, const fs::path& deployment_dir) {
  if (is_old_spool(folder) || exists(folder / upgrade_folder_name))
    convert(folder, {"--spool-of", absolute(deployment_dir)});
}

}  // namespace grove
