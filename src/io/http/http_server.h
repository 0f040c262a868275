#pragma once

#include <atomic>
#include <memory>

#include "io/http/http_route.h"
#include "model/settings/api_settings.h"

namespace grove {

// An HTTP server that is safe by default. It listens on loopback unless it has a token and TLS, and it
// turns away what another site makes a browser send.
class HttpServer {
 public:
  static constexpr std::size_t max_connections = 64;

  // Serves from construction to destruction. Throws UserError if the settings are unsafe or the port is
  // taken.
  HttpServer(const ApiSettings& settings, HttpService service);
  ~HttpServer();

  int port() const;
  // Long handlers must return once this is set.
  bool stopping() const { return stopping_; }

 private:
  class Running;
  std::atomic<bool> stopping_ = false;
  std::unique_ptr<Running> running_;
};

}  // namespace grove
