#include "admin/provision/unsent_rows.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "nodes/api/phrases.h"

namespace grove::admin {

std::optional<std::string> unsent_rows_refused_by(ApiClient& api, const Campus& current, const Campus& next) {
  const bool replaces_ids = next.version == current.version + 1 &&
                            next.sensors.size() > current.sensors.size() &&
                            std::ranges::count(next.sensors, next.version, &Sensor::retired_in) > 0;
  if (!replaces_ids) return std::nullopt;
  const nlohmann::json unsent = api.try_edit(next).value("unsent", nlohmann::json());
  if (unsent.is_null()) return std::nullopt;
  return fmt::format(
      "the sender of {} has sent nothing for the time since {}. Its rows from then until this change "
      "of their metric would be refused",
      some_of(unsent.at("sensors").get<std::vector<std::string>>()), unsent.at("since").get<std::string>());
}

}  // namespace grove::admin
