#pragma once

#include "model/campus/tag_history.h"
#include "protocol/collector/activity.h"
#include "protocol/collector/collector_host.h"
#include "protocol/collector/forks.h"
#include "protocol/collector/repeat_book.h"
#include "protocol/collector/unknown_owners.h"

namespace grove {

// All that a checkpoint holds. It is a pure function of the log, so a stored log can be replayed into it with
// no network. A change of its layout needs the same change in upgrade/translation.cpp.
class CollectorState {
 public:
  // What one entry has done.
  struct Step {
    LogEntry entry;
    AppliedEntry applied;
    std::vector<Ledger::Outcome> outcomes;  // One for each command.
  };

  // Calls `on_plan` after each SetPlan. `own` is for EntryReader::read. These two throw MalformedInput.
  Step apply_entry(
      LogIndex index, ByteView bytes, const std::function<void()>& on_plan = [] {}, OwnEntry* own = nullptr);
  void load(ByteView checkpoint);
  Bytes save() const { return draft()(); }
  // As for LogApplication::draft_checkpoint.
  std::function<Bytes()> draft() const;

  const Ledger& ledger() const { return ledger_; }
  const Activity& activity() const { return activity_; }
  const std::shared_ptr<const Previews>& previews() const { return repeats_.previews(); }
  const std::shared_ptr<const TagHistory>& tag_history() const { return tag_history_; }
  const std::vector<Fork>& forks() const { return forks_; }
  const TokenList& tokens() const { return tokens_; }
  const UnknownOwners& unknown_owners() const { return unknown_owners_; }

 protected:
  Ledger ledger_;
  std::vector<Fork> forks_;
  // The last that this replica has proposed or prepared, which it need not decode when it finds it in the
  // log.
  std::weak_ptr<const PreparedCampus> expected_campus_;

 private:
  Ledger::Outcome apply_to_ledger(const Command& command, Micros unix_time);
  void finish_repeats(AppliedEntry& applied);

  EntryReader reader_;
  Activity activity_;
  TokenList tokens_;
  UnknownOwners unknown_owners_;
  std::shared_ptr<const TagHistory> tag_history_ = std::make_shared<TagHistory>();
  RepeatBook repeats_;
};

}  // namespace grove
