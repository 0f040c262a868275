#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace re2 {
class RE2;
}

namespace grove::promql {

// A regular expression of bounded size. Throws UserError, which names it by `purpose`.
std::shared_ptr<const re2::RE2> compile_pattern(const std::string& pattern, std::string_view purpose);

// One condition of a selector, such as floor="1". A label that a series lacks is empty.
class Matcher {
 public:
  // Numbered as in a remote read.
  enum class Kind : std::uint8_t { equal, unequal, matching, not_matching };

  // Throws UserError.
  Matcher(Kind kind, std::string label, std::string wanted);

  Kind kind() const { return kind_; }
  const std::string& label() const { return label_; }
  const std::string& wanted() const { return wanted_; }
  bool has_pattern() const { return pattern_ != nullptr; }
  bool admits(std::string_view value) const;

 private:
  Kind kind_;
  std::string label_;
  std::string wanted_;
  std::shared_ptr<const re2::RE2> pattern_;
};

}  // namespace grove::promql
