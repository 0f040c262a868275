#pragma once

#include "base/codec.h"
#include "model/campus/campus.h"

namespace grove {

// The values that edits have overwritten in place. A campus has only the present ones.
class TagHistory {
 public:
  // Until this version, these sensors had this value, which is empty if they had none.
  struct Change {
    std::uint32_t version = 0;
    SensorId first = 0;
    SensorId end = 0;
    std::string former;

    GROVE_FIELDS(version, first, end, former)
  };

  // It is quicker with the `ends` of runs of ids that share their segment and own tags in both versions.
  void add_edit(const Campus& before, const Campus& after, std::span<const SensorId> ends = {});

  // Those that have changes.
  std::vector<std::string> tags() const;
  // In order of version, and then of id.
  std::span<const Change> changes_of(const std::string& tag) const;
  std::string_view value_in(std::uint32_t version, const Campus& campus, SensorId sensor,
                            const std::string& tag) const;

  void save(ByteWriter& out) const;
  // Throws MalformedInput.
  void load(ByteReader& in, const Campus* campus);

 private:
  std::map<std::string, std::vector<Change>> by_tag_;
};

}  // namespace grove
