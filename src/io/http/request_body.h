#pragma once

#include <string>

#include "io/http/http_limits.h"
#include "io/http/http_reader.h"
#include "io/http/http_route.h"
#include "io/http/quota.h"

namespace grove {

// Reads one request's body, and holds its share of the server's memory until destroyed. Throws HttpError.
class RequestBody {
 public:
  // Refuses what the head alone shows to be wrong.
  RequestBody(const HttpHead& head, const HttpRequest& request, const HttpRoute& route, Quota& memory);

  // All of it, inflated. Also throws ConnectionLost.
  std::string read(RequestReader& reader, const HttpLimits& limits);

 private:
  std::string gunzip(std::string zipped);
  void charge(std::size_t bytes);
  [[noreturn]] void refuse_as_too_large() const;

  std::size_t max_bytes_;
  std::uint64_t stated_bytes_;
  bool is_zipped_ = false;
  std::size_t charged_bytes_ = 0;
  Quota::Share memory_;
};

}  // namespace grove
