#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/payloads/device_pattern.h"
#include "model/campus/decimal.h"
#include "model/readings/quality.h"

namespace grove::gateway {

// In a pattern, * stands for any text.
using Patterns = std::vector<std::string>;

bool matches(std::string_view pattern, std::string_view text);
bool matches(const Patterns& patterns, std::string_view text);

// Where messages of one kind keep what. What it leaves unset follows the conventions. See docs/payloads.md.
struct Mapping {
  struct Rule {
    std::string pattern;
    std::string unit;
    std::optional<Decimal> scale;
    std::string as;
  };

  // A message that tells of a death.
  struct Will {
    // The filter for the topics that have fallen silent.
    std::string silenced_by(std::string_view will_topic) const;
    bool is_death(std::string_view payload) const;

    std::string topic;
    Patterns payloads;  // In lower case.
    std::string ends;
  };

  // The name that the field at `path` has as a reading, or nothing if it lies outside `values`.
  std::optional<std::string_view> field_name(std::string_view path) const;
  // False if it has topics, and this is none of them.
  bool is_meant_for(std::string_view topic) const;
  bool is_for_zigbee2mqtt() const { return !topics.empty() && topics.front().starts_with("zigbee2mqtt/"); }
  // Whether the message is known to have its maker's form.
  bool is_certain() const { return is_ready && !is_guess; }
  // The Things Network passes on whatever a user's decoder writes, factors included.
  bool has_users_fields() const { return !values.empty() && values.front().ends_with("decoded_payload"); }
  const Rule* rule_for(std::string_view field) const;

  std::vector<std::string> topics;
  Patterns ignore_topics;
  Patterns measurements;
  std::optional<DevicePattern> device;
  Patterns values;
  Patterns ignore;
  std::optional<Patterns> time;
  std::optional<Patterns> unit;
  std::optional<Patterns> quality;
  std::vector<std::string> good;
  Patterns modes;  // Statuses in which an unknown word or code is no flaw.
  bool sends_before_clock_is_set = false;
  std::string zone = "localtime";
  Micros stale_after = max_silence;
  std::vector<Rule> rules;
  std::vector<Will> wills;
  bool is_ready = false;
  // It reads topics that no mapping names, since its own may have been renamed. So it must neither drop a
  // sensor's value in silence, nor pass over the only time or unit of a message.
  bool is_guess = false;
};

// A gateway's mappings, in order of precedence.
class Mappings {
 public:
  Mappings() = default;
  // Each source is the name of a ready mapping, or a file. Throws UserError naming it and the cause.
  explicit Mappings(std::span<const std::string> sources);

  // Adds one mapping or a list of them. Throws UserError.
  void add(std::string_view json, bool is_ready = false);

  // Topics under grove/ follow the conventions, unless these filters leave the first mapping none of its own.
  void note_subscriptions(const std::vector<std::string>& filters);

  const Mapping& for_topic(std::string_view topic) const;
  const Mapping& for_line(const Message& line) const;
  const Mapping& conventions() const { return conventions_; }
  std::vector<std::string> topics() const;
  const std::vector<Mapping::Will>& wills() const { return wills_; }

 private:
  std::vector<Mapping> mappings_;
  std::vector<Mapping::Will> wills_;
  Mapping conventions_;
  std::optional<Mapping> guess_;
  bool guesses_own_topics_ = false;
};

}  // namespace grove::gateway
