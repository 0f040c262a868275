#pragma once

#include <filesystem>

namespace grove {

// A restore opens rounds again, and the collector may then give them to a gateway. A backup from before that
// restore can have them final. Throws UserError if the log that was `run` shows such a case. Neither log may
// be in use, and that one stays as it is.
void require_no_closed_seats(const std::filesystem::path& restored, const std::filesystem::path& run);

}  // namespace grove
