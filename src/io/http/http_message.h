#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/units.h"
#include "model/campus/tag_choice.h"

namespace grove {

class AnswerWatch;

// A handler throws this to answer with a status and a message. Any other UserError is a 400.
class HttpError : public UserError {
 public:
  HttpError(int http_status, const std::string& message) : UserError(message), status(http_status) {}

  int status;
};

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

// The first header of that name, in any case.
std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name);
// As lines of a message.
void append_headers(const HttpHeaders& headers, std::string& head);

struct HttpRequest {
  // These are empty if there is none.
  std::string_view header(std::string_view name) const { return find_header(headers, name).value_or(""); }
  std::string_view param(const std::string& name) const;

  // From `Authorization: Basic`.
  std::optional<std::string> basic_password() const;

  std::string method;
  std::string path;                                // Decoded, like the parameters.
  std::vector<std::string> wildcards;              // What each * of the route's path stands for.
  std::multimap<std::string, std::string> params;  // Of the URL.
  HttpHeaders headers;
  std::string body;                        // Whole, and inflated if it came in gzip.
  std::stop_token cancellation;            // Set once the client has hung up or the server stops.
  std::shared_ptr<const TagChoice> limit;  // If set, it may learn only of the sensors that have these tags.
  Micros received_at = 0;                  // When the kernel had all of its body, by the steady clock.
};

struct HttpResponse {
  // Sends the next part of an answer. Returns false once the client is gone.
  using Sink = std::function<bool(std::string_view)>;

  void set_header(std::string name, std::string value) {
    headers.emplace_back(std::move(name), std::move(value));
  }
  void set_content(std::string content, std::string_view type) {
    body = std::move(content);
    set_header("Content-Type", std::string(type));
  }

  int status = 200;
  HttpHeaders headers;
  std::string body;
  std::shared_ptr<const std::string> shared_body;  // In place of a body.
  // In place of a body: runs after the headers have gone out. If it throws, the client sees a broken answer.
  std::function<void(const Sink&)> stream;
  std::shared_ptr<AnswerWatch> watch;  // It holds for an error's answer too.
};

}  // namespace grove
