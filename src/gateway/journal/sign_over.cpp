#include "gateway/journal/sign_over.h"

#include "gateway/journal/timing.h"

namespace grove::journal {

std::optional<HostName> SignOver::partner() const {
  std::vector<HostName> members = copy_.roster().names();
  if (members.size() != 2 || std::erase(members, self_) == 0) return std::nullopt;
  return members.front();
}

// Null unless both serve under the same roster.
const Status* SignOver::status_of_partner() const {
  const std::optional<HostName> name = partner();
  const auto other = name ? others_.find(*name) : others_.end();
  if (other == others_.end() || !other->second.can_share_copy() || !copy_.roster().allows_service())
    return nullptr;
  const Status& status = *other->second.status();
  return status.roster.revision == copy_.roster().revision ? &status : nullptr;
}

void SignOver::hear(const HostName& sender, const Status& status, bool is_current) {
  if (goes_on_alone_ || !is_current || has_withdrawn() || status.stance.signing != Signing::has_signed ||
      sender != partner() || status.roster.revision != copy_.roster().revision || !status.stance.signature ||
      status.stance.signature->roster != copy_.roster().revision)
    return;
  // Its next term must come after any that the giver has known.
  copy_.promise(std::max(copy_.promised(), status.stance.promised));
  goes_on_alone_ = true;
}

void SignOver::review(bool is_current, bool is_primary, bool is_willing, Micros now) {
  goes_on_alone_ &= is_current;
  const Status* const other = status_of_partner();
  // If it lacked any of the giver's records, it could not become current after a restart.
  accepts_ = is_willing && !is_stopping_ && is_current && other != nullptr &&
             other->stance.signing == Signing::offers && copy_.outline().holds(other->last) &&
             copy_.synced_index() >= other->last.index;
  if (!is_stopping_ || is_finished_) return;
  stopping_since_ = std::min(stopping_since_, now);

  if (other == nullptr || !other->stance.is_current || other->stance.signing != Signing::none ||
      (!is_current && stage_ != Signing::has_signed)) {
    is_finished_ = true;
  } else if (stage_ == Signing::has_signed) {
    is_finished_ = other->stance.goes_on_alone;
  } else if (stage_ == Signing::none) {
    const bool lacks_keeper = now - stopping_since_ >= keepers_time_at_stop;
    if (lacks_keeper && (!is_primary || copy_.is_committed(copy_.last()))) stage_ = Signing::offers;
  } else if (other->stance.accepts_journal) {
    copy_.set_signature(Signature{copy_.roster().revision, *partner(), copy_.last()});
    stage_ = Signing::has_signed;
  }
}

void SignOver::describe(Stance& own) const {
  own.signing = stage_;
  own.signature = copy_.signature();
  own.accepts_journal = accepts_;
  own.goes_on_alone = goes_on_alone_;
}

std::optional<HostName> SignOver::rightful_member() const {
  const std::optional<Signature>& signature = copy_.signature();
  if (!signature || copy_.roster().names() != std::vector{self_}) return std::nullopt;
  const auto heir = others_.find(signature->heir);
  if (heir == others_.end() || !heir->second.status() || heir->second.status()->last < signature->last)
    return std::nullopt;
  return signature->heir;
}

}  // namespace grove::journal
