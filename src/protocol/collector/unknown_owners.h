#pragma once

#include "protocol/collector/token_list.h"
#include "protocol/collector/unknown_rounds.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// The rounds whose owners one restore or override has made unknown.
struct OwnersLoss {
  RoundRange rounds;  // They may grow while it is open.
  RoundSet vouched;
  // If the lost log was read: where each of its edits took effect that has yet to come back.
  std::vector<Round> lost_edits;
  bool is_open = true;
  bool is_alone = true;  // It did not begin while an earlier one was open.

  GROVE_FIELDS(rounds, vouched, lost_edits, is_open, is_alone)
};

// Works out from the log which rounds have unknown owners. A restore may lose edits, so the rounds from the
// backup on are in doubt. The doubt goes on until the operator puts tokens in force again, which says that
// the campus is right. It then ends with the restore, or with the last change of tags since.
class UnknownOwners {
 public:
  // Before the ledger enters the new history.
  void on_new_history(const Ledger& ledger, Micros unix_time);
  // These follow the ledger and the tokens. `before` is null for a log's first campus.
  void on_lost_log(const LostLog& lost, const Ledger& ledger);
  void on_edit(const SetCampus& edit, const Campus* before, const Ledger& ledger, Micros unix_time);
  void on_token_change(const ChangeToken& change, const TokenList& tokens, const Ledger& ledger,
                       Micros unix_time);

  UnknownRounds rounds() const;
  // Call it before tokens are put in force. Throws UserError if the lost log, or the campus of the replica's
  // bundle, shows an edit that has yet to come back.
  void require_edits_back(const Campus& campus, const Campus& installed) const;

 private:
  using Loss = OwnersLoss;

  // Whether the campus may still be that of the backup, for all that the operator has said.
  bool is_unsettled() const { return last_ && last_->is_open && !last_->vouched.contains(unsettled_end); }

  UnknownRounds earlier_;
  // It is kept after it has closed, since an undone edit may come back later.
  std::optional<Loss> last_;

 public:
  GROVE_FIELDS(earlier_, last_)
};

}  // namespace grove
