#include "clients/send/statuses.h"

#include <fmt/format.h>

#include <algorithm>

#include "io/tabular/cell_text.h"
#include "model/campus/decimal.h"

namespace grove::send {

Statuses::Statuses(std::span<const std::string> good) {
  for (const std::string& status : good) good_.push_back(folded(status));
}

Quality Statuses::judge(std::size_t column, Role role, std::string_view status) {
  if (column >= latest_.size()) latest_.resize(column + 1);
  Judged& latest = latest_[column];
  if (latest.status == status) return latest.quality;
  latest = {std::string(status), quality_of(status, role)};
  if (good_.empty() || status.empty()) return latest.quality;
  const bool is_code = role <= Role::flags && NumberText::scan(status);
  if (std::ranges::find(good_, folded(status)) != good_.end()) {
    latest.quality = Quality::good;
  } else if (latest.quality == Quality::unclear || is_code) {
    latest.quality = Quality::bad;
  }
  return latest.quality;
}

std::string Statuses::describe_unclear(std::string_view title, std::string_view status) {
  return fmt::format(
      "{} in column {} could mean a good value or a bad one; list the good ones with --good-status, or give "
      "--status-column none",
      shown(status), shown(title));
}

}  // namespace grove::send
