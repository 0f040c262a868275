#include "admin/upkeep/early_backup.h"

#include <fmt/format.h>

#include "admin/upkeep/backup_folder.h"
#include "admin/upkeep/stored_ledger.h"
#include "io/deploy/files.h"
#include "io/process/upgrade.h"
#include "io/storage/content_format.h"

namespace grove {
namespace {

constexpr std::uint64_t first_whole_format = 9;

bool is_early(const std::filesystem::path& backup) {
  // `grove upgrade --backup` converts only early ones in place.
  const std::filesystem::path mark = backup / converted_mark_name;
  return storage::content_format(backup).value_or(first_whole_format) < first_whole_format ||
         (exists(mark) && read_first_line(mark) == std::to_string(end_of_backup(backup).index));
}

bool knows_gateway(const Ledger& ledger) {
  // Before there were journals, only a gateway's seal trailed.
  const auto is_gateways = [](const auto& each) { return each.second.seal.trails; };
  return !ledger.campus()->gateways.empty() || !ledger.journals().all().empty() ||
         std::ranges::any_of(ledger.leases().active(), is_gateways) ||
         std::ranges::any_of(ledger.leases().ended(), is_gateways);
}

}  // namespace

void refuse_early_backup(const std::filesystem::path& backup, const std::filesystem::path& restored,
                         const Campus& installed) {
  if (!is_early(backup)) return;
  const Ledger ledger = stored_ledger(restored);
  if (!ledger.campus() || (installed.gateways.empty() && !knows_gateway(ledger))) return;
  throw UserError(fmt::format(
      "nothing was restored, since this backup is of 0.8.0 or earlier. Gateways send again what they still "
      "have, "
      "but those releases did not note what a gateway had dropped or handed over. So from round {} on, "
      "results "
      "may lack acknowledged readings with no further warning: those that a gateway had dropped, those of "
      "one "
      "that has been retired or replaced since, and repeats of held values. Use a newer backup, or give "
      "--accept-loss",
      ledger.final_below()));
}

}  // namespace grove
