#pragma once

#include "gateway/journal/journal_disk.h"

namespace grove::journal {

// The record with this index, from two stretches of files that begin with it and are damaged in different
// places. Its checksum tells which of them is right wherever they differ.
std::optional<Record> spliced_record(LogIndex index, ByteView one, ByteView other);

}  // namespace grove::journal
