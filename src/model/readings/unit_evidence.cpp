#include "model/readings/unit_evidence.h"

#include <fmt/format.h>

#include "model/campus/json_value.h"
#include "model/readings/recall.h"
#include "model/readings/vocabulary.h"

namespace grove {
namespace {

using Claim = UnitEvidence::Claim;
using Ruling = UnitEvidence::Ruling;
using Flaw = Ruling::Flaw;

bool agree(std::string_view one, std::string_view other) {
  if (one == other) return true;
  const Unit* const known = recall<find_unit>(one);
  return known != nullptr ? known == recall<find_unit>(other) : same_unit(one, other);
}

// Such as BACnet's 64 or "imperial". A unit that is spelt out beside it says what it stands for.
bool is_code(std::string_view unit) {
  return std::ranges::all_of(unit, absl::ascii_isdigit) || is_among({"imperial", "english", "us"}, unit);
}

Ruling contradiction(const Claim& one, const Claim& other) {
  return {one, Flaw::contradiction,
          fmt::format("{} says {}, but {} says {}", one.where(), shown(one.unit), other.where(),
                      shown(other.unit))};
}

}  // namespace

std::string Claim::where() const {
  return place.empty() ? std::string(kind) : fmt::format("{} {}", kind, shown(place));
}

void UnitEvidence::state(const Claim& claim) {
  if (claim.unit.empty() || claim.distance > nearest_.distance) return;
  if (is_declared_ && recall<find_unit>(claim.unit) == nullptr) return;
  if (claim.distance < nearest_.distance) {
    nearest_ = claim;
    rival_.unit = {};
  } else if (is_code(nearest_.unit)) {
    nearest_ = claim;
  } else if (!is_code(claim.unit) && !agree(claim.unit, nearest_.unit)) {
    rival_ = claim;
  }
}

void UnitEvidence::mention(const Claim& claim) {
  const Unit* const unit = recall<find_unit>(claim.unit);
  if (unit == nullptr ? !metric_unit_.empty() : measure_the_same(unit, known_)) mentions_.push_back(claim);
}

void UnitEvidence::name(NamedUnit unit, std::string_view name, std::uint32_t distance) {
  name_distance_ = distance;
  named_ = unit;
  name_ = name;
}

void UnitEvidence::assume(std::string_view unit) { assumed_ = unit; }

void UnitEvidence::declare(const Calibration* calibration) {
  if (calibration == nullptr) return;
  is_declared_ = !calibration->unit.empty();
  is_scaled_ |= calibration->scale != Decimal{1, 0};
}

Ruling UnitEvidence::rule() const {
  if (!rival_.unit.empty()) return contradiction(nearest_, rival_);
  const bool is_stated = !nearest_.unit.empty();
  if (is_declared_) return {nearest_};
  if (!assumed_.empty()) return {is_stated ? nearest_ : Claim{.unit = assumed_, .kind = "the mapping"}};
  if (named_.has_factor && !is_scaled_) {
    return {nearest_, Flaw::doubt,
            fmt::format(R"(the name {} may state a factor, but the sensor has no "scale")", shown(name_))};
  }
  // A "kWh meter" has a power too.
  const bool names_the_device =
      !measure_the_same(named_.unit, known_) && measure_the_same(recall<find_unit>(nearest_.unit), known_);
  const bool name_matters = is_stated
                                ? named_.is_sure() && name_distance_ <= nearest_.distance && !names_the_device
                                : named_.is_sure() || (named_.unit != nullptr && named_.unit != known_);
  if (name_matters) return rule_on_name();
  // What is stated for several values may not be meant for this one.
  if (is_stated && !named_.is_sure() && named_.certainty > NamedUnit::Certainty::initial &&
      name_distance_ < nearest_.distance && measure_the_same(named_.unit, known_) &&
      !agree(named_.spelling(), nearest_.unit)) {
    return {nearest_, Flaw::doubt,
            fmt::format("the name {} may state the unit {}, but {} says {}", shown(name_), named_.spelling(),
                        nearest_.where(), shown(nearest_.unit))};
  }
  const Claim* const mention = mention_against(nearest_);
  if (mention == nullptr) return {nearest_};
  return {*mention, Flaw::doubt,
          fmt::format("{} has the unit {}, which leaves it unclear whether {} is in {}", mention->where(),
                      shown(mention->unit), shown(name_), shown(is_stated ? nearest_.unit : metric_unit_))};
}

Ruling UnitEvidence::rule_on_name() const {
  const Claim claim{named_.spelling(), name_, 0, "the name"};
  if (!nearest_.unit.empty() && !is_code(nearest_.unit))
    return agree(claim.unit, nearest_.unit) ? Ruling{nearest_} : contradiction(claim, nearest_);
  const bool fits = metric_unit_.empty() || (known_ != nullptr && known_->quantity == named_.unit->quantity);
  if (named_.is_sure() && fits) return {claim};
  return {claim, Flaw::doubt,
          fmt::format("{} {} the unit {}, but its metric is in {}", claim.where(),
                      named_.is_sure() ? "states" : "may state", claim.unit, shown(metric_unit_))};
}

const Claim* UnitEvidence::mention_against(const Claim& taken) const {
  for (const Claim& mention : mentions_) {
    const bool is_settled = !taken.unit.empty() &&
                            (taken.distance < mention.distance || recall<find_unit>(mention.unit) == nullptr);
    if (!is_settled && !agree(mention.unit, taken.unit.empty() ? metric_unit_ : taken.unit)) return &mention;
  }
  return nullptr;
}

}  // namespace grove
