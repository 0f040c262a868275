#include "sim_gateway/consent.h"

namespace grove::sim {

Consent::Consent(Scene& scene, Reader& reader, std::deque<Gateway>& gateways)
    : scene_(scene), reader_(reader), gateways_(gateways) {
  reader.on_retirement = std::bind_front(&Consent::follow, this);
}

bool Consent::is_kept(JournalId journal) const {
  return std::ranges::any_of(gateways_, [&](const Gateway& gateway) { return gateway.keeps(journal); });
}

bool Consent::is_lost(JournalId journal) const {
  return std::ranges::none_of(
      gateways_, [&](const Gateway& gateway) { return !gateway.seems_lost && gateway.keeps(journal); });
}

// A retirement gives up what its gateway "has acknowledged and not delivered". After a restore it also gives
// up what a gateway "that has not reported" has. It excuses nothing if it hits one that the person did not
// mean.
void Consent::follow(const Expire& command, const Ledger& ledger) {
  const SeatBook& seats = ledger.seats();
  const auto is_unheard = [&](JournalId journal) {
    return !command.only_journals && !seats.knows_lost_log() &&
           !(ledger.journals().all().contains(journal) && seats.holds_rounds(journal));
  };
  std::set<contract::Giver> givers;
  for (const contract::Giver giver : scene_.givers) {
    if (is_lost(giver) && (command.journals.contains(giver) || is_unheard(giver))) givers.insert(giver);
  }
  retired_.insert(command.journals.begin(), command.journals.end());
  if (!givers.empty()) scene_.contract.give_up(givers, reader_.rows_by_round());
}

void Consent::before_restore() { rows_before_restores_.push_back(reader_.rows_by_round()); }

// Journals that keep nothing have only what the lost logs had yet to save. Until the person has been told of
// that and has accepted it, nothing may be missing.
void Consent::accept_loss() {
  if (gateways_.front().limits.kept_bytes != 0)
    throw contract::Breach("a journal that drops nothing reports a loss");
  for (const auto& rows : rows_before_restores_) scene_.contract.give_up_sent(rows);
  rows_before_restores_.clear();
}

// "A restore loses what was saved after the backup, but for what gateways' journals still have." If it asks
// the person nothing, it takes the word of a retirement that a gateway is lost, until that has come back.
void Consent::after_restore() {
  const auto has_come_back = [&](JournalId journal) {
    return std::ranges::any_of(gateways_,
                               [&](const Gateway& gateway) { return gateway.has_put_aside(journal); });
  };
  std::set<contract::Giver> givers;
  for (const contract::Giver giver : scene_.givers) {
    if (!is_kept(giver)) givers.insert(giver);
  }
  const LostLog& note = scene_.world.replicas.front().restore_note;
  for (const LostLog::Account& account : note.accounts) {
    if (note.is_whole && account.is_retired && retired_.contains(account.journal) &&
        !has_come_back(account.journal))
      givers.insert(account.journal);
  }
  scene_.contract.give_up(givers, reader_.rows_by_round());
}

}  // namespace grove::sim
