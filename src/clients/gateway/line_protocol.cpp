#include "clients/gateway/line_protocol.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "base/errors.h"

namespace grove::gateway {
namespace {

using CharacterSet = std::array<bool, 256>;

constexpr CharacterSet set_of(std::string_view characters) {
  CharacterSet set{};
  for (const char character : characters) set[static_cast<unsigned char>(character)] = true;
  return set;
}

constexpr CharacterSet ends_value = set_of(", \r\n\\");
constexpr CharacterSet ends_key = set_of("=, \r\n\\");
constexpr CharacterSet ends_string = set_of("\"\\");
constexpr CharacterSet escapable = set_of("=, \"\\");

bool holds(const CharacterSet& set, char character) { return set[static_cast<unsigned char>(character)]; }

// Returns `escaped` itself in the usual case that it has no backslash, and otherwise a view of `storage`.
std::string_view unescape(std::string_view escaped, std::string& storage) {
  if (escaped.find('\\') == std::string_view::npos) return escaped;
  storage.clear();
  for (std::size_t at = 0; at < escaped.size(); ++at) {
    if (escaped[at] == '\\' && at + 1 < escaped.size() && holds(escapable, escaped[at + 1])) ++at;
    storage += escaped[at];
  }
  return storage;
}

class LineParser {
 public:
  LineParser(std::string_view text, std::int64_t unit_ns, const DevicePattern& pattern, SampleSink& sink)
      : rest_(text), unit_ns_(unit_ns), pattern_(pattern), sink_(sink) {}

  void parse() {
    if (rest_.starts_with("\xEF\xBB\xBF")) rest_.remove_prefix(3);
    for (std::size_t line = 1; !rest_.empty(); ++line) {
      skip_blanks();
      if (!at_end_of_line() && rest_.front() != '#') {
        if (const char* cause = parse_line()) sink_.add_malformed(fmt::format("line {}", line), cause);
      }
      rest_.remove_prefix(std::min(rest_.find('\n'), rest_.size()));
      take('\n');
    }
  }

 private:
  struct Pair {
    std::string_view key;
    std::string_view value;
  };

  // Returns what is wrong with the line, or null.
  const char* parse_line() {
    const std::string_view measurement = take_until(ends_value);
    if (measurement.empty()) return "it has no measurement";
    tags_.clear();
    while (take(',')) {
      const std::string_view key = take_until(ends_key);
      if (!take('=')) return "a tag has no value";
      tags_.push_back({key, take_until(ends_value)});
    }
    skip_blanks();
    fields_.clear();
    do {
      const std::string_view key = take_until(ends_key);
      if (key.empty() || !take('=')) return "it needs fields, such as value=21.5";
      const std::optional<std::string_view> value = take_field_value();
      if (!value) return "a string has no closing quote";
      fields_.push_back({key, *value});
    } while (take(','));

    skip_blanks();
    std::optional<Micros> unix_time;
    if (!at_end_of_line()) {
      unix_time = take_time();
      skip_blanks();
      if (!unix_time || !at_end_of_line()) return "its timestamp is not a whole number of 64 bits";
    }
    const std::string_view device = name_device(measurement);
    for (const Pair& field : fields_) {
      sink_.add({device, unescape(field.key, unescaped_), field.value, unix_time});
    }
    return nullptr;
  }

  std::optional<std::string_view> take_field_value() {
    const std::string_view before = rest_;
    if (take('"')) {
      const std::string_view text = take_until(ends_string);
      if (take('"')) return text;
      rest_ = before;
      return std::nullopt;
    }
    std::string_view number = take_until(ends_value);
    if (number.ends_with('i') || number.ends_with('u')) number.remove_suffix(1);
    return number;
  }

  std::optional<Micros> take_time() {
    std::int64_t units = 0;
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), units);
    if (error != std::errc{}) return std::nullopt;
    rest_.remove_prefix(end - rest_.data());
    if (unit_ns_ == 1) return units / 1000;
    Micros time = 0;
    if (__builtin_mul_overflow(units, unit_ns_ / 1000, &time)) return units < 0 ? 0 : never;
    return time;
  }

  std::string_view name_device(std::string_view measurement) {
    device_.clear();
    for (const DevicePattern::Part& part : pattern_.parts()) {
      const auto tag = std::ranges::find_if(
          tags_, [&](const Pair& candidate) { return unescape(candidate.key, unescaped_) == part.key; });
      if (tag == tags_.end() && part.key != "measurement") return unescape(measurement, device_);
      device_ += part.prefix;
      device_ += unescape(tag == tags_.end() ? measurement : tag->value, unescaped_);
    }
    return device_ += pattern_.suffix();
  }

  // `ends` holds the backslash, so that ordinary characters cost one look-up.
  std::string_view take_until(const CharacterSet& ends) {
    std::size_t size = 0;
    for (; size < rest_.size(); ++size) {
      if (!holds(ends, rest_[size])) continue;
      if (rest_[size] != '\\') break;
      if (size + 1 < rest_.size() && holds(escapable, rest_[size + 1])) ++size;
    }
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

  bool take(char character) {
    if (!rest_.starts_with(character)) return false;
    rest_.remove_prefix(1);
    return true;
  }

  void skip_blanks() {
    while (take(' ') || take('\t') || take('\r')) continue;
  }

  bool at_end_of_line() const { return rest_.empty() || rest_.front() == '\n'; }

  std::string_view rest_;
  std::int64_t unit_ns_;
  const DevicePattern& pattern_;
  SampleSink& sink_;
  std::vector<Pair> tags_;
  std::vector<Pair> fields_;
  std::string device_;
  std::string unescaped_;
};

}  // namespace

DevicePattern::DevicePattern(std::string_view pattern) {
  std::string_view rest = pattern;
  for (std::size_t open = 0; (open = rest.find('{')) != std::string_view::npos;) {
    const std::size_t close = rest.find('}', open);
    if (close == std::string_view::npos) {
      throw UserError(fmt::format("the pattern '{}' has a '{{' with no '}}'", pattern));
    }
    parts_.push_back(
        {std::string(rest.substr(0, open)), std::string(rest.substr(open + 1, close - open - 1))});
    rest.remove_prefix(close + 1);
  }
  suffix_ = rest;
}

std::optional<std::int64_t> precision_ns(std::string_view precision) {
  static const std::map<std::string_view, std::int64_t> units = {{"", 1},
                                                                 {"n", 1},
                                                                 {"ns", 1},
                                                                 {"u", 1'000},
                                                                 {"us", 1'000},
                                                                 {"ms", 1'000'000},
                                                                 {"s", 1'000'000'000},
                                                                 {"m", 60'000'000'000},
                                                                 {"h", 3'600'000'000'000}};
  const auto found = units.find(precision);
  if (found == units.end()) return std::nullopt;
  return found->second;
}

void parse_lines(std::string_view text, std::int64_t unit_ns, const DevicePattern& pattern,
                 SampleSink& sink) {
  LineParser(text, unit_ns, pattern, sink).parse();
}

}  // namespace grove::gateway
