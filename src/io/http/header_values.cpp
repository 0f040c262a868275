#include "io/http/header_values.h"

#include <boost/algorithm/string/predicate.hpp>

namespace grove {

bool starts_in_any_case(std::string_view text, std::string_view prefix) {
  return boost::istarts_with(text, prefix);
}

std::string_view credentials_in(std::string_view authorization, std::string_view scheme) {
  if (!starts_in_any_case(authorization, scheme)) return {};
  const std::size_t start = authorization.find_first_not_of(' ', scheme.size());
  return start == scheme.size() || start == std::string_view::npos ? "" : authorization.substr(start);
}

}  // namespace grove
