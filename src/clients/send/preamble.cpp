#include "clients/send/preamble.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "model/readings/named_unit.h"
#include "model/readings/quality.h"

namespace grove::send {
namespace {

constexpr std::size_t npos = std::string_view::npos;
constexpr std::size_t max_general_units = 16;

std::string_view take_until(std::string_view& line, const char* ends) {
  line.remove_prefix(std::min(line.find_first_not_of("#:=,;\t\" "), line.size()));
  const std::string_view part = line.substr(0, line.find_first_of(ends));
  line.remove_prefix(part.size());
  return trimmed(part);
}

void add_units_after_in(std::string_view line, std::vector<std::string>& units) {
  constexpr std::string_view in = " in ";
  for (std::size_t at = line.find(in); at != npos; at = line.find(in, at + 1)) {
    const std::string_view rest = line.substr(at, line.find(in, at + 1) - at);
    const std::string_view unit = unit_within(rest);
    if (!unit.empty() && unit.data() == rest.data() + in.size() && std::ranges::count(units, unit) == 0)
      units.emplace_back(unit);
  }
}

std::string_view bare(std::string_view cell) {
  cell = trimmed(cell);
  for (const std::string_view marks : {"\"\"", "()", "[]"}) {
    if (cell.size() >= 2 && cell.front() == marks[0] && cell.back() == marks[1])
      cell = trimmed(cell.substr(1, cell.size() - 2));
  }
  return cell;
}

bool is_unit_key(std::string_view key) {
  const Meaning meaning = read_key(key);
  return meaning.role == Role::unit && meaning.subject.empty() && !key.ends_with("scale");
}

std::optional<Preamble::UnitLine> as_unit_line(std::string_view line) {
  Preamble::UnitLine units{absl::StrSplit(std::string(line), absl::ByAnyChar(",;\t|"))};
  for (std::string& cell : units.cells) cell = std::string(bare(cell));
  std::string_view first = units.cells[0];
  const std::string key = folded(take_until(first, ":="));
  const auto is_unit = [](const std::string& cell) { return find_unit(cell) != nullptr; };
  const auto is_other = [&](const std::string& cell) { return !cell.empty() && !is_unit(cell); };
  units.is_titled = is_unit_key(key);
  units.has_colon = !first.empty();
  if (!units.is_titled && !key.empty()) return std::nullopt;
  units.cells[0] = std::string(bare(take_until(first, "")));
  if (std::ranges::none_of(units.cells, is_unit) ||
      (!units.is_titled && std::ranges::any_of(units.cells, is_other)))
    return std::nullopt;
  return units;
}

struct StatedZone {
  std::size_t start = 0;  // Of the words before it.
  std::string_view text;
};

StatedZone zone_in(std::string_view line) {
  const std::string lower = absl::AsciiStrToLower(std::string(line));
  for (const std::string_view words : {"time zone", "time_zone", "time-zone", "timezone", "times in ",
                                       "times are in ", "timestamps in ", "timestamps are in "}) {
    const std::size_t at = lower.find(words);
    if (at == npos) continue;
    std::string_view rest = line.substr(at + words.size());
    return {at, take_until(rest, ",;\t\"")};
  }
  return {};
}

}  // namespace

void Preamble::extend(std::span<const std::string> lines) {
  for (const std::string& whole : lines.subspan(lines_.size())) {
    std::string_view line = whole;
    has_cells_ = has_cells_ || line.find_first_of(",;\t|") != npos;
    if (general_units_.size() < max_general_units) add_units_after_in(line, general_units_);
    if (auto units = as_unit_line(line)) unit_lines_.emplace_back(std::move(*units)).line = lines_.size();
    const std::string key = folded(take_until(line, ":=,;\t\""));
    const std::string_view text = take_until(line, ",;\t\"");
    if (!text.empty()) by_key_.try_emplace(key, Statement{std::string(text), std::string(unit_within(line))});
    const bool has_zone_key = is_among({"time_zone", "timezone", "tz", "utc_offset", "gmt_offset"}, key);
    const StatedZone zone = has_zone_key ? StatedZone{0, text} : zone_in(whole);
    std::string beside = whole;
    if (!zone.text.empty())
      beside.erase(zone.start, zone.text.data() + zone.text.size() - &whole[zone.start]);
    lines_.push_back({whole, key, std::string(zone.text), std::move(beside), has_zone_key});
  }
}

std::string_view Preamble::stated(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (const auto found = by_key_.find(std::string(key)); found != by_key_.end()) return found->second.text;
  }
  return {};
}

std::vector<std::string_view> Preamble::units_remarked_on(std::string_view title) const {
  if (const auto found = by_key_.find(folded(title)); found != by_key_.end()) return {found->second.unit};
  return {general_units_.begin(), general_units_.end()};
}

void Preamble::require_no_bad_status() const {
  for (const Line& line : lines_) {
    const Meaning meaning = read_key(line.key);
    const Role role = meaning.role == Role::none ? role_in_other_language(line.key) : meaning.role;
    const std::string_view text = stated({line.key});
    // A legend, such as "Status: 0 = bad", has codes.
    if ((role != Role::status && role != Role::quality) || !meaning.subject.empty() ||
        text.find_first_of("0123456789=") != npos || !refusal_for(quality_of(text, role)))
      continue;
    throw UserError(
        fmt::format("the file says {} above its header; if its values are good, give --status-column none",
                    shown(line.text)));
  }
}

bool is_in_another_language(const Preamble::Line& line) {
  // In UTF-8, the others start signs such as °, µ and dashes.
  const auto starts_letter = [](unsigned char byte) { return byte >= 0xC3 && byte != 0xE2 && byte < 0xEF; };
  return std::ranges::any_of(line.text, starts_letter);
}

std::vector<std::string> units_mentioned_in(const Preamble::Line& line) {
  std::string phrases = absl::StrReplaceAll(line.text, {{"=", ":"}, {"<", ":"}, {"'", ":"}, {"}", ":"}});
  // A slash parts a quantity from its unit in Temp/F, and not in km/h or dd/mm.
  for (std::size_t at = 0, letters = 0; at < phrases.size(); ++at) {
    if (phrases[at] == '/' && letters > 3 && find_unit(phrases.substr(at - letters, letters)) == nullptr)
      phrases[at] = ':';
    letters = absl::ascii_isalpha(phrases[at]) ? letters + 1 : 0;
  }
  const std::vector<std::string_view> known = grove::units_mentioned_in(phrases);
  if (!known.empty() || read_key(line.key).role != Role::unit) return {known.begin(), known.end()};
  std::vector<std::string> words;
  std::string_view rest = line.text;
  for (take_until(rest, ":=,;\t\""); !rest.empty();) {
    const std::string_view word = bare(take_until(rest, ",;\t\""));
    if (is_unit_key(line.key) ? !word.empty() && word != "-" && !names_equipment(word)
                              : is_among({"imperial", "english", "us", "ip"}, word))
      words.emplace_back(word);
  }
  return words;
}

}  // namespace grove::send
