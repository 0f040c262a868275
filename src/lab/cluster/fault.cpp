#include "lab/cluster/fault.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/errors.h"

namespace grove::lab {
namespace {

constexpr double min_mbps = 0.001;
constexpr double max_mbps = 100'000;

struct Form {
  std::string_view word;
  std::size_t least_names;
  std::size_t most_names;
  std::string_view usage;
};

// By Fault::Kind.
constexpr std::array<Form, 12> forms{{{"kill", 1, 1, "NODE"},
                                      {"start", 1, 1, "NODE"},
                                      {"pause", 1, 1, "NODE"},
                                      {"resume", 1, 1, "NODE"},
                                      {"wipe", 1, 1, "NODE"},
                                      {"save-disk", 1, 1, "NODE"},
                                      {"restore-disk", 1, 1, "NODE"},
                                      {"cut", 1, 2, "A [B]"},
                                      {"cut-from", 1, 2, "A [B]"},
                                      {"cut-to", 1, 1, "A"},
                                      {"heal", 0, 2, "[A [B]]"},
                                      {"rate", 1, 2, "A [B] MBPS"}}};

double parse_rate(const std::string& word) {
  double mbps = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), mbps);
  if (error == std::errc() && *end == '\0' && mbps >= min_mbps && mbps <= max_mbps) return mbps;
  throw UserError(fmt::format("\"{}\" is not a rate from {} to {} Mbit/s", word, min_mbps, max_mbps));
}

}  // namespace

Fault parse_fault(std::span<const std::string> words) {
  const auto* form = words.empty() ? forms.end() : std::ranges::find(forms, words[0], &Form::word);
  if (form == forms.end()) {
    std::string known;
    for (const Form& each : forms) known += fmt::format("{}{}", known.empty() ? "" : ", ", each.word);
    throw UserError(fmt::format("\"{}\" is not a fault: there are {}", words.empty() ? "" : words[0], known));
  }
  Fault fault{static_cast<Fault::Kind>(form - forms.begin())};
  std::span<const std::string> names = words.subspan(1);
  if (fault.kind == Fault::Kind::rate && !names.empty()) {
    fault.mbps = parse_rate(names.back());
    names = names.first(names.size() - 1);
  }
  if (names.size() < form->least_names || names.size() > form->most_names ||
      std::ranges::find(names, "") != names.end()) {
    throw UserError(fmt::format("write this fault as: {} {}", form->word, form->usage));
  }
  if (!names.empty()) fault.a = names[0];
  if (names.size() > 1) fault.b = names[1];
  return fault;
}

std::vector<std::string> to_words(const Fault& fault) {
  std::vector<std::string> words{std::string(forms[static_cast<std::size_t>(fault.kind)].word), fault.a,
                                 fault.b};
  std::erase(words, "");
  if (fault.kind == Fault::Kind::rate) words.push_back(fmt::format("{}", fault.mbps));
  return words;
}

std::string to_string(const Fault& fault) { return fmt::format("{}", fmt::join(to_words(fault), " ")); }

}  // namespace grove::lab
