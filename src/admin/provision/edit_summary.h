#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/campus/campus.h"

// What an edit does, in words. `next` comes from apply_edit on `current`.
namespace grove::admin {

// One line for each kind of change.
std::vector<std::string> describe_edit(const Campus& current, const Campus& next);

// Null if every result that would have been kept still is.
std::optional<std::string> results_deleted_by(const Campus& current, const Campus& next);

}  // namespace grove::admin
