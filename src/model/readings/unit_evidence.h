#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "model/campus/campus.h"
#include "model/readings/named_unit.h"

namespace grove {

// The one rule for a value's unit, in files, messages and lines alike. An input only gathers what is said.
//
// The nearest statement counts, and any that is as near must agree with it. What is only mentioned is never
// used, but it must agree too, unless something nearer has settled the unit.
class UnitEvidence {
 public:
  struct Claim {
    std::string_view unit;
    std::string_view place;  // A field's path or a column's title, for the user.
    std::uint32_t distance = std::numeric_limits<std::uint32_t>::max();  // 0 if it is about this value alone.
    std::string_view kind = "the field";                                 // Goes before the place.

    std::string where() const;
  };

  struct Ruling {
    enum class Flaw : std::uint8_t { none, contradiction, doubt };

    Claim claim;  // Has no unit if the value is in the metric's.
    Flaw flaw = Flaw::none;
    std::string cause;  // Names the places. The caller adds the cure.
  };

  // `known` is find_unit(metric_unit). It keeps all the views that it is given.
  UnitEvidence(std::string_view metric_unit, const Unit* known) : metric_unit_(metric_unit), known_(known) {}

  void state(const Claim& claim);
  // One that Grove does not know, such as "imperial", may be about any quantity.
  void mention(const Claim& claim);
  // For a description of this value alone, whose unit does not measure what the metric does.
  void mention_other_quantity(const Claim& claim) { mentions_.push_back(claim); }
  // It yields to a nearer statement, and must agree with any other.
  void name(NamedUnit unit, std::string_view name, std::uint32_t distance = 0);
  // By an option or a mapping. It takes the place of the name and of mentions, and yields to a statement.
  void assume(std::string_view unit);
  // By the campus file, before any claim. Only known units that are stated are held against its unit.
  void declare(const Calibration* calibration);
  // By a mapping. It settles a factor in the name, as the campus file's does.
  void declare_scale() { is_scaled_ = true; }

  Ruling rule() const;

 private:
  Ruling rule_on_name() const;
  const Claim* mention_against(const Claim& taken) const;

  std::string_view metric_unit_;
  const Unit* known_;
  Claim nearest_;
  Claim rival_;  // As near, with another unit.
  std::vector<Claim> mentions_;
  NamedUnit named_;
  std::string_view name_;
  std::uint32_t name_distance_ = 0;
  std::string_view assumed_;
  bool is_declared_ = false;
  bool is_scaled_ = false;
};

}  // namespace grove
