#include "clients/client/refusal_tally.h"

#include <utility>

namespace grove {

void RefusalTally::add(Verdict verdict, std::uint64_t count, std::string_view sensor) {
  Kind& kind = kinds_[verdict];
  if (kind.fresh == 0) kind.example = sensor;
  kind.fresh += count;
}

std::vector<Trouble> RefusalTally::troubles(Micros now) {
  std::vector<Trouble> troubles;
  for (auto& [verdict, kind] : kinds_) {
    if (kind.fresh != 0) kind.earlier.emplace_back(now, std::exchange(kind.fresh, 0));
    std::erase_if(kind.earlier, [&](const auto& part) { return now - part.first > Trouble::refusal_window; });
    std::uint64_t count = 0;
    for (const auto& part : kind.earlier) count += part.second;
    if (count == 0) continue;
    // A sender that retries or restarts offers readings that have been dealt with.
    const bool is_usual = verdict == Verdict::duplicate || verdict == Verdict::already_reported;
    troubles.push_back(
        {std::string(Trouble::sender_prefix).append(to_string(verdict)), count, kind.example, !is_usual});
  }
  return troubles;
}

}  // namespace grove
