#include "nodes/promql/matcher.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "base/errors.h"
#include "model/campus/json_value.h"

namespace grove::promql {

std::shared_ptr<const RE2> compile_pattern(const std::string& pattern, std::string_view purpose) {
  // A dashboard's variable may list thousands of buildings.
  constexpr std::int64_t least_bytes = 1 << 18;
  constexpr std::int64_t bytes_per_letter = 32;
  RE2::Options options(RE2::Quiet);
  options.set_max_mem(least_bytes + bytes_per_letter * std::ssize(pattern));
  auto compiled = std::make_shared<const RE2>(pattern, options);
  if (!compiled->ok())
    throw UserError(fmt::format("the pattern for {} is wrong: {}", purpose, shown(compiled->error())));
  return compiled;
}

Matcher::Matcher(Kind kind, std::string label, std::string wanted)
    : kind_(kind), label_(std::move(label)), wanted_(std::move(wanted)) {
  if (kind == Kind::matching || kind == Kind::not_matching) pattern_ = compile_pattern(wanted_, label_);
}

bool Matcher::admits(std::string_view value) const {
  return pattern_ ? RE2::FullMatch(value, *pattern_) == (kind_ == Kind::matching)
                  : (value == wanted_) == (kind_ == Kind::equal);
}

}  // namespace grove::promql
