#include "gateway/payloads/line_protocol.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cstring>
#include <map>
#include <memory_resource>

#include "gateway/payloads/device_time.h"

namespace grove::gateway {
namespace {

// Eight bytes of text at once.
using Word = std::uint64_t;
static_assert(std::endian::native == std::endian::little);

constexpr Word each_byte = 0x0101'0101'0101'0101;

Word word_at(const char* text) {
  Word word = 0;
  std::memcpy(&word, text, sizeof word);
  return word;
}

// For texts as short as these, a call of memcmp costs more than the comparison.
[[gnu::always_inline]] inline bool begins_with(const char* at, const char* end, std::string_view text) {
  if (static_cast<std::size_t>(end - at) < text.size()) return false;
  if (text.size() < sizeof(Word)) return text.empty() || std::memcmp(at, text.data(), text.size()) == 0;
  const std::size_t last = text.size() - sizeof(Word);
  for (std::size_t offset = 0; offset < last; offset += sizeof(Word)) {
    if (word_at(at + offset) != word_at(text.data() + offset)) return false;
  }
  return word_at(at + last) == word_at(text.data() + last);
}

// Marks the bytes below `limit`. Only the first mark is sure.
constexpr Word bytes_below(Word word, char limit) {
  return (word - each_byte * limit) & ~word & each_byte * 0x80;
}

// The first byte that may end a name or a value, or `end`.
[[gnu::always_inline]] inline const char* find_special(const char* at, const char* end) {
  for (; end - at >= 8; at += 8) {
    const Word word = word_at(at);
    const Word marks = bytes_below(word, ',' + 1) | bytes_below(word ^ each_byte * '=', 1) |
                       bytes_below(word ^ each_byte * '\\', 1);
    if (marks != 0) return at + std::countr_zero(marks) / 8;
  }
  while (at < end && *at > ',' && *at != '=' && *at != '\\') ++at;
  return at;
}

bool is_separator(char character) { return character == ',' || character == ' ' || character == '='; }

bool is_line_end(char character) { return character == '\n' || character == '\r'; }

bool is_digit(char character) { return character >= '0' && character <= '9'; }

// Eight digits at a time, since a timestamp has up to 19.
std::optional<std::int64_t> whole_number(std::string_view text) {
  const char* at = text.data();
  const char* const end = at + text.size();
  std::int64_t number = 0;
  while (end - at >= 8 && at - text.data() < 16) {
    Word word = word_at(at) ^ each_byte * '0';
    if ((((word + each_byte * (0x80 - 10)) | word) & each_byte * 0x80) != 0) break;
    word = (word * 10 + (word >> 8)) & 0x00ff'00ff'00ff'00ff;
    word = (word * 100 + (word >> 16)) & 0x0000'ffff'0000'ffff;
    number = number * 100'000'000 + static_cast<std::uint32_t>(word * 10'000 + (word >> 32));
    at += 8;
  }
  for (; at < end && is_digit(*at) && number < std::numeric_limits<std::int64_t>::max() / 10; ++at)
    number = number * 10 + (*at - '0');
  if (at == end && !text.empty()) return number;
  if (std::from_chars(end - text.size(), end, number) != std::from_chars_result{end, std::errc{}})
    return std::nullopt;
  return number;
}

const char* skip_digits(const char* at, const char* end) {
  while (at < end && is_digit(*at)) ++at;
  return at;
}

// Takes a number such as -21.5 or 7i, and returns it without its letter. Otherwise it returns "".
[[gnu::always_inline]] inline std::string_view take_simple_number(const char*& at, const char* end) {
  const char* const digits = at + (at < end && *at == '-' ? 1 : 0);
  const char* stop = skip_digits(digits, end);
  if (stop == digits) return {};
  if (end - stop >= 2 && *stop == '.' && is_digit(stop[1])) stop = skip_digits(stop + 2, end);
  return {std::exchange(at, stop + (stop < end && (*stop == 'i' || *stop == 'u') ? 1 : 0)), stop};
}

// Follows a known line up to its timestamp, and calls fill(blank, number) until that returns false. Returns
// where it ends, or null if the text differs.
template <class Fill>
const char* follow(const KnownLine& line, const char* at, const char* end, Fill fill) {
  const auto take = [&](std::string_view text) {
    if (!begins_with(at, end, text)) return false;
    at += text.size();
    return true;
  };
  std::string_view text = line.text;
  for (const KnownLine::Blank& blank : line.blanks) {
    if (!take(text.substr(0, blank.text_before))) return nullptr;
    text.remove_prefix(blank.text_before);
    const std::string_view number = take_simple_number(at, end);
    if (number.empty() || !fill(blank, number)) return nullptr;
  }
  return take(text) && (at == end || *at == ' ' || is_line_end(*at)) ? at : nullptr;
}

// Beyond a value, a unit, a status and a time for each sensor.
constexpr std::size_t max_spare_fields = 10'000;

class LineParser {
 public:
  LineParser(std::string_view text, std::int64_t unit_ns, const std::optional<DevicePattern>& pattern,
             Batch& batch, KnownLines* known)
      : at_(text.data()),
        end_(text.data() + text.size()),
        unit_ns_(unit_ns),
        pattern_(pattern),
        batch_(batch),
        known_(known) {}

  // Takes the last known line before the text, and returns the last one up to its end. Either may be null.
  const KnownLine* parse(const KnownLine* last_known) {
    last_known_ = last_known;
    if (rest().starts_with("\xEF\xBB\xBF")) at_ += 3;
    for (std::size_t line = 1; at_ < end_; ++line) {
      skip_blanks();
      if (!at_end_of_line() && *at_ != '#' && !take_expected_line()) {
        const char* const start = at_;
        if (const char* cause = parse_line()) {
          batch_.add_malformed(fmt::format("line {}", line), cause);
          skip_malformed_line(start);
        }
      }
      if (!at_end_of_line()) at_ = std::find(at_, end_, '\n');
      take('\n');
    }
    return last_known_;
  }

 private:
  // Returns what is wrong with the line, or null.
  const char* parse_line() {
    const char* const start = at_;
    if (std::exchange(has_unescaped_, false)) unescaped_.release();
    message_.fields.clear();
    message_.measurement = take_name</*is_key=*/false>();
    if (message_.measurement.empty()) return "it has no measurement";
    while (take(',')) {
      const std::string_view key = take_name</*is_key=*/true>();
      if (!take('=')) return "a tag has no value";
      if (is_full()) return "it has too many tags";
      add_field(key, take_name</*is_key=*/false>(), /*is_tag=*/true);
    }
    skip_blanks();
    do {
      const std::string_view key = take_name</*is_key=*/true>();
      if (key.size() > max_path_bytes) return "a field's key is longer than 1,024 bytes";
      if (is_full()) return "it has too many fields";
      if (key.empty() || !take('=')) return "it needs fields, such as value=21.5";
      const std::optional<std::string_view> value = take('"') ? take_string() : take_plain_value();
      if (!value) return "a string has no closing quote";
      add_field(key, *value, /*is_tag=*/false);
    } while (take(','));

    const char* const fields_end = at_;
    if (!take_ending()) return "its timestamp is not a whole number of 64 bits";
    add_message();
    if (known_ != nullptr) note_line(start, fields_end);
    return nullptr;
  }

  // Its strings may hold line breaks, and what follows those is no line.
  void skip_malformed_line(const char* start) {
    const char* const parsed_end = std::exchange(at_, start);
    for (bool is_in_fields = false; !at_end_of_line();) {
      const char character = *at_++;
      if (character == '\\' && !at_end_of_line()) ++at_;
      is_in_fields |= character == ' ';
      if (is_in_fields && character == '=' && take('"')) take_string();
    }
    at_ = std::max(at_, parsed_end);
  }

  // All after the fields.
  bool take_ending() {
    skip_blanks();
    if (at_end_of_line()) {
      message_.time = {};
      time_text_ = {};
      return true;
    }
    const bool has_time = take_time();
    skip_blanks();
    return has_time && at_end_of_line();
  }

  // That is the last one's successor, or the last one again. Whichever came last time is tried first.
  bool take_expected_line() {
    if (last_known_ == nullptr) return false;
    const KnownLine* const next = last_known_->next.load(std::memory_order_acquire);
    for (int tries = 0; tries < 2; ++tries, is_repeating_ = !is_repeating_) {
      if (take_known_line(is_repeating_ ? last_known_ : next)) return true;
    }
    return false;
  }

  // Changes nothing unless the line is this one, and all its values are good.
  bool take_known_line(const KnownLine* line) {
    if (line == nullptr) return false;
    const auto* const following = reinterpret_cast<const char*>(line->next.load(std::memory_order_relaxed));
    for (std::size_t offset = 0; following != nullptr && offset < 256; offset += 64)
      __builtin_prefetch(following + offset);

    std::vector<Batch::Offer>& offers = batch_.offers;
    const std::size_t earlier_offers = offers.size();
    const char* const start = at_;
    at_ = follow(*line, start, end_, [&](const KnownLine::Blank& blank, std::string_view number) {
      Measurement measurement = blank.measurement;
      measurement.text = number;
      const ParsedValue value = blank.metric->parse(measurement);
      Batch::Offer& offer = offers.emplace_back();
      offer.sensor = blank.sensor;
      offer.value.steps = value.steps;
      offer.note_text(number);
      return !value.refusal;
    });
    if (at_ == nullptr || !take_ending() || !message_.time.problem.empty() ||
        message_.time.unix_time.value_or(batch_.arrival()) < batch_.table().edited_until()) {
      at_ = start;
      offers.resize(earlier_offers);
      return false;
    }
    for (Batch::Offer& offer : std::span(offers).subspan(earlier_offers))
      offer.unix_time = message_.time.unix_time.value_or(batch_.arrival());
    if (!line->measurement.empty()) batch_.note_line_of_offers(earlier_offers, line->measurement);
    last_known_ = line;
    return true;
  }

  // Has the line that was just added expected after the last known one.
  void note_line(const char* start, const char* end) {
    if (batch_.derivations().empty()) return;
    const Slot sensor = batch_.derivations().front().sensor;
    const KnownLine* line = known_->find(sensor);
    while (line != nullptr && follow(*line, start, end, [](const auto&...) { return true; }) != end)
      line = line->other_form;
    if (line == nullptr && known_->has_room(sensor)) line = learn(start, end);
    if (line == nullptr) return;
    if (last_known_ != nullptr && last_known_ != line)
      last_known_->next.store(line, std::memory_order_release);
    last_known_ = line;
  }

  const KnownLine* learn(const char* at, const char* end) {
    // After these backslashes, what a separator means depends on what follows.
    const std::string_view whole(at, end);
    if (whole.find(R"(\\)") != std::string_view::npos || whole.ends_with('\\')) return nullptr;
    if (!batch_.can_reuse_derivations()) return nullptr;
    std::string text;
    std::vector<KnownLine::Blank> blanks;
    bool has_held_value = false;
    for (const auto& [field, sensor, metric, measurement] : batch_.derivations()) {
      const char* const number = field->text.data();
      const bool is_in_line = std::less()(at, number) && std::less()(number, end);
      if (!is_in_line || number[-1] != '=') return nullptr;
      text.append(at, number);
      has_held_value |= batch_.table().is_held(sensor);
      blanks.push_back(
          {static_cast<std::size_t>(number - at), sensor, metric, metric->simplified(measurement)});
      at = number;
      if (take_simple_number(at, end) != field->text) return nullptr;
    }
    return known_->add(text.append(at, end), has_held_value ? message_.measurement : "", blanks);
  }

  // A field takes some fifty times the memory of its text.
  bool is_full() const {
    return message_.fields.size() >= max_spare_fields + 4 * batch_.table().sensors().size();
  }

  void add_field(std::string_view key, std::string_view text, bool is_tag) {
    Message::Field& field = message_.fields.emplace_back();
    field.path = field.key = key;
    field.text = text;
    field.is_tag = is_tag;
  }

  void add_message() {
    static const DevicePattern by_sensor_tag("{sensor}");
    const Mapping& mapping = batch_.mappings().for_line(message_);
    const DevicePattern& pattern = pattern_ ? *pattern_ : mapping.device ? *mapping.device : by_sensor_tag;
    message_.device = pattern.name(message_, device_).value_or(message_.measurement);
    batch_.add(message_, mapping);
    batch_.end_holds_by_status(message_, mapping);
  }

  template <bool is_key>
  [[gnu::always_inline]] std::string_view take_name() {
    const char* const start = at_;
    at_ = find_special(start, end_);
    const bool is_plain = at_ < end_ && (is_key ? *at_ == '=' : *at_ == ',' || *at_ == ' ');
    return is_plain ? std::string_view(start, at_) : take_unusual_name(start, is_key);
  }

  // To InfluxDB 1 and 2 a backslash escapes a separator even after another backslash, but some clients mean
  // the pair as one backslash. Their reading is taken where InfluxDB's would put an = out of place.
  std::string_view take_unusual_name(const char* start, bool is_key) {
    const char* after_pair = nullptr;
    bool has_equals_since = false;
    std::size_t backslashes = 0;
    for (; at_ < end_ && !is_line_end(*at_); ++at_) {
      const bool separates = is_separator(*at_) && (is_key || *at_ != '=');
      if (separates && backslashes == 0) break;
      if (separates && backslashes % 2 == 0 && !has_equals_since) after_pair = at_;
      has_equals_since |= after_pair != nullptr && *at_ == '=' && backslashes == 0;
      // The name ends at the pair. To read on for each such name would take quadratic time.
      if (has_equals_since && !is_key) break;
      backslashes = *at_ == '\\' ? backslashes + 1 : 0;
    }
    if (after_pair != nullptr && (is_key ? !rest().starts_with('=') : has_equals_since)) at_ = after_pair;
    return unescape({start, at_}, /*is_string=*/false);
  }

  std::optional<std::string_view> take_string() {
    const char* stop = at_;
    while (stop < end_ && *stop != '"') stop += *stop == '\\' && stop + 1 < end_ ? 2 : 1;
    if (stop == end_) return std::nullopt;
    return unescape({std::exchange(at_, stop + 1), stop}, /*is_string=*/true);
  }

  std::string_view take_plain_value() {
    std::string_view text = take_name</*is_key=*/false>();
    if (text.empty() || text.back() <= '9') return text;
    if (text == "t" || text == "T") return "true";
    if (text == "f" || text == "F") return "false";
    if (text.back() == 'i' || text.back() == 'u') text.remove_suffix(1);
    return text;
  }

  std::string_view unescape(std::string_view text, bool is_string) {
    if (text.find('\\') == std::string_view::npos) return text;
    has_unescaped_ = true;
    char* const start = static_cast<char*>(unescaped_.allocate(text.size(), 1));
    char* out = start;
    const auto escapes_separator = [&](std::size_t at) {
      return !is_string && at + 1 < text.size() && is_separator(text[at + 1]);
    };
    for (std::size_t at = 0; at < text.size(); ++at) {
      if (text[at] == '\\' && at + 1 < text.size()) {
        const char next = text[at + 1];
        if (escapes_separator(at) || next == '"' || (next == '\\' && !escapes_separator(at + 1))) ++at;
      }
      *out++ = text[at];
    }
    return {start, out};
  }

  // Neighbouring lines mostly have the same timestamp.
  bool take_time() {
    const char* const start = at_;
    if (!time_text_.empty() && begins_with(at_, end_, time_text_)) {
      at_ += time_text_.size();
      if (at_ == end_ || is_line_end(*at_)) return true;
    }
    at_ = find_special(at_, end_);
    const std::string_view text(start, at_);
    const std::optional<std::int64_t> units = whole_number(text);
    if (!units) return false;
    time_text_ = text;
    message_.time = time_of_line(*units, unit_ns_, batch_.arrival());
    return true;
  }

  bool take(char character) {
    if (at_ == end_ || *at_ != character) return false;
    ++at_;
    return true;
  }

  void skip_blanks() {
    while (at_ < end_ && (*at_ == ' ' || *at_ == '\t' || *at_ == '\r')) ++at_;
  }

  bool at_end_of_line() const { return at_ == end_ || *at_ == '\n'; }
  std::string_view rest() const { return {at_, end_}; }

  const char* at_;
  const char* const end_;
  const std::int64_t unit_ns_;
  const std::optional<DevicePattern>& pattern_;
  Batch& batch_;
  KnownLines* const known_;
  const KnownLine* last_known_ = nullptr;
  bool is_repeating_ = false;
  Message message_;
  std::string device_;
  std::string_view time_text_;  // Of the message's time.
  bool has_unescaped_ = false;
  std::array<char, 1024> usual_unescaped_;
  std::pmr::monotonic_buffer_resource unescaped_{usual_unescaped_.data(), usual_unescaped_.size()};
};

}  // namespace

std::optional<std::int64_t> precision_ns(std::string_view precision) {
  static const std::map<std::string_view, std::int64_t> units = {
      // clang-format off
      {"", 1}, {"n", 1}, {"ns", 1}, {"nanosecond", 1},
      {"u", 1'000}, {"us", 1'000}, {"microsecond", 1'000},
      {"ms", 1'000'000}, {"millisecond", 1'000'000},
      {"s", 1'000'000'000}, {"second", 1'000'000'000},
      {"m", 60'000'000'000}, {"h", 3'600'000'000'000},
      {"auto", any_precision},
      // clang-format on
  };
  const auto found = units.find(precision);
  if (found == units.end()) return std::nullopt;
  return found->second;
}

void parse_lines(std::string_view text, std::int64_t unit_ns, const std::optional<DevicePattern>& pattern,
                 Batch& batch, KnownLines* known, KnownLines::Bookmark* bookmark) {
  constexpr std::size_t usual_line_bytes = 40;
  batch.offers.reserve(batch.offers.size() + text.size() / usual_line_bytes);
  const bool has_bookmark = known != nullptr && bookmark != nullptr;
  const KnownLine* const last =
      LineParser(text, unit_ns, pattern, batch, known).parse(has_bookmark ? known->find(*bookmark) : nullptr);
  if (has_bookmark && last != nullptr) bookmark->sensor = last->blanks.front().sensor;
}

}  // namespace grove::gateway
