#pragma once

namespace grove::lab {

// Replaces all read-only mappings of files, which are the program and its libraries, with copies in huge
// pages.
//
// To compact memory, Linux takes a small page from every process that maps it, and they all wait until it has
// moved. With 12,000 relays that takes a second at a time, and stops the replicas too, which use the same
// libraries. A copy is shared only with this process's children, and a huge page is not moved at all.
// Profilers can no longer name the functions. Call it before any thread. See journal/bugs/campus-pauses.md.
void run_from_own_copy_of_code();

}  // namespace grove::lab
