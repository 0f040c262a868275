#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>

#include "gateway/spool/spool.h"

namespace grove::gateway {

// A stored text for each of some sensors. They go by name, since a held value outlasts an edit that gives its
// sensor a new id.
class SensorNotes {
 public:
  explicit SensorNotes(std::string key) : key_(std::move(key)) {}

  // Throws MalformedInput.
  void restore(const Spool& spool);
  std::optional<std::string_view> of(const std::string& sensor) const;
  void set(const std::string& sensor, std::optional<std::string_view> text);
  // Of the changes, if there are any.
  std::optional<InputNote> take_note();

 private:
  void log(const std::string& sensor, std::optional<std::string_view> text);

  std::string key_;
  absl::flat_hash_map<std::string, std::string> texts_;
  Bytes changes_;
  std::size_t noted_count_ = 0;  // Of the entries in all notes.
};

}  // namespace grove::gateway
