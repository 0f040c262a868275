#pragma once

#include <memory>

#include "model/settings/api_settings.h"
#include "nodes/api/api_host.h"

namespace grove {

class ResultStore;

// Serves docs/openapi.yaml and the web page, on threads of its own, from construction to destruction.
class ApiServer {
 public:
  // Keeps the references. Throws UserError if the settings are unsafe or the port is taken.
  ApiServer(const ApiSettings& settings, ResultStore& store, ApiHost& host);
  ~ApiServer();

  int port() const;
  // See HttpServer::reload.
  void reload(const ApiSettings& settings);

 private:
  class Routes;
  std::unique_ptr<Routes> routes_;
};

}  // namespace grove
