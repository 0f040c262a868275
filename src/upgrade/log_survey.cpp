#include "upgrade/log_survey.h"

namespace grove::upgrade {

void OldLog::read(old::Replay& replay, const Visit& visit) const {
  log_.read(base() + 1, last().index + 1,
            [&](LogIndex index, ByteView entry) { visit(index, replay.read(entry)); });
}

LogSurvey::LogSurvey(const OldLog& log) {
  old::Ledger& ledger = end.ledger;
  // A checkpoint of format 1 has none.
  if (ByteReader stored(log.start(end)); !stored.done()) activity.load(stored);
  first_whole_round = ledger.readings_end();
  LogIndex last_entry = 0;
  log.read(end, [&](LogIndex index, const old::LogEntry& entry) {
    last_entry = index;
    activity.begin_entry(entry.unix_time, ledger.frontiers().size(),
                         std::bind_front(&old::Ledger::frontier, &ledger));
    ledger.apply(entry, [&](const old::Command& command) {
      old::for_each_added(command, [&](const Partial& partial) { activity.on_partial(partial); });
      for (const Partial& partial : old::withdrawals_of(command)) cells.expect_withdrawal(index, partial);
    });
  });
  ledger.provisional_repeats().for_each([&](SensorId sensor, Round round, std::uint64_t steps) {
    cells.leave_out(last_entry, ledger.campus()->sensors[sensor].series, round, steps);
  });
}

}  // namespace grove::upgrade
