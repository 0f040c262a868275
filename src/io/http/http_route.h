#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "io/http/http_limits.h"
#include "io/http/http_message.h"

namespace grove {

enum class Access : std::uint8_t {
  open,     // Needs no token, and other sites may link to it.
  token,    // Needs the read token or the admin token, if the server has a read token.
  site,     // The same, or a site's token, to whose scope the handler must keep.
  gateway,  // Needs the admin token or a site's, likewise.
  limited,  // As for `token`, or one that is limited by tags, which the handler must check and keep to.
  admin,
};

struct HttpRoute {
  using Handler = std::function<void(const HttpRequest&, HttpResponse&)>;

  std::string method;  // A route for GET also answers HEAD.
  std::string path;    // A * stands for one part between slashes. "*" alone stands for any path.
  Handler handler;     // Called on many threads at once.
  Access access = Access::token;
  std::size_t max_body_bytes = 0;  // Both before and after it is inflated.
  bool is_query = false;     // May run long, so it takes turns with its like and holds up no other route.
  std::string own_encoding;  // A Content-Encoding that the handler unpacks.
  // For a token that only the handler can judge. It throws to refuse a request before its body is read.
  std::function<void(const HttpRequest&)> admit_body;
};

// Writes {"error": message}.
void write_json_error(const HttpRequest& request, std::string_view message, HttpResponse& response);

// What a server offers.
struct HttpService {
  std::vector<HttpRoute> routes;  // The first that fits answers.
  HttpHeaders headers;            // Added to every answer.
  // Finds a token elsewhere than in `Authorization: Bearer` or `Token`. The body has not been read yet.
  std::function<std::optional<std::string>(const HttpRequest&)> find_login;
  // Writes the body of every error, the server's own too. The status and the handler's headers are set.
  std::function<void(const HttpRequest&, std::string_view message, HttpResponse&)> write_error =
      write_json_error;
  HttpLimits limits;
  // Runs each attempt to send part of a large answer. It takes a processor, and never waits for the client.
  std::function<void(const std::function<void()>& attempt)> run_large_write;
};

}  // namespace grove
