#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

// The topics and payloads of Sparkplug B, as far as a host that only counts numbers needs them.
namespace grove::sparkplug {

inline constexpr std::string_view topic_prefix = "spBv1.0/";
inline constexpr std::size_t max_inflated_bytes = std::size_t{8} << 20;

struct Topic {
  enum class Kind : std::uint8_t { birth, data, death };

  Kind kind = Kind::data;
  std::string node;    // GROUP/NODE
  std::string device;  // Empty for the node's own messages.
};

// Nothing for commands and hosts' states. Throws MalformedInput.
std::optional<Topic> read_topic(std::string_view topic);

// Integers come without their sign, which their data type gives.
using Scalar = std::variant<std::monostate, std::uint64_t, float, double, std::string>;

struct Metric {
  std::string name;
  std::optional<std::uint64_t> alias;
  std::optional<std::uint64_t> unix_ms;
  std::uint32_t data_type = 0;  // 0 if it is left to the birth.
  bool is_historical = false;
  Scalar value;  // Nothing if it is null, or of a type such as a data set.
  std::string unit;
  std::string quality;
  bool is_template = false;
  bool is_definition = false;   // Of a template. It has no values, and its instances inherit from it.
  std::string template_name;    // Of an instance.
  std::vector<Metric> members;  // Of a template.
};

struct Payload {
  std::optional<std::uint64_t> unix_ms;
  std::optional<std::uint64_t> sequence;
  std::vector<Metric> metrics;
};

// Inflates one that is compressed. Throws MalformedInput.
Payload read_payload(std::string_view bytes);

// A float is written as the shortest decimal that stands for it, so 22.1 is not 22.100000381.
std::string to_text(const Scalar& value, std::uint32_t data_type);

std::string command_topic(std::string_view node);
std::string rebirth_request(std::uint64_t unix_ms);

}  // namespace grove::sparkplug
