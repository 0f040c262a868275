#include "clients/devices/mqtt/topics.h"

#include <algorithm>
#include <optional>

#include "base/errors.h"

namespace grove::mqtt {
namespace {

constexpr std::string_view share_prefix = "$share/";

// Walks the levels of a topic or a filter. Levels may be empty.
class Levels {
 public:
  explicit Levels(std::string_view path) : rest_(path) {}

  bool done() const { return done_; }
  std::string_view next() {
    const std::size_t end = rest_.find('/');
    const std::string_view level = rest_.substr(0, end);
    done_ = end == std::string_view::npos;
    rest_.remove_prefix(done_ ? rest_.size() : end + 1);
    return level;
  }

 private:
  std::string_view rest_;
  bool done_ = false;
};

bool has_wildcard(std::string_view text) { return text.find_first_of("+#") != std::string_view::npos; }

// A wildcard in the first level does not match the broker's own topics.
bool differ_in_reach(std::string_view one, std::string_view other) {
  return one.starts_with('$') != other.starts_with('$');
}

// The narrowest filter that covers both, if some topic matches both.
std::optional<std::string> merge(std::string_view one, std::string_view other) {
  if (differ_in_reach(one, other)) return std::nullopt;
  std::string merged;
  for (Levels left(one), right(other); !left.done() || !right.done(); merged += '/') {
    const bool one_has_ended = left.done() || right.done();
    const std::string_view a = left.next();
    const std::string_view b = right.next();
    if (a == "#" || b == "#") return merged + '#';
    if (one_has_ended || (a != b && a != "+" && b != "+")) return std::nullopt;
    merged += a == b ? a : "+";
  }
  merged.pop_back();
  return merged;
}

}  // namespace

void check_filter(std::string_view filter) {
  const auto require = [&](bool holds, const char* rule) {
    if (!holds) throw UserError("'" + std::string(filter) + "' is not an MQTT topic filter: " + rule);
  };
  require(!filter.empty() && filter.size() <= max_text_bytes, "it must have 1 to 65,535 bytes");
  Levels levels(filter);
  if (filter.starts_with(share_prefix)) {
    levels.next();
    const std::string_view group = levels.next();
    require(!group.empty() && !has_wildcard(group) && !levels.done() && !without_share(filter).empty(),
            "a shared one is $share/GROUP/FILTER");
  }
  while (!levels.done()) {
    const std::string_view level = levels.next();
    require(!has_wildcard(level) || level == "+" || (level == "#" && levels.done()),
            "+ and # must be whole levels, and # the last");
  }
}

void check_topic(std::string_view topic) {
  if (has_wildcard(topic) || topic.size() > max_text_bytes) {
    throw UserError("nothing can be published to '" + std::string(topic) +
                    "': it has a wildcard or more than 65,535 bytes");
  }
}

std::string_view without_share(std::string_view filter) {
  return filter.starts_with(share_prefix) ? filter.substr(filter.find('/', share_prefix.size()) + 1) : filter;
}

std::string_view take_level(std::string_view& levels) {
  const std::string_view level = levels.substr(0, levels.find('/'));
  levels.remove_prefix(std::min(level.size() + 1, levels.size()));
  return level;
}

bool matches(std::string_view filter, std::string_view topic) {
  filter = without_share(filter);
  if (differ_in_reach(filter, topic)) return false;
  Levels given(topic);
  for (Levels wanted(filter); !wanted.done();) {
    const std::string_view level = wanted.next();
    if (level == "#") return true;
    if (given.done() || (given.next() != level && level != "+")) return false;
  }
  return given.done();
}

bool overlap(std::string_view filter, std::string_view other) {
  return merge(without_share(filter), without_share(other)).has_value();
}

std::vector<std::string> without_overlaps(const std::vector<std::string>& filters) {
  std::vector<std::string> disjoint;
  for (std::string filter : filters) {
    for (auto other = disjoint.begin(); other != disjoint.end();) {
      const std::optional<std::string> merged = merge(without_share(*other), without_share(filter));
      if (!merged) {
        ++other;
        continue;
      }
      filter = other->substr(0, other->size() - without_share(*other).size()) + *merged;
      disjoint.erase(other);
      other = disjoint.begin();  // The wider filter may overlap one that was passed.
    }
    disjoint.push_back(std::move(filter));
  }
  return disjoint;
}

}  // namespace grove::mqtt
