#pragma once

#include <optional>
#include <string>

#include "model/campus/campus.h"
#include "nodes/api/api_client.h"

namespace grove::admin {

// Says which rows of senders the edit would have refused, because it gives their sensors another metric
// before they have been sent. `next` is an edit of `current`.
std::optional<std::string> unsent_rows_refused_by(ApiClient& api, const Campus& current, const Campus& next);

}  // namespace grove::admin
