#include "clients/gateway/spool.h"

#include <random>
#include <unordered_map>
#include <utility>

namespace grove::gateway {
namespace {

// The file is rewritten once it is this much larger than what it holds, at a generous size for a reading.
constexpr std::uint64_t slack_bytes = 4 << 20;
constexpr std::uint64_t allowance_per_reading_bytes = 32;

}  // namespace

Spool::Spool(const std::filesystem::path& folder, const std::vector<GatewaySensor>& sensors,
             const OnRetired& on_retired)
    : file_(folder, [this](ByteView changes) { state_.replay(changes); }) {
  if (state_.lease.sensors != sensors) adopt(sensors, on_retired);
}

void Spool::adopt(const std::vector<GatewaySensor>& sensors, const OnRetired& on_retired) {
  std::unordered_map<std::string, Slot> index_of;
  for (Slot index = 0; index < sensors.size(); ++index) index_of[sensors[index].name] = index;

  state_.reading_count = 0;
  for (const auto& [round, held] : std::exchange(state_.rounds, {})) {
    for (const HeldReading& reading : held.readings) {
      const GatewaySensor& before = state_.lease.sensors[reading.sensor];
      const auto now = index_of.find(before.name);
      if (now != index_of.end() && sensors[now->second] == before) {
        state_.add(round, now->second, reading.steps);
      } else {
        on_retired(round, before.name, round < state_.sealed_below ? Verdict::expired : Verdict::retired);
      }
    }
  }
  state_.lease.sensors = sensors;
  renew_token();
}

bool Spool::add(Round round, Slot sensor, std::uint64_t steps) {
  if (!state_.add(round, sensor, steps)) return false;
  write_reading(unsynced_, round, sensor, steps);
  return true;
}

void Spool::add_note(const InputNote& note) {
  state_.add_note(note);
  write_note(unsynced_, note);
}

void Spool::seal_below(Round round) {
  state_.sealed_below = round;
  drop_answered();
}

void Spool::count_answer(Round round) {
  const bool is_oldest = !state_.rounds.empty() && state_.rounds.begin()->first == round;
  HeldRound& held = is_oldest ? state_.rounds.begin()->second : state_.rounds.at(round);
  if (++held.answered_count == held.readings.size()) drop_answered();
}

void Spool::drop_answered() {
  const auto waiting = std::ranges::find_if(state_.rounds, [](const auto& entry) {
    return entry.second.answered_count < entry.second.readings.size();
  });
  state_.drop_below(waiting == state_.rounds.end() ? state_.sealed_below
                                                   : std::min(waiting->first, state_.sealed_below));
  progressed_ = true;
}

void Spool::note_granted(Calendar calendar) {
  state_.lease.granted = true;
  state_.lease.calendar = calendar;
  lease_changed_ = true;
}

void Spool::renew_token() {
  std::random_device random;
  state_.lease.token = std::uniform_int_distribution<std::uint64_t>(1, std::uint64_t{1} << 62)(random);
  state_.lease.granted = false;
  state_.lease.doubtful_below = state_.sealed_below;
  lease_changed_ = true;
}

void Spool::sync(std::mutex& guard) {
  const std::uint64_t writes_before = writes_begun_;
  const std::scoped_lock file_lock(file_mutex_);
  if (failed_) throw UserError("an earlier write to the spool failed");
  if (writes_begun_ > writes_before) return;  // That write held the caller's changes.
  std::unique_lock lock(guard);
  if (unsynced_.empty() && !progressed_ && !lease_changed_) return;
  ++writes_begun_;
  failed_ = true;
  const bool rewrites =
      lease_changed_ || file_.size_bytes() > slack_bytes + allowance_per_reading_bytes * state_.reading_count;
  Bytes record = std::exchange(unsynced_, {});
  write_progress(record, state_);
  if (rewrites) record = state_.snapshot();
  progressed_ = lease_changed_ = false;
  lock.unlock();

  rewrites ? file_.replace(record) : file_.append(record);
  failed_ = false;
}

}  // namespace grove::gateway
