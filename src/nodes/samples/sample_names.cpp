#include "nodes/samples/sample_names.h"

#include <absl/strings/ascii.h>

#include <array>
#include <set>

#include "nodes/promql/labels.h"

namespace grove {
namespace {

// In the order of Figure.
constexpr std::array suffixes{"", "_count", "_sum", "_stddev", "_min", "_max", "_band"};

std::string with_allowed_letters(std::string_view text, bool allows_colon) {
  constexpr unsigned char continuation_bits = 0xc0;
  constexpr unsigned char continuation = 0x80;
  std::string name;
  for (const unsigned char byte : text) {
    if ((byte & continuation_bits) == continuation) continue;
    const bool is_allowed = absl::ascii_isalpha(byte) || (absl::ascii_isdigit(byte) && !name.empty()) ||
                            (byte == ':' && allows_colon);
    name += is_allowed ? static_cast<char>(byte) : '_';
  }
  return name.empty() ? "_" : name;
}

class TakenNames {
 public:
  std::string take(const std::string& wanted) {
    std::string name = wanted;
    for (int& number = last_numbers_.try_emplace(wanted, 1).first->second; !taken_.insert(name).second;)
      name = wanted + '_' + std::to_string(++number);
    return name;
  }

 private:
  std::set<std::string> taken_;
  std::map<std::string, int> last_numbers_;
};

}  // namespace

bool has_figure(const Metric& metric, Figure figure) {
  if (figure == Figure::band) return !metric.bands.empty();
  return figure < Figure::min || metric.has_extremes;
}

SampleNames sample_names(const Campus& campus) {
  std::map<std::string_view, MetricId> first_ids;
  std::map<MetricId, std::set<Figure>> figures;
  for (MetricId id = 0; id < campus.metrics.size(); ++id) {
    const Metric& metric = campus.metrics[id];
    std::set<Figure>& own = figures[first_ids.try_emplace(metric.name, id).first->second];
    for (std::size_t number = 1; number < suffixes.size(); ++number) {
      if (has_figure(metric, static_cast<Figure>(number))) own.insert(static_cast<Figure>(number));
    }
  }
  SampleNames names;
  TakenNames taken;
  for (const bool is_changed : {false, true}) {
    std::map<MetricId, std::string> stems;
    for (const auto& [id, own] : figures) {
      const std::string stem = with_allowed_letters(campus.metrics[id].name, /*allows_colon=*/true);
      if ((stem != campus.metrics[id].name) == is_changed) names[stems[id] = taken.take(stem)] = {id};
    }
    for (const auto& [id, stem] : stems) {
      for (const Figure figure : figures[id])
        names[taken.take(stem + suffixes[static_cast<std::size_t>(figure)])] = {id, figure};
    }
  }
  return names;
}

LabelNames::LabelNames(std::span<const std::string> tags) : of_tags(tags.size()) {
  TakenNames taken;
  taken.take(std::string(promql::name_label));
  for (const bool is_changed : {false, true}) {
    for (std::size_t i = 0; i < tags.size(); ++i) {
      const std::string name = with_allowed_letters(tags[i], /*allows_colon=*/false);
      if ((name != tags[i]) == is_changed) of_tags[i] = taken.take(name);
    }
  }
  from = taken.take("from");
  below = taken.take("below");
  former_unit = taken.take("former_unit");
}

}  // namespace grove
