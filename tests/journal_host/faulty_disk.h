#pragma once

#include <chrono>

// Faults in this process's writes and syncs, which the linker routes here. Any thread may start one.
namespace grove::faulty_disk {

// A write that grows a file stops halfway.
void fill();
// A sync fails, and loses what it should have saved.
void fail_syncs();
void delay_syncs(std::chrono::milliseconds delay);
// Ends the process. Each file loses a random part of what it has gained since its last sync.
[[noreturn]] void cut_power();

}  // namespace grove::faulty_disk
