#pragma once

#include <httplib.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "base/errors.h"
#include "model/settings/api_settings.h"

namespace grove {

// A handler throws this to answer with a status and {"error": message}. Any other UserError is a 400.
class HttpError : public UserError {
 public:
  HttpError(int http_status, const std::string& message) : UserError(message), status(http_status) {}

  int status;
};

// An HTTP server that is safe by default. It listens on loopback unless it has a token and TLS, and it
// turns away what another site makes a browser send.
class HttpServer {
 public:
  // Further connections wait in the kernel's queue.
  static constexpr std::size_t max_connections = 64;
  static constexpr int max_waiting_connections = 256;

  // Throws UserError if the settings are unsafe or the port is taken.
  explicit HttpServer(const ApiSettings& settings);
  ~HttpServer();

  // Add handlers here before start().
  httplib::Server& routes() { return *server_; }
  // GET and HEAD need the read token if there is one, unless `is_public` admits the path. Any other method
  // needs the admin token, or without `writes_need_admin` the same as a read.
  void start(std::function<bool(const std::string& path)> is_public, bool writes_need_admin = true);

  int port() const { return port_; }
  // Long handlers must return once this is set.
  bool stopping() const { return stopping_; }

 private:
  void admit(const httplib::Request& request, bool is_public, bool writes_need_admin) const;

  std::string read_token_;
  std::string admin_token_;
  std::unique_ptr<httplib::Server> server_;
  int port_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread listener_;
};

void set_error(httplib::Response& response, int status, std::string_view message);

}  // namespace grove
