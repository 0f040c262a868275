#pragma once

#include <type_traits>
#include <variant>

#include "protocol/ledger/log_entry.h"

namespace grove {

// The one way from the log into results, for the index and for readers alike. Calls visit(partial) for each
// partial of the commands whose positions are not rejected, and for each of their waves. It may move from
// them if the entry is not const.
template <class MaybeConstEntry, class IsRejected, class Visit>
void for_each_accepted_partial(MaybeConstEntry& entry, IsRejected is_rejected, Visit visit) {
  for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
    if (is_rejected(position)) continue;
    if (auto* partial = std::get_if<Partial>(&entry.commands[position])) {
      for (auto& wave : partial->waves) visit(wave);
      if constexpr (!std::is_const_v<MaybeConstEntry>) partial->waves.clear();
      visit(*partial);
    }
    if (auto* supplement = std::get_if<Supplement>(&entry.commands[position])) {
      for (auto& partial : supplement->partials) visit(partial);
    }
  }
}

}  // namespace grove
