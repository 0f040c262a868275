#pragma once

#include "upgrade/format_9/change_token.h"
#include "upgrade/format_9/completeness.h"
#include "upgrade/format_9/declined_rounds.h"
#include "upgrade/format_9/host_entry.h"
#include "upgrade/format_9/namesakes.h"
#include "upgrade/format_9/previews.h"
#include "upgrade/format_9/repeat_runs.h"
#include "upgrade/format_9/roll_call.h"
#include "upgrade/format_9/roster_keeper.h"
#include "upgrade/format_9/seat_waits.h"
#include "upgrade/format_9/seats.h"
#include "upgrade/format_9/sensors_digest.h"
#include "upgrade/format_9/stints.h"
#include "upgrade/format_9/strays.h"
#include "upgrade/format_9/supplement.h"
#include "upgrade/format_9/token_list.h"

// These parts of the ledger have the same rules and layouts in formats 8 and 9.
namespace grove::format_8 {

namespace journal = format_9::journal;

using format_9::add_skipped;
using format_9::append_runs;
using format_9::Attach;
using format_9::BindingState;
using format_9::ChangeToken;
using format_9::common_rounds;
using format_9::Completeness;
using format_9::Dating;
using format_9::Grant;
using format_9::horizon_rounds;
using format_9::JournalId;
using format_9::last_converted_offer;
using format_9::LeaseRun;
using format_9::LeaseState;
using format_9::max_credible_lead;
using format_9::max_late_ranges;
using format_9::max_open_repeats;
using format_9::Namesakes;
using format_9::OldRepeats;
using format_9::Pass;
using format_9::Previews;
using format_9::Repeat;
using format_9::RepeatRuns;
using format_9::Revision;
using format_9::RollCall;
using format_9::RunId;
using format_9::Seal;
using format_9::Seat;
using format_9::SeatedLease;
using format_9::SeatOffer;
using format_9::Seats;
using format_9::SeatWaits;
using format_9::sensors_digest;
using format_9::service_of;
using format_9::SettledRepeats;
using format_9::Stint;
using format_9::Stints;
using format_9::Strays;
using format_9::Supplement;
using format_9::TokenList;

}  // namespace grove::format_8
