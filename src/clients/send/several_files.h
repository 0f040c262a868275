#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "clients/send/survey.h"

namespace grove::send {

// A file that is out of order, or several files together, are sorted in memory.
inline constexpr std::size_t max_unsorted_entries = 50'000'000;
// A pipe with more than this cannot be read twice, so it is a stream.
inline constexpr std::size_t max_short_pipe_bytes = std::size_t{128} << 20;

using MakeParser = std::function<std::unique_ptr<EntryParser>(InputFile&)>;

// Checks and reads each file by its own header and conventions, and merges their readings by time or round.
// Of two for the same moment, that of the earlier file comes first. Times after `future` are a wrong clock's.
// A mistake in any file throws UserError.
Batch merge_files(const std::vector<std::string>& paths, const Campus& campus, const MakeParser& make_parser,
                  Moment future);

}  // namespace grove::send
