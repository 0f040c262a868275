#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "io/http/http_message.h"

namespace grove {

using QueryParameters = std::vector<std::pair<std::string, std::string>>;

// Sets the path and the parameters from a target such as /a?b=c. Throws HttpError.
void parse_target(std::string_view target, HttpRequest& request);
// Adds those of a text such as a=b&c=d, as a URL or a form has them. Throws HttpError.
void parse_parameters(std::string_view text, std::multimap<std::string, std::string>& parameters);
std::string make_target(std::string_view path, const QueryParameters& query);

// Splits HOST, HOST:PORT or [IPV6]:PORT. The host loses its brackets, and the port may be empty.
std::pair<std::string_view, std::string_view> split_host_and_port(std::string_view text);

}  // namespace grove
