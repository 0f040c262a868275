#include "sim_gateway/apply_command.h"

#include "sim_gateway/tally.h"

namespace grove::sim {

ApplyCommand::ApplyCommand(Scene& scene, ReplicaNode& leader, EditRecords& records, const Campus& as_written)
    : scene_(scene), leader_(leader), records_(records) {
  const Ledger& ledger = leader.collector().ledger();
  const Campus& current = *ledger.campus();
  EditSequence edits(current, *scene.world.campus, [&](std::uint32_t version) {
    const auto record = records.find(version);
    return record == records.end() ? std::nullopt : std::optional(record->second);
  });
  Campus next = edits.edit_to(as_written);
  edits.set_version(next);
  // The answer to the last run may have been lost.
  if (!edits.was_taken_back())
    records.try_emplace(current.version, PastEdit{current, ledger.effective_round(current.version)});
  const auto queue = [&](const EditStep& step) { requests_.emplace_back(step); };
  edits.bring_back(next, queue);
  edits.go_on_to(next, queue);
  send_next();
}

void ApplyCommand::send_next() {
  const Request& request = requests_.front();
  leader_.call([&](Collector& collector) {
    collector.propose_campus(request.campus, {}, request.step.lost_ids, request.step.lost_round);
  });
}

bool ApplyCommand::advance() try {
  if (!leader_.leads() || leader_.disk.term() != term_) return false;
  const Ledger& ledger = leader_.collector().ledger();
  const EditStep& step = requests_.front().step;
  const std::uint32_t version = step.campus.version;
  if (ledger.campus()->version < version) return true;
  if (encode_numbered(*ledger.campus()) != encode_numbered(step.campus)) return false;
  if (step.needs_record)
    records_.insert_or_assign(version,
                              PastEdit{step.campus, step.first_round(ledger.effective_round(version))});
  if (step.lost_ids != 0) tally(step.lost_round ? Sight::dated_edit_again : Sight::undated_edit_again);
  requests_.pop_front();
  if (!requests_.empty()) send_next();
  return !requests_.empty();
} catch (const UserError& error) {
  scene_.world.log("an edit is refused", error.what());
  return false;
}

}  // namespace grove::sim
