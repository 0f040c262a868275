#include "lab/load/offerer.h"

#include <fmt/core.h>

#include <random>

namespace grove::load {

std::uint64_t fresh_token() {
  static std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

void Offerer::note_attachment(Workbench& bench, const Lane& lane, bool is_first) {
  if (const auto reason = source().stop_reason(); reason && is_first) {
    throw UserError(fmt::format("the cluster turned away a source of {}: {}",
                                bench.campus.segments[lane.segment].name, to_string(*reason)));
  }
  if (!source().attached()) return;
  was_attached_ = true;
  if (!is_first) return;
  bench.board.clock_origin_unix = source().clock()->origin_unix;
  bench.board.clock_period = source().clock()->period;
  ++bench.board.attached;
}

void Offerer::check_end(Workbench& bench, const Lane& lane, std::optional<Verdict> expected) {
  const std::string& segment = bench.campus.segments[lane.segment].name;
  if (!was_attached_) {
    bench.record.problems.add(fmt::format("a source of {} never attached", segment));
  } else if (const auto reason = source().stop_reason(); reason && reason != expected) {
    bench.record.problems.add(fmt::format("a source of {} stopped: {}", segment, to_string(*reason)));
  }
}

}  // namespace grove::load
