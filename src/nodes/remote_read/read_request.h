#pragma once

#include <string>
#include <vector>

#include "base/units.h"
#include "nodes/promql/matcher.h"

// Prometheus's remote read: protocol buffers in Snappy's block format.
namespace grove::remote_read {

inline constexpr std::size_t max_request_bytes = std::size_t{256} << 10;
inline constexpr const char* name_label = "__name__";

using Labels = std::vector<std::pair<std::string, std::string>>;

struct ReadQuery {
  Micros start = 0;
  Micros end = 0;        // It is included.
  Micros step = 0;       // Between the times at which Prometheus evaluates it. 0 if there is one.
  Micros range = 0;      // That of a selector such as [1h].
  std::string function;  // The innermost that takes the selector, such as max_over_time.
  std::vector<promql::Matcher> matchers;

  // A label that a series lacks is empty.
  bool admits_apart_from(std::initializer_list<std::string_view> ignored, const Labels& labels) const;
  // By the matchers of this label alone.
  bool admits(const std::string& label, const std::string& value) const;
};

// Throws UserError.
std::vector<ReadQuery> parse_request(const std::string& body);

}  // namespace grove::remote_read
