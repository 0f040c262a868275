#pragma once

#include "upgrade/old_spool/spool.h"

// A spool's records are runs of changes. These replay them, and throw MalformedInput.
namespace grove::old {

Spool replay_format_1(std::span<const ByteView> records, const Campus& campus);
// Formats 2 to 7. The filled cells lack the pages that are stored apart.
Spool replay_changes(unsigned format, std::span<const ByteView> records);

[[noreturn]] void refuse_foreign_spool();

}  // namespace grove::old
