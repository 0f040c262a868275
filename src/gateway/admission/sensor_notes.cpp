#include "gateway/admission/sensor_notes.h"

#include <utility>

namespace grove::gateway {

void SensorNotes::restore(const Spool& spool) {
  for (const Bytes& note : spool.notes(key_)) {
    for (ByteReader in(note); !in.done(); ++noted_count_) {
      const std::string sensor = in.text();
      if (in.number<bool>()) {
        texts_[sensor] = in.text();
      } else {
        texts_.erase(sensor);
      }
    }
  }
}

std::optional<std::string_view> SensorNotes::of(const std::string& sensor) const {
  const auto known = texts_.find(sensor);
  return known == texts_.end() ? std::nullopt : std::optional<std::string_view>(known->second);
}

void SensorNotes::set(const std::string& sensor, std::optional<std::string_view> text) {
  if (of(sensor) == text) return;
  if (text) {
    texts_[sensor] = *text;
  } else {
    texts_.erase(sensor);
  }
  log(sensor, text);
}

void SensorNotes::log(const std::string& sensor, std::optional<std::string_view> text) {
  ByteWriter out(changes_);
  out.text(sensor);
  out.number(text.has_value());
  if (text) out.text(*text);
  ++noted_count_;
}

std::optional<InputNote> SensorNotes::take_note() {
  if (changes_.empty()) return std::nullopt;
  const bool replaces = noted_count_ > 2 * texts_.size();
  if (replaces) {
    changes_.clear();
    noted_count_ = 0;
    for (const auto& [sensor, text] : texts_) log(sensor, text);
  }
  return InputNote{key_, replaces, std::exchange(changes_, {})};
}

}  // namespace grove::gateway
