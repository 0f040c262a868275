#include "gateway/admission/hold_ways.h"

#include <algorithm>
#include <utility>

namespace grove::gateway {

void HoldWays::restore(std::span<const Bytes> notes) {
  *this = {};
  for (const Bytes& note : notes) {
    for (ByteReader in(note); !in.done(); ++noted_count_) {
      const std::string sensor = in.text();
      if (in.number<bool>()) {
        ways_[sensor] = in.text();
      } else {
        ways_.erase(sensor);
      }
    }
  }
}

void HoldWays::note_offer(const std::string& sensor, std::string_view way) {
  if (way_of(sensor).value_or(way) == way) return;
  ways_.erase(sensor);
  log(sensor, std::nullopt);
}

void HoldWays::note_present(const std::string& sensor, std::string_view way) {
  if (way_of(sensor) == way) return;
  ways_[sensor] = way;
  log(sensor, way);
}

std::optional<std::string_view> HoldWays::way_of(const std::string& sensor) const {
  const auto known = ways_.find(sensor);
  return known == ways_.end() ? std::nullopt : std::optional<std::string_view>(known->second);
}

Micros HoldWays::watched_until(const std::string& sensor, std::string_view own) const {
  const std::optional<std::string_view> known = way_of(sensor);
  Micros until = never;
  for (const auto& [way, time] : watched_until_) {
    if (way != own && way == known.value_or(way)) until = std::min(until, time);
  }
  return until;
}

void HoldWays::note_end(const std::string& sensor, std::string_view way, Micros arrival) {
  if (!way_of(sensor)) shared_ends_[sensor] = {std::string(way), arrival};
}

bool HoldWays::has_ended_elsewhere(const std::string& sensor, std::string_view own, Micros since) const {
  const auto end = shared_ends_.find(sensor);
  return end != shared_ends_.end() && end->second.first != own && end->second.second >= since;
}

void HoldWays::log(const std::string& sensor, std::optional<std::string_view> way) {
  ByteWriter out(changes_);
  out.text(sensor);
  out.number(way.has_value());
  if (way) out.text(*way);
  ++noted_count_;
}

std::optional<InputNote> HoldWays::take_note() {
  if (changes_.empty()) return std::nullopt;
  const bool replaces = noted_count_ > 2 * ways_.size();
  if (replaces) {
    changes_.clear();
    noted_count_ = 0;
    for (const auto& [sensor, way] : ways_) log(sensor, way);
  }
  return InputNote{note_key, replaces, std::exchange(changes_, {})};
}

}  // namespace grove::gateway
