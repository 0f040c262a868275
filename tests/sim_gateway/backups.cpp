#include "sim_gateway/backups.h"

#include <fmt/core.h>

#include "protocol/collector/collector_state.h"
#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

Ledger ledger_on(testing::MemoryStorage& disk) {
  const std::optional<Checkpoint> checkpoint = disk.load_checkpoint(disk.last().index);
  CollectorState state;
  if (checkpoint) state.load(checkpoint->state);
  LogIndex index = (checkpoint ? checkpoint->position : disk.base()).index;
  for (const StoredEntry& entry : disk.read(index + 1, std::numeric_limits<std::size_t>::max())) {
    ++index;
    if (!entry.content->empty()) state.apply_entry(index, *entry.content);
  }
  return state.ledger();
}

std::string_view knowledge_in(const LostLog& note) {
  if (note.is_whole) return "all";
  return note.journals.empty() ? "nothing" : "part";
}

}  // namespace

void Backups::take() {
  const ReplicaNode* const leader = scene_.leader();
  if (leader == nullptr || leader->disk.last().index != reader_.results().index) return;
  world_.log("the operator", fmt::format("takes backup {}", backups_.size()));
  backups_.push_back({leader->disk, reader_.results()});
}

void Backups::read_log(ReplicaNode& replica, ReplacedLogs& logs) {
  const Ledger ledger = ledger_on(replica.disk);
  Traces& traces = traces_[&replica];
  const bool has_note = traces.note_is_for == ledger.roll_call().history();
  logs.add(ledger, replica.disk.last(), has_note ? std::optional(replica.restore_note) : std::nullopt,
           traces.end_put_aside);
  traces.end_put_aside = std::max(traces.end_put_aside, replica.disk.last());
}

void Backups::restore(Micros outage) {
  Random& random = scene_.random;
  backups_.resize(1 + random.below(backups_.size()));
  Backup& backup = backups_.back();
  const Ledger restored = ledger_on(backup.disk);
  tally(Sight::restore);
  scene_.history = std::max<HistoryId>(scene_.history + 1, true_clock_offset / second);

  // All disks may be lost, or some, or none. On several machines, each run reads only one of them.
  const bool is_one_run = !random.one_in(3);
  const std::uint64_t thirds_lost = random.pick({0, 0, 0, 1, 3, 3});
  std::vector logs(is_one_run ? 1 : world_.replicas.size(), ReplacedLogs(world_.replicas.size()));
  for (std::size_t index = 0; ReplicaNode & replica : world_.replicas) {
    replica.crash(false);
    if (random.below(3) < thirds_lost) {
      traces_.erase(&replica);
    } else {
      read_log(replica, logs[index % logs.size()]);
    }
    ++index;
  }
  for (std::size_t index = 0; ReplicaNode & replica : world_.replicas) {
    replica.restore_note = logs[index++ % logs.size()].note_for(restored, backup.disk.last(), *world_.campus);
    traces_[&replica].note_is_for = restored.roll_call().history();
    world_.log("the operator", fmt::format("restores backup {} on replica {}, knowing {} of the lost log",
                                           backups_.size() - 1, replica.host.identity().name,
                                           knowledge_in(replica.restore_note)));
    replica.disk = backup.disk;
    replica.disk.sync();
    replica.disk.save_term(first_term_of(scene_.history) + 1);
    world_.network.after(outage, [&replica] {
      if (!replica.host.up()) replica.start();
    });
  }
  reader_.restore(backup.results);
}

}  // namespace grove::sim
