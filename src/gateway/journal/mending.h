#pragma once

#include "gateway/journal/copy.h"
#include "gateway/journal/messages.h"

// Two members that are damaged in different places have the whole journal between them.
namespace grove::journal {

// It has no records unless this copy goes on from there.
Patch patch_for(const Lack& lack, const Copy& copy, JournalDisk& disk);
// Adds its records, and then those of its own that the disk has set aside behind the damage. Throws
// MalformedInput.
void mend(Copy& copy, JournalDisk& disk, const Patch& patch);

}  // namespace grove::journal
