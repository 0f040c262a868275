#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "model/campus/json_value.h"

namespace grove {

// Gives imported names the spelling of the earlier campus file, where they differ from it only in letter case
// or Unicode form. A respelt name would otherwise be a new sensor, series or relay.
// Note all of the earlier file, then all of the imported one, then decide.
class Respelling {
 public:
  enum class Part : bool { sensor, all_but_sensors };

  void note_earlier(JsonValue& object, Part part);
  void note_imported(JsonValue& object, Part part);
  void decide();
  void respell(JsonValue& object, Part part) const;

 private:
  struct Names {
    std::unordered_map<std::string, bool> is_still_listed;  // Of each earlier name.
    std::unordered_map<std::string, std::set<std::string>> new_by_folded;
    std::unordered_map<std::string, std::string> spellings;  // Only those that change.
  };

  std::map<std::string, Names> kinds_;
};

}  // namespace grove
