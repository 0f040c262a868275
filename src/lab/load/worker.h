#pragma once

#include <span>

#include "io/deploy/deployment.h"
#include "lab/load/board.h"
#include "lab/load/readings.h"

namespace grove::load {

// Runs the lanes' sources on this thread until all have stopped or the board says to give up.
// `lanes` holds whole segments, each as lanes_of gave it.
check::LoadRecord run_worker(const Deployment& deployment, const Campus& campus, const LoadOptions& options,
                             std::span<const Lane> lanes, Board& board);

}  // namespace grove::load
