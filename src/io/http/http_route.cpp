#include "io/http/http_route.h"

#include <fmt/format.h>

#include "model/campus/json_value.h"

namespace grove {

void write_json_error(const HttpRequest&, std::string_view message, HttpResponse& response) {
  response.set_content(fmt::format("{{\"error\": {}}}\n", json_string(message)), "application/json");
}

}  // namespace grove
