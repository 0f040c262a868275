#pragma once

#include <memory>

#include "io/http/http_route.h"
#include "model/settings/api_settings.h"

namespace grove {

// An HTTP/1.1 server that is safe by default. It listens on loopback unless it has a token and TLS, turns
// away what another site makes a browser send, and reads no body before the token is checked.
class HttpServer {
 public:
  // Serves from construction to destruction. Throws UserError if the settings are unsafe or the port is
  // taken.
  HttpServer(const ApiSettings& settings, HttpService service);
  // Cancels the requests in progress and waits for their handlers.
  ~HttpServer();

  int port() const;
  // Reads the tokens and the certificate again, for new connections. Any change of tokens closes the open
  // ones. If it throws UserError, nothing has changed.
  void reload(const ApiSettings& settings);

 private:
  class Acceptor;
  std::unique_ptr<Acceptor> acceptor_;
};

}  // namespace grove
