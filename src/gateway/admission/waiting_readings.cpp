#include "gateway/admission/waiting_readings.h"

namespace grove::gateway {

void WaitingReadings::restore(std::span<const Bytes> notes) {
  for (const Bytes& note : notes) {
    for (ByteReader in(note); !in.done();) {
      const auto sensor = decoded<SensorId>(in);
      const auto change = decoded<std::variant<Entry, std::size_t>>(in);
      if (const auto* const count = std::get_if<std::size_t>(&change)) {
        require_format(has(sensor) && *count <= lines_[sensor].entries.size(),
                       "a note takes too many readings");
        take(sensor, *count);
      } else {
        add(sensor, std::get<Entry>(change));
      }
    }
  }
  changes_.clear();
}

std::optional<InputNote> WaitingReadings::take_note() {
  if (changes_.empty() && !owes_whole_note_) return std::nullopt;
  const bool replaces = std::exchange(owes_whole_note_, false) || noted_count_ > 2 * size_;
  if (replaces) {
    changes_.clear();
    noted_count_ = 0;
    for (const auto& [sensor, line] : lines_) {
      for (const Entry& entry : line.entries) log(sensor, entry);
    }
  }
  return InputNote{note_key, replaces, std::exchange(changes_, {})};
}

void WaitingReadings::keep_out_of_notes(std::set<SensorId> sensors) {
  owes_whole_note_ |= size_ > 0 && sensors != unnoted_;
  unnoted_ = std::move(sensors);
}

std::vector<SensorId> WaitingReadings::sensors() const {
  std::vector<SensorId> ids;
  ids.reserve(lines_.size());
  for (const auto& [sensor, line] : lines_) ids.push_back(sensor);
  return ids;
}

void WaitingReadings::add(SensorId sensor, const Entry& entry) {
  lines_[sensor].entries.push_back(entry);
  ++size_;
  log(sensor, entry);
}

std::vector<WaitingReadings::Entry> WaitingReadings::take_answered(SensorId sensor) {
  Line& line = lines_.at(sensor);
  return take(sensor, std::exchange(line.asked_count, line.entries.size() - line.asked_count));
}

std::vector<WaitingReadings::Entry> WaitingReadings::take(SensorId sensor, std::size_t count) {
  if (count == 0) return {};
  std::vector<Entry>& entries = lines_.at(sensor).entries;
  const auto end = entries.begin() + static_cast<std::ptrdiff_t>(count);
  std::vector<Entry> taken(entries.begin(), end);
  entries.erase(entries.begin(), end);
  if (entries.empty()) lines_.erase(sensor);
  size_ -= count;
  log(sensor, count);
  return taken;
}

void WaitingReadings::log(SensorId sensor, const std::variant<Entry, std::size_t>& change) {
  if (unnoted_.contains(sensor)) return;
  ByteWriter out(changes_);
  encode_all(out, sensor, change);
  ++noted_count_;
}

}  // namespace grove::gateway
