#pragma once

#include "upgrade/old_log/ledger.h"

namespace grove::upgrade {

// 0.7.0 and earlier stored too little for an upgrade to be whole just after a restore or an edit. Then this
// throws a UserError that says what would be given up. `term` is the one that the replica has stored.
void require_settled_log(const old::Ledger& ledger, std::uint64_t term);

}  // namespace grove::upgrade
