#include "protocol/collector/unknown_owners.h"

#include <ranges>

#include "base/errors.h"
#include "model/campus/restored_ids.h"
#include "protocol/ledger/edit_kinds.h"

namespace grove {
namespace {

// An edit takes effect in the round after its time, or in a replay where the readings have come to.
Round end_of_past_edits(const Ledger& ledger, Micros unix_time) {
  return std::max(ledger.clock().round_at(unix_time) + 1, ledger.present());
}

}  // namespace

void UnknownOwners::on_new_history(const Ledger& ledger, Micros unix_time) {
  Loss next{{std::max(ledger.final_below(), ledger.effective_round(ledger.campus()->version)),
             end_of_past_edits(ledger, unix_time)}};
  if (is_unsettled()) {
    next.rounds.first = std::min(next.rounds.first, last_->rounds.end);
    next.rounds.end = std::max(next.rounds.end, last_->rounds.end);
    next.is_alone = false;
  }
  if (last_) earlier_.after_losses.add_all(difference(RoundSet(last_->rounds), last_->vouched));
  next.rounds.end = std::max(next.rounds.first, next.rounds.end);
  last_ = std::move(next);
}

void UnknownOwners::on_lost_log(const LostLog& lost, const Ledger& ledger) {
  if (!last_ || !last_->is_alone || !lost.edits) return;
  const std::uint32_t version = ledger.campus()->version;
  if (lost.edits->first_rounds.size() < version) return;
  last_->lost_edits.assign(lost.edits->first_rounds.begin() + version, lost.edits->first_rounds.end());
  if (last_->lost_edits.empty()) return last_.reset();
  last_->rounds = {last_->lost_edits.front(), std::max(last_->rounds.end, last_->lost_edits.back())};
}

void UnknownOwners::on_edit(const SetCampus& edit, const Campus* before, const Ledger& ledger,
                            Micros unix_time) {
  const Campus& campus = *ledger.campus();
  if (before == nullptr) {
    // A bootstrap starts from a campus that was edited, and sources may send earlier rounds again.
    if (campus.version > 1) last_ = Loss{{0, end_of_past_edits(ledger, unix_time)}};
    return;
  }
  const bool is_brought_back = edit.lost_ids_end != 0;
  if (!last_ || !(last_->is_open || is_brought_back)) return;
  const Round first = ledger.effective_round(campus.version);
  if (std::vector<Round>& lost = last_->lost_edits; !lost.empty()) {
    // A version of which the directory has no record comes back empty, with the date 0.
    if (first == lost.front() && edit.lost_round == first && first != 0) {
      lost.erase(lost.begin());
      return lost.empty() ? last_.reset() : void(last_->rounds.first = lost.front());
    }
    lost.clear();
  }
  if (changes_tags(*before, campus))
    last_->rounds = {std::min(last_->rounds.first, first), std::max(last_->rounds.end, first)};
}

void UnknownOwners::on_token_change(const ChangeToken& change, const TokenList& tokens, const Ledger& ledger,
                                    Micros unix_time) {
  if (change.kind == ChangeToken::Kind::vouch) {
    earlier_.after_losses.remove(change.rounds);
    earlier_.before_tag_history.remove(change.rounds);
    if (last_) last_->vouched.add(change.rounds);
  }
  const auto all = std::views::values(tokens.by_name());
  if (!last_ || !last_->is_open || all.empty() || std::ranges::any_of(all, &LimitedToken::is_suspended))
    return;
  last_->is_open = false;
  // Where rounds run ahead of the clock, only the readings that came again show how far the lost log had
  // come.
  if (ledger.present() > ledger.clock().round_at(unix_time) + 1)
    last_->rounds.end = std::max(last_->rounds.end, ledger.present());
}

void UnknownOwners::require_edits_back(const Campus& campus, const Campus& installed) const {
  if (!is_unsettled()) return;
  if (last_->lost_edits.empty() && !(installed.version > campus.version && keeps_ids(campus, installed) &&
                                     changes_tags(campus, installed)))
    return;
  throw UserError(
      "the restore has undone an edit, so a former tenant might read the next one's rounds. Run `grove "
      "apply` "
      "first, or `grove token vouch` if the restored tags are the right ones");
}

UnknownRounds UnknownOwners::rounds() const {
  UnknownRounds all = earlier_;
  if (!last_) return all;
  const RoundSet own({last_->rounds.first, last_->is_open ? unsettled_end : last_->rounds.end});
  all.after_losses.add_all(difference(own, last_->vouched));
  return all;
}

}  // namespace grove
