#pragma once

#include "admin/import/timing.h"

namespace grove {

// Gives each sensor the hold that its row states, or else one by which it counts once in each round. Throws
// UserError if that could multiply a sum. `about_rounds` explains their length.
void suit_holds(const std::vector<Reporting>& rows, Micros round, std::string_view about_rounds,
                const ImportOptions& options, Listed& listed);

}  // namespace grove
