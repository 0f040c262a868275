#pragma once

#include <algorithm>
#include <variant>

#include "protocol/ledger/log_entry.h"

namespace grove {

// The one way from the log into results. Calls visit(partial) for each partial of the commands whose
// positions are not among the sorted `rejected`, and for each of their waves.
template <class Visit>
void for_each_accepted_partial(const LogEntry& entry, std::span<const std::uint32_t> rejected, Visit visit) {
  for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
    if (std::ranges::binary_search(rejected, position)) continue;
    if (const auto* partial = std::get_if<Partial>(&entry.commands[position])) {
      for (const Partial& wave : partial->waves) visit(wave);
      visit(*partial);
    }
    if (const auto* supplement = std::get_if<Supplement>(&entry.commands[position])) {
      for (const Partial& partial : supplement->partials) visit(partial);
    }
  }
}

}  // namespace grove
